#include "fuse/write_logs/shared_write_logs.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/counter.h"
#include "base/metrics.h"
#include "client/open_inode.h"
#include "fuse/descriptor_transfer.h"
#include "fuse/write_logs/write_batch.h"
#include "monitoring/caller_meter.h"
#include "protocol/limits.h"
#include "shared_tables/shared_memory.h"

namespace arenafs::fuse {
namespace {

using shared_cache::SharedWriteLog;

constexpr Duration kGrantDuration =
    std::chrono::nanoseconds(shared_cache::kMaxWriteGrantNs);
constexpr Duration kLogRetentionTime = 2s;
constexpr uint64_t kMaxLogCount = 64;

}  // namespace

// The memory of one log, and the grant of its open buffer.
class SharedWriteLogs::Log {
 public:
  Log(Runtime& runtime, SharedMemory memory, MemoryBudget& budget)
      : changed(runtime),
        grant_expiry(runtime.get_time()),
        runtime_(runtime),
        memory_(std::move(memory)),
        deduction_(budget, sizeof(SharedWriteLog)) {}

  // Call it before the first access to the memory. Takes no lock that the
  // process could hold.
  Result<void> check_sealed();
  // Requires no grant and no copy.
  void unmap_memory() { memory_.reset(); }
  bool has_grant() const { return handle_ != nullptr; }
  bool is_copying() const { return is_copying_; }

  // Returns the index of the buffer that it has opened. Requires !is_copying().
  // `self` owns this object.
  static Result<uint64_t> grant_buffer(const std::shared_ptr<Log>& self,
                                       FileHandle& handle, Grantee grantee);
  void revoke_grant() {
    if (has_grant()) handle_->inode->writer->revoke_delegation();
  }

  Condition changed;
  TimePoint grant_expiry;
  bool is_discarded = false;

 private:
  // Bytes that the writer lacks.
  struct ClosedBuffer {
    WriteBatch batch;
    bool clears_privileges = false;
  };

  shared_cache::WriteBuffer& get_open_buffer() const {
    return memory_->get_object<SharedWriteLog>().buffers[open_index_];
  }
  std::shared_ptr<ClosedBuffer> close_buffer();
  // `copies` can have a private copy of each part.
  void append_writes(const ClosedBuffer& buffer, const BufferList& copies = {});
  // Passes every published write to the writer, and ends the grant.
  void drain_buffers();
  static Task<void> copy_buffer(std::shared_ptr<Log> self,
                                std::shared_ptr<ClosedBuffer> buffer);

  Runtime& runtime_;
  std::optional<SharedMemory> memory_;
  MemoryBudget::Deduction deduction_;
  bool is_sealed_ = false;
  // Of the grant. The writer revokes that before the handle is closed.
  FileHandle* handle_ = nullptr;
  Grantee grantee_;
  int64_t open_time_ns_ = 0;
  uint64_t open_index_ = 0;
  // Precedes the open buffer.
  std::shared_ptr<ClosedBuffer> closed_buffer_;
  bool is_copying_ = false;
};

// A page fault would wait for the process's hole punching, and would allocate
// memory of the daemon that the process can keep.
Result<void> SharedWriteLogs::Log::check_sealed() {
  if (is_sealed_) return {};
  const int seals = fcntl(memory_->get_descriptor(), F_GET_SEALS);
  struct stat status {};
  is_sealed_ = seals >= 0 && (seals & F_SEAL_FUTURE_WRITE) != 0 &&
               fstat(memory_->get_descriptor(), &status) == 0 &&
               status.st_blocks * S_BLKSIZE >= status.st_size;
  if (is_sealed_) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "a write log has seals={:#x} block_count={}", seals,
                    status.st_blocks);
}

