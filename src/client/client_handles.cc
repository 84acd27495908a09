// The client's operations that open, flush and close handles.
#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/metrics.h"
#include "client/write/loss_checks.h"

namespace arenafs {
namespace {

constexpr Duration kLossReportTimeout = 1s;

// Makes sure that the leader asks this member before it reclaims `inode`. A
// query in an unchanged session does that, and every later session starts with
// the inode in its list.
Task<Result<void>> validate_open(ClientComponents& client, Operation operation,
                                 OpenInode& inode) {
  while (inode.validated_generation != operation.generation) {
    CO_ASSIGN_OR_RETURN(const uint64_t session_id,
                        co_await client.session.wait_for_id(operation));
    proto::Query query = make_inode_query(inode.id);
    query.mutable_get_inode()->set_is_open(true);
    CO_RETURN_IF_ERROR(
        co_await client.session.read(operation, std::move(query)));
    if (client.session.get_id() == session_id) {
      inode.validated_generation = operation.generation;
    }
  }
  co_return {};
}

OpenedFile add_handle(ClientComponents& client, Operation operation,
                      const std::shared_ptr<OpenInode>& inode, OpenMode mode,
                      proto::Attributes attributes) {
  auto handle = std::make_unique<FileHandle>(client.reader_context, inode);
  handle->write_version = attributes.write_version();
  if (mode.is_writable) {
    handle->is_writable = true;
    handle->generation = operation.generation;
    client.inodes.get_writer(inode);
    inode->writable_handles.insert(handle.get());
  }
  FileHandle* pointer = handle.get();
  client.handles.emplace(pointer, std::move(handle));
  client.divide_memory();
  return {pointer, std::move(attributes)};
}

// Ends the write lease that a create of `generation` can have acquired.
void report_created_lease(ClientComponents& client, Generation generation,
                          InodeId inode_id) {
  const std::shared_ptr<OpenInode> inode = client.inodes.acquire(inode_id);
  client.inodes.get_writer(inode).report_unknown_lease(generation);
}

Task<Result<void>> flush_handle(ClientComponents& client, FileHandle& handle,
                                bool is_closing, CallerId caller_id,
                                bool is_writeback) {
  if (!handle.is_writable) {
    if (is_closing) co_return {};
    CO_ASSIGN_OR_RETURN(Operation operation, client.begin_operation(handle));
    client.membership.watch_caller(operation, caller_id);
    CO_RETURN_IF_ERROR(
        co_await client.commit_pending_writes(operation, handle.inode->id));
    co_return co_await check_synced_file(client, operation, handle);
  }
  // The accepted data is committed later even if this call fails.
  FileWriter& writer = *handle.inode->writer;
  // The first fsync usually precedes the close, which then needs no mutation.
  // A release would wait for the next part of a synchronous append.
  const bool release = is_closing || (!writer.is_release_deferred() &&
                                      !std::exchange(handle.was_synced, true));
  writer.request_commit(release);
  CO_ASSIGN_OR_RETURN(Operation operation, client.begin_write(handle));
  client.membership.watch_caller(operation, caller_id);
  const TimePoint start_time = client.runtime.get_time();
  Result<void> result = co_await writer.flush(operation, release);
  process_metrics.file_flushes.record_duration(client.runtime.get_time() -
                                               start_time);
  if (result.has_error() || is_closing) co_return std::move(result);
  if (is_writeback) co_return check_handle_intact(handle);
  co_return co_await check_synced_file(client, operation, handle);
}

}  // namespace

Result<void> Client::check_open_file_limit() const {
  return components_->check_open_file_limit();
}

Task<Result<OpenedFile>> Client::open_file(InodeId inode_id, OpenMode mode) {
  if (mode.is_writable || mode.truncate) {
    CO_RETURN_IF_ERROR(check_not_in_snapshot(inode_id));
  }
  ClientComponents& client = *components_;
  CO_ASSIGN_OR_RETURN(Operation operation, client.membership.begin_operation());
  const std::shared_ptr<OpenInode> inode = client.inodes.acquire(inode_id);
  CO_RETURN_IF_ERROR(co_await validate_open(client, operation, *inode));
  if (!mode.truncate) {
    CO_ASSIGN_OR_RETURN(proto::Attributes attributes,
                        co_await client.read_attributes(operation, inode_id));
    co_return add_handle(client, operation, inode, mode, std::move(attributes));
  }

  client.membership.watch_caller(operation, mode.caller_id);
  proto::Mutation mutation;
  proto::SetAttributes& request = *mutation.mutable_set_attributes();
  request.set_inode_id(to_integer(inode_id));
  request.set_size(0);
  request.set_clear_privileges(mode.clear_privileges);
  request.set_acquire_write_lease(mode.is_writable);
  CO_ASSIGN_OR_RETURN(
      const proto::MutationResult result,
      co_await client.inodes.get_writer(inode).run_exclusive_mutation(
          operation, std::move(mutation)));
  co_return add_handle(client, operation, inode, mode, result.attributes());
}

Task<Result<OpenedFile>> Client::create_file(proto::Create request,
                                             OpenMode mode) {
  ClientComponents& client = *components_;
  CO_ASSIGN_OR_RETURN(const Operation operation,
                      client.membership.begin_operation());
  CO_ASSIGN_OR_RETURN(const uint64_t session_id,
                      co_await client.session.wait_for_id(operation));
  request.set_acquire_write_lease(mode.is_writable);
  proto::Mutation mutation;
  *mutation.mutable_create() = std::move(request);
  const uint64_t create_id = client.inodes.begin_create();
  const Result<proto::MutationResult> created =
      co_await client.metadata.run_mutation(operation, mutation);
  const absl::Cleanup end_create = [&] { client.inodes.end_create(create_id); };
  const auto report_lease = std::bind_front(
      report_created_lease, std::ref(client), operation.generation);
  // No rename can publish an unnamed file.
  if (mode.is_writable && !mutation.create().is_unnamed() &&
      (created.has_error(ErrorCode::kSuspended) ||
       created.has_error(ErrorCode::kTimeout) ||
       created.has_error(ErrorCode::kFenced))) {
    client.failures.find_created_file(mutation.create(), report_lease);
  }
  if (created.has_error()) co_return created.get_error();
  const proto::MutationResult& result = created.get_value();
  const InodeId inode_id{result.attributes().inode_id()};
  if (operation.generation != get_generation()) {
    if (mode.is_writable) report_lease(inode_id);
    co_return client.membership.check_operation(operation).get_error();
  }

  const std::shared_ptr<OpenInode> inode = client.inodes.acquire(inode_id);
  // Another thread may have found the new file and used its lease already.
  if (mode.is_writable && !client.inodes.has_had_writer(*inode)) {
    client.inodes.get_writer(inode).adopt_lease(result);
  } else if (mode.is_writable) {
    report_lease(inode_id);
  }
  if (client.session.get_id() == session_id) {
    inode->validated_generation = operation.generation;
  }
  const Result<void> validated =
      co_await validate_open(client, operation, *inode);
  // Another member can have unlinked the file already. The create has taken
  // effect, so it must not fail with ESTALE, after which the kernel repeats it.
  if (validated.has_error() && !validated.has_error(ErrorCode::kStaleInode)) {
    if (inode->writer) inode->writer->request_commit(/*release=*/true);
    co_return validated.get_error();
  }
  if (mode.is_writable) client.inodes.get_writer(inode).set_file_open(true);
  co_return add_handle(client, operation, inode, mode, result.attributes());
}

void Client::record_sync_error(FileHandle* handle, const Error& error) {
  if (record_returned_error(*components_, *handle, error)) {
    handle->report_cursor = handle->inode->get_loss_state().get_cursor();
  }
}

Task<Result<void>> Client::flush_file(FileHandle* handle, bool is_closing,
                                      CallerId caller_id, bool is_writeback) {
  Result<void> result = co_await flush_handle(*components_, *handle, is_closing,
                                              caller_id, is_writeback);
  // exit(2), execve(2) and dup2(2) discard the result of a close.
  if (result.has_error() && !is_closing) {
    record_sync_error(handle, result.get_error());
  }
  // The writer reports the data that it drops, whichever handle wrote it.
  if (result.has_error() && is_closing &&
      (handle->has_written || handle->write_error) &&
      !std::exchange(handle->is_failed_close_reported, true)) {
    COUNT_EVENT("client.close_failed");
    spdlog::error("close of inode_id={} failed: {}", handle->inode->id,
                  result.get_error().message);
    components_->failures.report_failure(handle->inode->id, result.get_error());
  }
  // Another member can rename the file as soon as this call has returned.
  if ((result.has_error() || handle->has_written) &&
      !result.has_error(ErrorCode::kSuspended) &&
      !result.has_error(ErrorCode::kTimeout)) {
    co_await components_->failures.wait_for_loss_reports(
        handle->inode->id,
        components_->runtime.get_time() + kLossReportTimeout);
  }
  co_return std::move(result);
}

Task<Result<void>> Client::flush_write(FileHandle* handle) {
  Result<void> result = co_await flush_file(handle, /*is_closing=*/false);
  if (result.has_error()) handle->write_error = result.get_error();
  co_return std::move(result);
}

void Client::set_kill_detector(std::function<bool(CallerId)> is_killed) {
  components_->membership.set_kill_detector(
      [&client = *components_,
       is_killed = std::move(is_killed)](CallerId caller_id) {
        // While the array works, the exit of a process follows its commits.
        return client.array.get_upload_progress_time() <
                   client.runtime.get_time() - kKilledCallerTimeout &&
               is_killed(caller_id);
      });
}

void Client::set_reclaim_observer(ReclaimObserver& observer) {
  components_->inodes.set_reclaim_observer(observer);
}

Result<void> Client::check_generation(const FileHandle* handle) const {
  return components_->check_generation(*handle);
}

Result<void> Client::check_deallocation(const FileHandle* handle) const {
  if (!handle->is_writable) return {};
  RETURN_IF_ERROR(components_->begin_deallocation(*handle));
  return {};
}

Task<Result<void>> Client::close_file(FileHandle* handle) {
  ClientComponents& client = *components_;
  // Before any wait: the kernel can give the next handle the same lock owner.
  client.unlock_handle(*handle);
  ++handle->inode->closing_handle_count;
  Result<void> result = co_await flush_file(handle, /*is_closing=*/true);
  auto& writable_handles = handle->inode->writable_handles;
  if (writable_handles.erase(handle) > 0 && writable_handles.empty()) {
    handle->inode->writer->set_file_open(false);
  }
  --handle->inode->closing_handle_count;
  client.handles.erase(handle);
  client.divide_memory();
  co_return std::move(result);
}

}  // namespace arenafs
