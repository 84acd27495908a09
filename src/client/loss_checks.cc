#include "client/loss_checks.h"

namespace arenafs {
namespace {

// Whether a writable handle that a failure has ended is still open.
bool has_failed_handle(const ClientComponents& client, InodeId inode_id) {
  const std::shared_ptr<OpenInode> inode = client.inodes.find(inode_id);
  return inode && !inode->writable_handle_counts.empty() &&
         inode->writable_handle_counts.begin()->first !=
             inode->writer->get_failure_count();
}

// Returns the loss of a file whose writer can still rely on the dropped data.
// Later writes by other programs do not repair the file for that writer.
std::optional<WriteLoss> find_unnoticed_loss(ClientComponents& client,
                                             InodeId inode_id) {
  std::optional<WriteLoss> loss = client.losses.find_loss(inode_id);
  if (loss && (loss->is_reported || !has_failed_handle(client, inode_id))) {
    loss.reset();
  }
  return loss;
}

Task<Result<std::optional<WriteLoss>>> read_loss(ClientComponents& client,
                                                 Operation operation,
                                                 InodeId inode_id) {
  std::optional<WriteLoss> loss = find_unnoticed_loss(client, inode_id);
  if (loss) co_return std::move(loss);
  co_return co_await client.losses.revalidate_loss(operation, inode_id);
}

}  // namespace

Result<void> check_handle_intact(const FileHandle& handle) {
  const FileWriter* writer = handle.inode->writer.get();
  if (writer == nullptr || writer->get_loss_count() == handle.loss_count) {
    return {};
  }
  return writer->get_last_failure();
}

void record_returned_error(ClientComponents& client, const FileHandle& handle,
                           const Error& error, bool can_be_short_count) {
  const Result<void> intact = check_handle_intact(handle);
  if (handle.is_writable && intact.has_error(error.code)) {
    client.losses.mark_reported(handle.inode->id);
    handle.inode->is_loss_report_uncertain = can_be_short_count;
  }
}

Task<Result<void>> check_synced_file(ClientComponents& client,
                                     Operation operation,
                                     const FileHandle& handle) {
  CO_RETURN_IF_ERROR(check_handle_intact(handle));
  if (handle.has_written) co_return {};
  const InodeId inode_id = handle.inode->id;
  CO_ASSIGN_OR_RETURN(const std::optional<WriteLoss> loss,
                      co_await read_loss(client, operation, inode_id));
  if (!loss) co_return {};
  // As on a local file system, the error does not persist for new handles: a
  // database syncs its journal before it recovers from it.
  if (!has_failed_handle(client, inode_id)) {
    if (loss->is_reported) co_return {};
    client.losses.mark_reported(inode_id);
  }
  co_return loss->cause;
}

Task<Result<std::optional<Error>>> prepare_publication(ClientComponents& client,
                                                       Operation& operation,
                                                       InodeId inode_id) {
  CO_RETURN_IF_ERROR(
      co_await client.commit_pending_writes(operation, inode_id));
  // The store repeats the check, and must know that the writer was told.
  co_await client.failures.wait_for_loss_reports(
      inode_id, client.membership.get_wait_deadline(operation));
  CO_ASSIGN_OR_RETURN(const std::optional<WriteLoss> loss,
                      co_await read_loss(client, operation, inode_id));
  if (!loss) co_return std::optional<Error>();
  if (!loss->is_reported) co_return loss->cause;
  co_return std::optional<Error>(loss->cause);
}

Result<void> check_truncation(ClientComponents& client, InodeId inode_id,
                              uint64_t size) {
  const std::optional<WriteLoss> loss = client.losses.find_loss(inode_id);
  if (!loss || size <= loss->first_offset ||
      !has_failed_handle(client, inode_id)) {
    return {};
  }
  const bool was_report_uncertain = std::exchange(
      client.inodes.find(inode_id)->is_loss_report_uncertain, false);
  if (loss->is_reported && !was_report_uncertain) return {};
  return loss->cause;
}

}  // namespace arenafs
