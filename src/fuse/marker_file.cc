#include "fuse/marker_file.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <cstring>
#include <mutex>
#include <semaphore>
#include <thread>

#include "fuse/own_mount.h"
#include "system/blocking_pool.h"
#include "system/kernel_features.h"

// syscall() hides the descriptors from ThreadSanitizer, as in own_mount.cc.
namespace arenafs::fuse {
namespace {

// FOPEN_NOFLUSH, from Linux 5.16 on.
constexpr uint32_t kNoFlushFlag = 1 << 5;
constexpr Duration kMarkTimeout = 30s;
constexpr Duration kSizePollInterval = 50us;
constexpr Duration kUnmountPollInterval = 1s;

// A failure skips steps.
enum class Step { kStarted, kWriteHeld, kSizeLowered, kMarked, kClosed };

// Ends in the second page, above the bytes that handle_write() stores.
uint64_t get_initial_size() { return getpagesize() + 2; }

template <typename T>
ByteSpan get_bytes(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <typename T>
T read_arguments(const fuse_in_header& request) {
  T arguments{};
  std::memcpy(&arguments, &request + 1, sizeof(arguments));
  return arguments;
}

int64_t read_byte(int file, uint64_t offset) {
  char byte = 0;
  return syscall(SYS_pread64, file, &byte, 1, offset);
}

// Writes a dirty page of the file at `path` back.
void write_page(const std::string& path) {
  const int file = open_path(path, O_RDWR);
  // The page fault, which has the lock of the address space, needs no READ.
  if (read_byte(file, 0) != 1) return;
  const int64_t page =
      syscall(SYS_mmap, nullptr, 1, PROT_WRITE, MAP_SHARED, file, off_t{0});
  if (page == -1) return;
  // Unlike a store by this thread, one by the kernel cannot raise SIGBUS.
  syscall(SYS_uname, page);
  syscall(SYS_msync, page, 1, MS_SYNC);
  syscall(SYS_munmap, page, 1);
}

}  // namespace

// The state that the threads of one mark_dirty() share.
struct MarkerFile::Attempt {
  void advance_to(Step next_step) {
    const std::lock_guard lock(mutex);
    step = std::max(step, next_step);
    advanced.notify_all();
  }

  bool wait_for_step(Step min_step, Duration timeout = kMarkTimeout) {
    std::unique_lock lock(mutex);
    return advanced.wait_for(lock, timeout, [&] { return step >= min_step; });
  }

  // Returns whether the size was lowered during the append.
  bool run_append(int reader, int writer) {
    bool is_written = false;
    BlockingPool threads;
    const bool has_reader = threads.try_run([&] {
      wait_for_step(Step::kWriteHeld);
      read_byte(reader, getpagesize());
      advance_to(Step::kSizeLowered);
    });
    const auto append_byte = [&] {
      is_written = syscall(SYS_pwrite64, writer, "", 1, get_initial_size()) > 0;
      advance_to(Step::kSizeLowered);
    };
    bool is_lowered = false;
    if (has_reader && threads.try_run(append_byte)) {
      wait_for_step(Step::kWriteHeld);
      while (!wait_for_step(Step::kSizeLowered, kSizePollInterval)) {
        if (read_cached_status(reader).stx_size <= get_initial_size()) continue;
        is_lowered = read_byte(reader, 0) == 0;
        break;
      }
    }
    advance_to(Step::kSizeLowered);
    threads.join_threads();
    return is_lowered && is_written;
  }

  void hold_dirty_file(const std::string& path) {
    // Its close writes the inode back. The kernel warns if it evicts a dirty
    // one.
    const int reader = open_path(path, O_RDONLY);
    const int writer = reader < 0 ? -1 : open_path(path, O_WRONLY | O_DIRECT);
    is_dirty = writer >= 0 && run_append(reader, writer);
    // A writable descriptor fails a read-only remount.
    if (may_use_newer_kernel_features() && !is_kernel_older_than("5.16")) {
      syscall(SYS_close, writer);
    }
    advance_to(Step::kMarked);
    while (is_dirty && !writebacks.try_acquire_for(kUnmountPollInterval) &&
           read_cached_status(AT_FDCWD, path.c_str()).stx_mask != 0) {
    }
    clear_descriptor_table();
  }