Result<uint64_t> SharedWriteLogs::Log::grant_buffer(
    const std::shared_ptr<Log>& self, FileHandle& handle, Grantee grantee) {
  Log& log = *self;
  FileWriter& writer = *handle.inode->writer;
  if (log.handle_ != &handle) log.revoke_grant();
  // Only a WRITE request raises IN_MODIFY. That event also covers the writes of
  // a grant that follows it, because a watcher's next look ends the grant.
  const bool is_usable =
      (log.has_grant() || writer.is_last_use_write()) && handle.has_written &&
      handle.inode->handle_count == 1 && !handle.write_error &&
      !Client::check_lost_writes(&handle).has_error() &&
      writer.can_delegate(2 * shared_cache::kWriteBufferSize);
  if (!is_usable) {
    log.revoke_grant();
    return make_error(ErrorCode::kBusy, "inode_id={} cannot take a write log",
                      handle.inode->id);
  }
  if (log.has_grant()) {
    log.closed_buffer_ = log.close_buffer();
    log.is_copying_ = true;
    log.runtime_.spawn(copy_buffer(self, log.closed_buffer_));
    log.open_index_ = 1 - log.open_index_;
  } else {
    log.handle_ = &handle;
    log.grant_expiry = log.runtime_.get_time() + kGrantDuration;
    writer.delegate_writes([self] { self->drain_buffers(); });
    log.changed.notify_all();
  }
  log.grantee_ = grantee;
  log.open_time_ns_ = log.runtime_.get_wall_time_ns();
  open_write_buffer(log.get_open_buffer());
  return log.open_index_;
}

std::shared_ptr<SharedWriteLogs::Log::ClosedBuffer>
SharedWriteLogs::Log::close_buffer() {
  static auto& byte_count = get_counter("preload.byte_written");
  Result<WriteBatch> closed = close_write_buffer(get_open_buffer());
  if (closed.has_error()) {
    COUNT_EVENT("preload.write_buffer_invalid");
    handle_->write_error = closed.get_error();
    return std::make_shared<ClosedBuffer>();
  }
  WriteBatch& batch = closed.get_value();
  batch.write_time_ns = std::min(std::max(batch.write_time_ns, open_time_ns_),
                                 runtime_.get_wall_time_ns());
  byte_count += batch.length;
  process_metrics.file_written_bytes.add_amount(batch.length);
  caller_meter.add_counts(
      grantee_.thread_id, grantee_.uid,
      {.operation_count = batch.call_count, .written_bytes = batch.length});
  return std::make_shared<ClosedBuffer>(
      ClosedBuffer{std::move(batch), grantee_.clears_privileges});
}

void SharedWriteLogs::Log::append_writes(const ClosedBuffer& buffer,
                                         const BufferList& copies) {
  for (size_t index = 0; index < buffer.batch.parts.size(); ++index) {
    const WriteBatch::Part& part = buffer.batch.parts[index];
    handle_->inode->writer->append_delegated_write(
        {.file_offset = part.file_offset,
         .data = part.data,
         .copy = index < copies.size() ? copies[index] : Buffer(),
         .time_ns = buffer.batch.write_time_ns,
         .clear_privileges = buffer.clears_privileges});
  }
}

void SharedWriteLogs::Log::drain_buffers() {
  const std::shared_ptr<ClosedBuffer> last_buffer = close_buffer();
  if (const auto buffer = std::exchange(closed_buffer_, nullptr)) {
    append_writes(*buffer);
  }
  append_writes(*last_buffer);
  handle_ = nullptr;
}

// The process could change the bytes between their checksums and their
// transfer, so they are never sent from its memory.
Task<void> SharedWriteLogs::Log::copy_buffer(
    std::shared_ptr<Log> self, std::shared_ptr<ClosedBuffer> buffer) {
  BufferList copies;
  uint64_t length = 0;
  for (const WriteBatch::Part& part : buffer->batch.parts) {
    const size_t size = part.data.size();
    copies.push_back(
        size < kMiB / 2 ? Buffer() : Buffer::allocate(kMiB).get_slice(0, size));
    length += copies.back().size();
  }
  const auto copy_parts = [&] {
    for (size_t index = 0; index < copies.size(); ++index) {
      std::copy_n(buffer->batch.parts[index].data.data(), copies[index].size(),
                  copies[index].data());
    }
  };
  // Lets the reply to the process go first.
  co_await self->runtime_.yield();
  if (length > 0 && self->closed_buffer_) {
    co_await self->runtime_.run_unlocked(length, copy_parts);
  }
  // A revocation does not wait for this copy.
  if (std::exchange(self->closed_buffer_, nullptr)) {
    self->append_writes(*buffer, copies);
  }
  self->is_copying_ = false;
  self->changed.notify_all();
}

