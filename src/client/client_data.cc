// The client's operations on file contents.
#include <algorithm>

#include "base/counter.h"
#include "client/write/loss_checks.h"
#include "client/write/quota_reclaim.h"
#include "protocol/limits.h"
#include "protocol/timestamp.h"

namespace arenafs {
namespace {

// The kernel repeats a failed readahead once for each caller that waited for
// it. With a full timeout for each, one read(2) would block for several.
constexpr Duration kReadRetryPeriod = 500ms;
constexpr Duration kReadRetryTimeout = 50ms;

Task<Result<BufferList>> read_committed_data(
    Runtime& runtime, FileHandle& handle, Operation operation, uint64_t offset,
    uint64_t length, const std::function<bool()>& is_interrupted) {
  const TimePoint start_time = runtime.get_time();
  const bool is_retry = start_time < handle.inode->read_retry_end;
  if (is_retry) operation.deadline = start_time + kReadRetryTimeout;
  Result<BufferList> result =
      co_await handle.reader.read(operation, offset, length, is_interrupted);
  if (!is_retry && result.has_error(ErrorCode::kTimeout)) {
    handle.inode->read_retry_end = runtime.get_time() + kReadRetryPeriod;
  }
  co_return std::move(result);
}

// Returns `length` bytes at `offset`: `committed`, extended with zeros and
// overwritten by `writes`.
Buffer overlay_writes(const BufferList& committed,
                      const std::vector<PendingBytes>& writes, uint64_t offset,
                      uint64_t length) {
  Buffer merged = Buffer::allocate_zeroed(length);
  std::byte* destination = merged.data();
  for (const Buffer& part : committed) {
    destination = std::copy_n(part.data(), part.size(), destination);
  }
  for (const PendingBytes& write : writes) {
    std::copy_n(write.data.data(), write.data.size(),
                merged.data() + (write.file_offset - offset));
  }
  return merged;
}

// Applies a commit that carries no data.
Task<Result<void>> commit_change(ClientComponents& client, FileHandle& handle,
                                 proto::Commit commit) {
  const bool is_hole = !commit.slices().empty();
  CO_ASSIGN_OR_RETURN(
      const Operation operation,
      is_hole ? client.begin_deallocation(handle) : client.begin_write(handle));
  // The hole can replace data whose new copy was dropped.
  if (is_hole) {
    CO_RETURN_IF_ERROR(co_await check_truncation(
        client, operation, handle.inode->id, kMaxFileSize, &handle));
  }
  commit.set_inode_id(to_integer(handle.inode->id));
  *commit.mutable_modification_time() =
      make_timestamp(client.runtime.get_wall_time_ns());
  proto::Mutation mutation;
  *mutation.mutable_commit() = std::move(commit);
  CO_RETURN_IF_ERROR(co_await handle.inode->writer->run_exclusive_mutation(
      operation, std::move(mutation)));
  co_return {};
}

Task<Result<BufferList>> read_current_data(
    ClientComponents& client, FileHandle* handle, uint64_t offset,
    uint64_t length, const std::function<bool()>& is_interrupted) {
  CO_ASSIGN_OR_RETURN(Operation operation, client.begin_operation(*handle));
  // Taken first: a commit can complete while the read is in flight.
  FileWriter* writer = handle->inode->writer.get();
  const std::optional<PendingAttributes> pending =
      writer == nullptr ? std::nullopt : writer->get_pending_attributes();
  if (pending) {
    const uint64_t visible_length =
        offset >= pending->size ? 0 : std::min(length, pending->size - offset);
    const std::vector<PendingBytes> writes =
        writer->find_pending_writes(offset, visible_length);
    Result<BufferList> committed =
        co_await read_committed_data(client.runtime, *handle, operation, offset,
                                     visible_length, is_interrupted);
    // That read can have outlasted the deadline in an advancing queue.
    operation.extend_deadline(client.runtime.get_time() +
                              client.timers.operation_timeout / 2);
    const bool is_damaged = committed.has_error(ErrorCode::kChecksumMismatch) ||
                            committed.has_error(ErrorCode::kIoError);
    if (is_damaged && !writes.empty()) {
      // The damage can lie in data that the pending writes replace.
      CO_RETURN_IF_ERROR(
          co_await writer->settle_writes(operation, is_interrupted));
      co_return co_await read_committed_data(client.runtime, *handle, operation,
                                             offset, length, is_interrupted);
    }
    if (committed.has_error()) co_return committed.get_error();
    const uint64_t write_version = handle->reader.get_max_write_version();
    if (!writer->is_superseded(*pending, write_version)) {
      if (writes.empty() &&
          get_total_size(committed.get_value()) == visible_length) {
        co_return std::move(committed);
      }
      co_return BufferList{overlay_writes(committed.get_value(), writes, offset,
                                          visible_length)};
    }
    // Older writes over a newer file, such as a truncated one, would give bytes
    // that the file never held.
    COUNT_EVENT("client.read_superseded");
    CO_RETURN_IF_ERROR(
        co_await writer->settle_writes(operation, is_interrupted));
  }
  co_return co_await read_committed_data(client.runtime, *handle, operation,
                                         offset, length, is_interrupted);
}

}  // namespace

Task<Result<BufferList>> Client::read(FileHandle* handle, uint64_t offset,
                                      uint64_t length,
                                      std::function<bool()> is_interrupted) {
  Result<BufferList> result = co_await read_current_data(
      *components_, handle, offset, length, is_interrupted);
  handle->inode->max_read_version = std::max(
      handle->inode->max_read_version, handle->reader.get_max_write_version());
  if (result.has_error()) {
    components_->failures.report_failed_read(handle->inode->id,
                                             result.get_error());
  }
  CO_RETURN_IF_ERROR(check_own_writes(*handle));
  co_return std::move(result);
}

Task<Result<uint64_t>> Client::write(FileHandle* handle,
                                     std::optional<uint64_t> offset,
                                     Buffer data, WriteOptions options) {
  Result<Operation> operation = components_->begin_write(*handle);
  const bool is_writeback = options.prepare_data != nullptr;
  Result<uint64_t> result = offset.value_or(0);
  if (operation.has_error()) {
    result = operation.get_error();
  } else if (!data.empty()) {
    components_->membership.watch_caller(operation.get_value(),
                                         options.caller_id);
    result = co_await handle->inode->writer->write(
        operation.get_value(), offset, std::move(data), std::move(options));
  }
  // The mount repeats it when the membership lease returns.
  if (is_writeback && result.has_error(ErrorCode::kSuspended)) {
    co_return std::move(result);
  }
  if (result.has_error() && !result.has_error(ErrorCode::kFileTooLarge) &&
      !result.has_error(ErrorCode::kInterrupted)) {
    result = components_->array.explain_write_error(result.get_error());
    // Other processes can share the handle of a killed caller.
    if (result.has_error(ErrorCode::kTimeout) && !operation.has_error() &&
        components_->membership.is_caller_killed(operation.get_value())) {
      co_return std::move(result);
    }
    handle->write_error = result.get_error();
    if (!is_writeback) {
      record_returned_error(*components_, *handle, result.get_error());
    }
  }
  if (!result.has_error()) handle->has_written = true;
  co_return std::move(result);
}

Result<void> Client::check_lost_writes(const FileHandle* handle) {
  return handle->inode->get_loss_state().check_failures(handle->open_cursor);
}

Result<void> Client::check_readable(const FileHandle* handle) {
  return check_own_writes(*handle);
}

bool Client::has_write_error(const FileHandle* handle) {
  return handle->write_error.has_value();
}

void Client::record_dropped_pages(FileHandle* handle, uint64_t offset,
                                  uint64_t length, const Error& error) {
  handle->inode->writer->record_dropped_pages(
      error, offset, length,
      std::max(handle->write_version, handle->inode->max_read_version));
  if (!std::exchange(handle->is_failed_close_reported, true)) {
    components_->failures.report_failure(handle->inode->id, error);
  }
}

Task<Result<void>> Client::extend_file(FileHandle* handle, uint64_t size,
                                       bool clear_privileges) {
  proto::Commit commit;
  commit.set_clear_privileges(clear_privileges);
  commit.set_minimum_size(size);
  return commit_change(*components_, *handle, std::move(commit));
}

Task<Result<void>> Client::punch_hole(FileHandle* handle, uint64_t offset,
                                      uint64_t length, bool clear_privileges) {
  if (offset >= kMaxFileSize || length == 0) co_return {};
  proto::Commit commit;
  commit.set_clear_privileges(clear_privileges);
  proto::Slice& hole = *commit.add_slices();
  hole.set_file_offset(offset);
  hole.set_length(std::min(length, kMaxFileSize - offset));
  co_return co_await commit_change(*components_, *handle, std::move(commit));
}

Task<Result<uint64_t>> Client::copy_range(
    FileHandle* source, uint64_t source_offset, FileHandle* target,
    uint64_t target_offset, uint64_t length, bool clear_privileges) {
  ClientComponents& client = *components_;
  CO_RETURN_IF_ERROR(client.begin_operation(*source));
  CO_ASSIGN_OR_RETURN(Operation operation, client.begin_write(*target));
  CO_RETURN_IF_ERROR(
      co_await client.commit_pending_writes(operation, source->inode->id));
  CO_RETURN_IF_ERROR(check_own_writes(*source));
  proto::Mutation mutation;
  proto::CopyRange& request = *mutation.mutable_copy_range();
  request.set_source_id(to_integer(source->inode->id));
  request.set_source_offset(source_offset);
  request.set_target_id(to_integer(target->inode->id));
  request.set_target_offset(target_offset);
  request.set_length(length);
  request.set_clear_privileges(clear_privileges);
  FileWriter& writer = *target->inode->writer;
  Result<proto::MutationResult> result =
      co_await writer.run_exclusive_mutation(operation, mutation);
  while (result.has_error(ErrorCode::kQuotaExceeded)) {
    CO_ASSIGN_OR_RETURN(
        const uint64_t remaining_bytes,
        co_await wait_for_quota_reclaim(client.runtime, client.metadata,
                                        operation, target->inode->id));
    result = co_await writer.run_exclusive_mutation(operation, mutation);
    // If the copy fits, only files that were deleted meanwhile have refused it.
    if (remaining_bytes < length) break;
  }
  if (result.has_error()) co_return result.get_error();
  co_return result.get_value().copied_length();
}

Task<Result<uint64_t>> Client::seek_file(FileHandle* handle, uint64_t offset,
                                         bool is_hole) {
  CO_ASSIGN_OR_RETURN(Operation operation,
                      components_->begin_operation(*handle));
  CO_RETURN_IF_ERROR(co_await components_->commit_pending_writes(
      operation, handle->inode->id));
  CO_RETURN_IF_ERROR(check_own_writes(*handle));
  co_return co_await handle->reader.seek(operation, offset, is_hole);
}

}  // namespace arenafs
