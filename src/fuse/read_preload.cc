#include "fuse/read_preload.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>
#include <future>
#include <thread>

#include "base/counter.h"
#include "fuse/caller_memory.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kInspectionTimeout = 3s;
constexpr Duration kMinPollInterval = 50us;
constexpr Duration kMaxPollInterval = 10ms;
// The offset of a preadv2(2) at the file position.
constexpr uint64_t kFilePositionOffset = UINT64_MAX;

struct ReadCall {
  pid_t thread_id = 0;
  int descriptor = -1;
  uint64_t offset = 0;
  uint64_t length = 0;
};

// Returns the number that follows `key` at the start of a line of `path`.
std::optional<uint64_t> read_proc_field(const std::string& path,
                                        std::string_view key) {
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    uint64_t value = 0;
    if (line.starts_with(key) &&
        absl::SimpleAtoi(line.substr(key.size()), &value)) {
      return value;
    }
  }
  return std::nullopt;
}

bool has_vectors(const SystemCall& call) {
  return call.number == SYS_readv || call.number == SYS_preadv ||
         call.number == SYS_preadv2;
}

// Returns nothing unless `call` is a synchronous read that can cover several
// pages below `file_size`. With vectors, the length is an upper bound.
std::optional<ReadCall> decode_read_call(pid_t thread_id,
                                         const SystemCall& call,
                                         uint64_t file_size) {
  // A worker of io_uring has the registers of its creator, except this one.
  if (call.program_counter == 0 ||
      (call.number != SYS_read && call.number != SYS_pread64 &&
       !has_vectors(call))) {
    return std::nullopt;
  }
  ReadCall read{thread_id, static_cast<int>(call.arguments[0]),
                call.arguments[3]};
  if (call.number == SYS_read || call.number == SYS_readv ||
      read.offset == kFilePositionOffset) {
    const std::string path =
        fmt::format("/proc/{}/fdinfo/{}", thread_id, read.descriptor);
    read.offset = read_proc_field(path, "pos:").value_or(file_size);
  }
  read.length = file_size - std::min(file_size, read.offset);
  if (!has_vectors(call))
    read.length = std::min(read.length, call.arguments[2]);
  const uint64_t page_size = getpagesize();
  if (read.offset % page_size + read.length <= page_size) return std::nullopt;
  return read;
}

// A duplicate shares the caller's readahead state, and breaks no file lease.
int duplicate_descriptor(const ReadCall& read) {
  const std::optional<uint64_t> process_id =
      read_proc_field(fmt::format("/proc/{}/status", read.thread_id), "Tgid:");
  if (!process_id) return -1;
  const int process = syscall(SYS_pidfd_open, *process_id, 0);
  return syscall(SYS_pidfd_getfd, process, read.descriptor, 0);
}

// Returns false if a page gives EIO. Requires clear_descriptor_table().
bool load_pages(const MountLocation& mount, InodeId inode_id,
                const ReadCall& read) {
  const int source = duplicate_descriptor(read);
  if (source < 0) return true;
  const struct statx status = read_cached_status(source);
  if (!mount.contains_inode(status) || status.stx_ino != to_integer(inode_id)) {
    return true;
  }
  const int sink = open_path("/dev/null", O_WRONLY);
  const off_t end_offset = read.offset + read.length;
  for (off_t offset = read.offset; offset < end_offset;) {
    const int64_t length =
        syscall(SYS_sendfile, sink, source, &offset, end_offset - offset);
    if (length <= 0) return length == 0 || errno != EIO;
  }
  return true;
}

// The thread blocks for as long as a READ waits, so it is not the runtime's.
Result<std::future<bool>> start_loading(const MountLocation& mount,
                                        InodeId inode_id,
                                        const SystemCall& call, ReadCall read) {
  std::packaged_task<bool()> task([=]() mutable {
    if (has_vectors(call)) {
      uint64_t length = 0;
      for (const iovec& buffer :
           read_vectors(read.thread_id, call.arguments[1], call.arguments[2])) {
        length += buffer.iov_len;
      }
      read.length = std::min(read.length, length);
    }
    if (!clear_descriptor_table()) return true;
    const bool is_loaded = load_pages(mount, inode_id, read);
    // An open descriptor would fail an unmount.
    clear_descriptor_table();
    return is_loaded;
  });
  std::future<bool> loading = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error& error) {
    return make_error(ErrorCode::kIoError,
                      "cannot start a thread for a read: {}", error.what());
  }
  return loading;
}

}  // namespace

Task<Result<void>> ReadPreloader::preload_read(InodeId inode_id,
                                               uint64_t file_size,
                                               pid_t thread_id) {
  if (file_size <= static_cast<uint64_t>(getpagesize()) || thread_id == 0 ||
      is_own_thread(thread_id)) {
    co_return {};
  }
  const SystemCall call =
      co_await inspector_.try_wait_for_call(thread_id, kInspectionTimeout);
  std::optional<ReadCall> read;
  const auto decode = [&] {
    read = decode_read_call(thread_id, call, file_size);
  };
  co_await runtime_.run_unlocked(/*byte_count=*/0, decode);
  if (!read || pages_.is_stopped()) co_return {};
  COUNT_EVENT("fuse.read_preloaded");
  CO_ASSIGN_OR_RETURN(std::future<bool> loading,
                      start_loading(mount_, inode_id, call, *read));
  for (Duration interval = kMinPollInterval;
       loading.wait_for(0s) != std::future_status::ready;
       interval = std::min(interval * 9 / 8, kMaxPollInterval)) {
    if (pages_.is_stopped()) {
      co_return make_error(ErrorCode::kUnavailable, "the mount is stopping");
    }
    co_await runtime_.sleep_for(interval);
  }
  if (loading.get()) co_return {};
  co_return make_error(ErrorCode::kIoError,
                       "cannot read offset={} length={} of inode_id={}",
                       read->offset, read->length, inode_id);
}

}  // namespace arenafs::fuse