void SharedWriteLogs::start() {
  earlier_grant_expiry_ = runtime_.get_time() + kGrantDuration;
}

Task<void> SharedWriteLogs::wait_for_earlier_grants() {
  if (runtime_.get_time() >= earlier_grant_expiry_) co_return;
  co_await runtime_.sleep_until(earlier_grant_expiry_);
}

Result<void> SharedWriteLogs::create_log(
    pid_t thread_id, shared_cache::WriteLogCreation& creation) {
  // The logs take at most a third of the write budget, so half of the rest.
  MemoryBudget& budget = client_.get_write_budget();
  const uint64_t max_count =
      std::min(kMaxLogCount, budget.get_limit() / 2 / sizeof(SharedWriteLog));
  if (logs_.size() >= max_count && !evict_log()) {
    return make_error(ErrorCode::kBusy, "log_count={} is the maximum",
                      logs_.size());
  }
  ASSIGN_OR_RETURN(SharedMemory memory,
                   SharedMemory::create_memory(sizeof(SharedWriteLog),
                                               /*is_writable_by_others=*/true));
  const std::array descriptors{memory.get_descriptor()};
  RETURN_IF_ERROR(send_descriptors(thread_id, descriptors, creation.transfer));
  COUNT_EVENT("preload.write_log_created");
  creation.token = runtime_.get_random();
  const auto log = std::make_shared<Log>(runtime_, std::move(memory), budget);
  logs_[creation.token] = log;
  runtime_.spawn(watch_log(creation.token, log));
  return {};
}

Task<Result<void>> SharedWriteLogs::open_buffer(
    FileHandle& handle, Grantee grantee,
    std::function<Result<void>()> check_handle,
    shared_cache::WriteGrant& grant) {
  const auto entry = logs_.find(grant.token);
  const std::shared_ptr<Log> log =
      entry == logs_.end() ? nullptr : entry->second;
  while (log && log->is_copying()) co_await log->changed.wait();
  if (!log || log->is_discarded) {
    co_return make_error(ErrorCode::kStaleInode, "the write log is unknown");
  }
  CO_RETURN_IF_ERROR(check_handle());
  CO_RETURN_IF_ERROR(log->check_sealed());
  CO_ASSIGN_OR_RETURN(grant.buffer_index,
                      Log::grant_buffer(log, handle, grantee));
  const TimePoint expiry =
      std::min(log->grant_expiry, client_.get_membership().get_lease_expiry());
  grant.duration_ns =
      std::chrono::nanoseconds(
          std::min(expiry - runtime_.get_time(), kGrantDuration))
          .count();
  grant.max_file_size = kMaxFileSize;
  co_return {};
}

bool SharedWriteLogs::evict_log() {
  const auto oldest = std::ranges::min_element(
      logs_, {}, [](const auto& entry) { return entry.second->grant_expiry; });
  if (oldest == logs_.end() || oldest->second->has_grant() ||
      oldest->second->grant_expiry > runtime_.get_time()) {
    return false;
  }
  oldest->second->is_discarded = true;
  oldest->second->changed.notify_all();
  logs_.erase(oldest);
  return true;
}

Task<void> SharedWriteLogs::watch_log(uint64_t token,
                                      std::shared_ptr<Log> log) {
  while (!log->is_discarded) {
    if (runtime_.get_time() >= log->grant_expiry) log->revoke_grant();
    const TimePoint deadline =
        log->grant_expiry + (log->has_grant() ? 0s : kLogRetentionTime);
    if (runtime_.get_time() >= deadline && !log->has_grant()) break;
    co_await log->changed.wait(deadline);
  }
  log->is_discarded = true;
  logs_.erase(token);
  while (log->is_copying()) co_await log->changed.wait();
  const auto free_memory = [&] { log->unmap_memory(); };
  co_await runtime_.run_unlocked(sizeof(SharedWriteLog), free_memory);
}

}  // namespace arenafs::fuse
