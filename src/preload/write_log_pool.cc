#include "preload/write_log_pool.h"

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <ctime>

#include "preload/descriptor_transfer.h"
#include "preload/process_state.h"
#include "preload/system_calls.h"

namespace arenafs::preload {

using shared_cache::SharedWriteLog;
using shared_cache::WriteBuffer;
using shared_cache::WriteTail;

// Only the holder of `is_locked` changes it.
struct alignas(64) WriteLogSlot {
  WriteBuffer& get_buffer() const { return log->buffers[grant.buffer_index]; }
  bool has_grant() const {
    return expiry_ns != 0 && get_buffer().tail.load().is_open != 0 &&
           read_time_ns() < expiry_ns;
  }
  void unmap_log() {
    if (log != nullptr) syscall(SYS_munmap, log, sizeof(*log));
    log = nullptr;
    expiry_ns = 0;
  }

  std::atomic<bool> is_locked;
  // Of the log's mount, and of the file of its last grant.
  std::atomic<uint64_t> device;
  std::atomic<uint64_t> inode_id;
  SharedWriteLog* log = nullptr;
  shared_cache::WriteGrant grant;
  // Zero without a grant.
  int64_t expiry_ns = 0;
  uint64_t write_count = 0;
};

namespace {

// Sends the writes of a file to the kernel while grants do not pay. Races only
// change that choice.
struct Backoff {
  std::atomic<uint64_t> inode_id;
  std::atomic<uint32_t> skip_count;
  std::atomic<uint32_t> next_skip_count;
};

// The first write takes the write lease, and many files have no third.
constexpr uint32_t kInitialSkipCount = 2;
constexpr uint32_t kMaxSkipCount = 256;
// A new log costs about as much as this many requests.
constexpr uint32_t kMinWriteCountPerLog = 48;
constexpr size_t kSmallWriteLength = 128 * 1024;

constinit std::array<WriteLogSlot, 64> slots;
constinit std::array<Backoff, 251> backoffs;
// Since the last request for a log.
constinit std::atomic<uint32_t> forwarded_write_count;

// The child has none of the mappings, and only one thread.
void forget_logs() {
  for (WriteLogSlot& slot : slots) {
    if (slot.device == 0 && !slot.is_locked) continue;
    slot.log = nullptr;
    slot.expiry_ns = 0;
    slot.device = 0;
    slot.is_locked = false;
  }
  forwarded_write_count = 0;
}

__attribute__((constructor)) void register_fork_handler() {
  pthread_atfork(nullptr, nullptr, forget_logs);
}

Backoff& get_backoff(const CheckedDescriptor& file) {
  Backoff& backoff = backoffs[file.inode_id % backoffs.size()];
  if (backoff.inode_id != file.inode_id) {
    backoff.inode_id = file.inode_id;
    backoff.skip_count = kInitialSkipCount;
    backoff.next_skip_count = 0;
  }
  return backoff;
}

void extend_backoff(Backoff& backoff) {
  const uint32_t count = backoff.next_skip_count;
  backoff.skip_count = count;
  backoff.next_skip_count = std::min(2 * count + 1, kMaxSkipCount);
}

// Returns the first slot that `is_candidate` and, under its lock, `is_usable`.
WriteLogSlot* lock_slot(const auto& is_candidate, const auto& is_usable) {
  for (WriteLogSlot& slot : slots) {
    if (!is_candidate(slot) || slot.is_locked.exchange(true)) continue;
    if (is_candidate(slot) && is_usable(slot)) return &slot;
    slot.is_locked.store(false, std::memory_order_release);
  }
  return nullptr;
}

// Prefers a log of the mount that is mapped already, and then an empty slot.
WriteLogSlot* lock_free_slot(uint64_t device) {
  const auto is_free = [](const WriteLogSlot& slot) {
    return !slot.has_grant();
  };
  for (const uint64_t expected_device : {device, uint64_t{0}}) {
    const auto has_device = [&](const WriteLogSlot& slot) {
      return slot.device == expected_device;
    };
    if (WriteLogSlot* slot = lock_slot(has_device, is_free)) return slot;
  }
  return lock_slot([](const WriteLogSlot&) { return true; }, is_free);
}

// Returns null after a failure. Without MADV_DONTFORK, a child that drops its
// privileges would reach the parent's next files.
SharedWriteLog* map_log(int descriptor) {
  constexpr size_t kSize = sizeof(SharedWriteLog);
  const int64_t address =
      syscall(SYS_mmap, nullptr, kSize, PROT_READ | PROT_WRITE, MAP_SHARED,
              descriptor, off_t{0});
  if (address == -1) return nullptr;
  if (syscall(SYS_madvise, address, kSize, MADV_DONTFORK) == 0 &&
      syscall(SYS_madvise, address, kSize, MADV_POPULATE_WRITE) == 0 &&
      syscall(SYS_fcntl, descriptor, F_ADD_SEALS, F_SEAL_FUTURE_WRITE) == 0) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return reinterpret_cast<SharedWriteLog*>(address);
  }
  syscall(SYS_munmap, address, kSize);
  return nullptr;
}

// Adds the cost of a write through the kernel, in small requests.
uint32_t count_forwarded_write(size_t length) {
  return forwarded_write_count += 1 + length / kSmallWriteLength;
}

}  // namespace