  std::mutex mutex;
  std::condition_variable advanced;
  Step step = Step::kStarted;
  std::atomic<bool> is_dirty = false;
  std::counting_semaphore<> writebacks{0};
};

Task<bool> MarkerFile::mark_dirty(std::string path, Duration timeout) {
  const auto attempt = std::make_shared<Attempt>();
  const auto run_attempt = [attempt, previous = attempt_, path] {
    // The close of the previous descriptors would clean the inode.
    if (previous) {
      previous->writebacks.release();
      previous->wait_for_step(Step::kClosed);
    }
    if (clear_descriptor_table()) attempt->hold_dirty_file(path);
    attempt->advance_to(Step::kClosed);
  };
  try {
    std::thread(run_attempt).detach();
  } catch (const std::system_error&) {
    co_return false;
  }
  attempt_ = attempt;
  has_appended_ = false;
  is_marking_ = true;
  const auto wait_for_size = [&] {
    attempt->wait_for_step(Step::kSizeLowered, timeout);
  };
  co_await runtime_.run_blocking(wait_for_size);
  is_marking_ = false;
  answer_held_write();
  if (read_request_id_ != 0) {
    send_message(std::exchange(read_request_id_, 0), -EIO);
  }
  const auto wait_for_mark = [&] { attempt->wait_for_step(Step::kMarked); };
  co_await runtime_.run_blocking(wait_for_mark);
  co_return attempt->is_dirty.load();
}

Task<void> MarkerFile::record_error(std::string path, int error_number) {
  error_number_ = error_number;
  const auto fail_page = [&] {
    run_on_isolated_thread([&] { write_page(path); });
  };
  co_await runtime_.run_blocking(fail_page);
}

void MarkerFile::handle_request(const fuse_in_header& request) {
  switch (request.opcode) {
    case FUSE_FORGET:
      return;
    case FUSE_LOOKUP:
      return send_message(
          request.unique, 0,
          get_bytes(fuse_entry_out{.nodeid = node_, .attr = get_attributes()}));
    case FUSE_GETATTR:
      return reply_attributes(request.unique);
    case FUSE_OPEN: {
      if (!is_own_thread(request.pid)) {
        return send_message(request.unique, -ESTALE);
      }
      const bool is_direct =
          (read_arguments<fuse_open_in>(request).flags & O_DIRECT) != 0;
      return send_message(
          request.unique, 0,
          get_bytes(fuse_open_out{.open_flags = is_direct ? kNoFlushFlag : 0}));
    }
    case FUSE_WRITE:
      return handle_write(request);
    case FUSE_READ:
      return handle_read(request);
    case FUSE_FSYNC:
    case FUSE_FLUSH:
    case FUSE_RELEASE:
      return send_message(request.unique, 0);
    case FUSE_GETXATTR:
      return send_message(request.unique, -ENODATA);
    default:
      // ENOSYS would disable the request for the whole mount.
      return send_message(request.unique, -EOPNOTSUPP);
  }
}

void MarkerFile::complete_writeback(uint64_t request_id) {
  reply_attributes(request_id);
  if (attempt_ && !is_marking_) attempt_->writebacks.release();
}

void MarkerFile::handle_write(const fuse_in_header& request) {
  if (!is_marking_) return send_message(request.unique, -error_number_);
  write_request_id_ = request.unique;
  // Creates both pages, but not up to date. Their reads then bypass readahead,
  // which can be skipped or wait behind other background requests.
  const std::array<std::byte, 2> data{};
  const fuse_notify_store_out store{
      .nodeid = node_, .offset = getpagesize() - 1UL, .size = data.size()};
  send_message(/*request_id=*/0, FUSE_NOTIFY_STORE, get_bytes(store), data);
  attempt_->advance_to(Step::kWriteHeld);
}

void MarkerFile::handle_read(const fuse_in_header& request) {
  const auto arguments = read_arguments<fuse_read_in>(request);
  if (!is_marking_) {
    send_message(request.unique, 0, std::vector<std::byte>(arguments.size));
  } else if (arguments.offset == 0 || read_request_id_ != 0) {
    send_message(request.unique, 0);
  } else {
    read_request_id_ = request.unique;
    answer_held_write();
  }
}

void MarkerFile::answer_held_write() {
  if (write_request_id_ == 0) return;
  has_appended_ = true;
  send_message(std::exchange(write_request_id_, 0), 0,
               get_bytes(fuse_write_out{.size = 1}));
}

fuse_attr MarkerFile::get_attributes() const {
  return {.ino = node_,
          .size = get_initial_size() + (has_appended_ ? 1 : 0),
          .mode = S_IFREG | S_IRUSR | S_IWUSR,
          .nlink = 1,
          .uid = geteuid(),
          .gid = getegid()};
}

void MarkerFile::reply_attributes(uint64_t request_id) const {
  send_message(request_id, 0,
               get_bytes(fuse_attr_out{.attr = get_attributes()}));
}

void MarkerFile::send_message(uint64_t request_id, int code, ByteSpan body,
                              ByteSpan data) const {
  fuse_out_header header{.error = code, .unique = request_id};
  header.len = sizeof(header) + body.size() + data.size();
  const std::array<iovec, 3> vectors{
      {{&header, sizeof(header)},
       {const_cast<std::byte*>(body.data()), body.size()},
       {const_cast<std::byte*>(data.data()), data.size()}}};
  std::ignore = writev(device_, vectors.data(), vectors.size());
}

}  // namespace arenafs::fuse
