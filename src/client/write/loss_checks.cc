#include "client/write/loss_checks.h"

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

// The same for a writer that may not have received the error.
std::optional<WriteLoss> find_uncertain_loss(ClientComponents& client,
                                             InodeId inode_id) {
  const std::shared_ptr<OpenInode> inode = client.inodes.find(inode_id);
  const bool has_writer = (inode && inode->has_dropped_pages) ||
                          has_failed_handle(client, inode_id);
  std::optional<WriteLoss> loss = client.losses.find_loss(inode_id);
  if (loss && (loss->is_report_certain || !has_writer)) loss.reset();
  return loss;
}

Task<Result<std::optional<WriteLoss>>> read_loss(ClientComponents& client,
                                                 Operation operation,
                                                 InodeId inode_id) {
  std::optional<WriteLoss> loss = find_unnoticed_loss(client, inode_id);
  if (loss) co_return std::move(loss);
  // After a later write, dropped stores are returned one last time.
  loss = find_uncertain_loss(client, inode_id);
  CO_ASSIGN_OR_RETURN(
      std::optional<WriteLoss> current_loss,
      co_await client.losses.revalidate_loss(operation, inode_id));
  if (!current_loss && loss && loss->has_mapped_stores) current_loss = loss;
  co_return std::move(current_loss);
}

// Returns the loss of mapped stores, whose handles need not be open, unless the
// file was written again or a truncation to `size` only accepts its contents.
Task<Result<std::optional<WriteLoss>>> read_store_loss(ClientComponents& client,
                                                       Operation operation,
                                                       InodeId inode_id,
                                                       uint64_t size) {
  const std::optional<WriteLoss> loss = client.losses.find_loss(inode_id);
  if (!loss || !loss->has_mapped_stores || size <= loss->first_offset) {
    co_return std::optional<WriteLoss>();
  }
  CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                      co_await client.read_attributes(operation, inode_id));
  if (attributes.size() == size) co_return std::optional<WriteLoss>();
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

Result<void> check_own_writes(const FileHandle& handle) {
  if (!handle.is_writable) return {};
  return check_handle_intact(handle);
}

void record_returned_error(ClientComponents& client, const FileHandle& handle,
                           const Error& error, bool is_certain) {
  const Result<void> intact = check_handle_intact(handle);
  if (handle.is_writable && intact.has_error(error.code)) {
    client.losses.mark_reported(handle.inode->id);
    if (is_certain) client.losses.mark_report_certain(handle.inode->id);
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

Task<Result<void>> check_truncation(ClientComponents& client,
                                    Operation operation, InodeId inode_id,
                                    uint64_t size) {
  std::optional<WriteLoss> loss;
  if (!find_uncertain_loss(client, inode_id)) {
    CO_ASSIGN_OR_RETURN(
        loss, co_await read_store_loss(client, operation, inode_id, size));
  }
  // It can have been recorded during the wait.
  if (!loss) loss = find_uncertain_loss(client, inode_id);
  if (!loss || loss->is_report_certain || size <= loss->first_offset) {
    co_return {};
  }
  if (!find_unnoticed_loss(client, inode_id)) {
    client.losses.mark_report_certain(inode_id);
  }
  co_return loss->cause;
}

}  // namespace arenafs