WriteLogLock::WriteLogLock(int descriptor, const CheckedDescriptor& file)
    : descriptor_(descriptor), file_(file) {
  if (get_verified_process_id() == 0) return;
  slot_ = lock_slot(
      [&](const WriteLogSlot& slot) {
        return slot.inode_id == file.inode_id && slot.device == file.device;
      },
      [](const WriteLogSlot& slot) { return slot.expiry_ns != 0; });
}

WriteLogLock::~WriteLogLock() {
  if (slot_ != nullptr)
    slot_->is_locked.store(false, std::memory_order_release);
}

bool WriteLogLock::reserve_space(size_t length) {
  if (slot_ != nullptr && slot_->expiry_ns != 0) {
    const bool has_grant = slot_->has_grant();
    tail_ = slot_->get_buffer().tail;
    if (has_grant && has_space(length)) return true;
    if (has_grant || slot_->write_count > 1) {
      get_backoff(file_).next_skip_count = 0;
      return request_grant() && has_space(length);
    }
    // Other calls end each grant early, or the writes are rare.
    slot_->expiry_ns = 0;
    extend_backoff(get_backoff(file_));
  }
  Backoff& backoff = get_backoff(file_);
  if (const uint32_t count = backoff.skip_count; count > 0) {
    backoff.skip_count = count - 1;
    count_forwarded_write(length);
    return false;
  }
  if (slot_ == nullptr && get_verified_process_id() != 0) {
    slot_ = lock_free_slot(file_.device);
  }
  if (slot_ == nullptr) return false;
  const bool has_log = slot_->log != nullptr && slot_->device == file_.device;
  return (has_log || create_log(length)) && request_grant() &&
         has_space(length);
}

std::byte* WriteLogLock::get_space() const {
  return slot_->get_buffer().data.data() + tail_.length;
}

bool WriteLogLock::publish_write(uint64_t file_offset, size_t length) {
  if (file_offset > slot_->grant.max_file_size - length) return false;
  WriteBuffer& buffer = slot_->get_buffer();
  WriteTail tail = tail_;
  const shared_cache::WriteSegment* const last =
      tail.segment_count == 0 ? nullptr
                              : &buffer.segments[tail.segment_count - 1];
  if (last == nullptr ||
      last->file_offset + (tail.length - last->position) != file_offset) {
    buffer.segments[tail.segment_count].position = tail.length;
    buffer.segments[tail.segment_count++].file_offset = file_offset;
  }
  tail.length += length;
  timespec time{};
  clock_gettime(CLOCK_REALTIME, &time);
  constexpr auto kRelaxed = std::memory_order_relaxed;
  buffer.write_time_ns.store(time.tv_sec * 1'000'000'000 + time.tv_nsec,
                             kRelaxed);
  buffer.call_count.store(slot_->write_count + 1, kRelaxed);
  if (!buffer.tail.compare_exchange_strong(tail_, tail)) return false;
  ++slot_->write_count;
  return true;
}

bool WriteLogLock::has_space(size_t length) const {
  return tail_.is_open != 0 &&
         tail_.length + length <= shared_cache::kWriteBufferSize &&
         tail_.segment_count < shared_cache::kMaxWriteSegmentCount;
}

bool WriteLogLock::create_log(size_t length) {
  if (count_forwarded_write(length) < kMinWriteCountPerLog) return false;
  forwarded_write_count = 0;
  slot_->unmap_log();
  slot_->device = 0;
  shared_cache::WriteLogCreation creation;
  std::array<int, 1> memory{};
  if (!request_descriptors(descriptor_, shared_cache::kCreateWriteLog,
                           &creation, creation.transfer, memory)) {
    extend_backoff(get_backoff(file_));
    return false;
  }
  slot_->log = map_log(memory[0]);
  close_descriptor(memory[0]);
  if (slot_->log == nullptr) return false;
  slot_->device = file_.device;
  slot_->grant.token = creation.token;
  return true;
}

bool WriteLogLock::request_grant() {
  slot_->expiry_ns = 0;
  slot_->write_count = 0;
  slot_->inode_id = slot_->grant.inode_id = file_.inode_id;
  const int64_t start_time_ns = read_time_ns();
  if (start_time_ns == INT64_MAX ||
      syscall(SYS_ioctl, descriptor_, shared_cache::kOpenWriteBuffer,
              &slot_->grant) != 0) {
    if (errno == ESTALE) slot_->unmap_log();
    extend_backoff(get_backoff(file_));
    return false;
  }
  slot_->expiry_ns = start_time_ns + slot_->grant.duration_ns;
  tail_ = slot_->get_buffer().tail;
  return slot_->has_grant();
}

}  // namespace arenafs::preload
