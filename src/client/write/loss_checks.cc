#include "client/write/loss_checks.h"

#include <algorithm>

namespace arenafs {
namespace {

// Whether data was dropped since the `cursor` of an open writable handle.
bool has_handle_before_loss(const ClientComponents& client, InodeId inode_id,
                            LossCursor FileHandle::*cursor) {
  const std::shared_ptr<OpenInode> inode = client.inodes.find(inode_id);
  const auto precedes_loss = [&](const FileHandle* handle) {
    return inode->get_loss_state().has_loss_since(handle->*cursor);
  };
  return inode && std::ranges::any_of(inode->writable_handles, precedes_loss);
}

// Whether the file reads as zeros somewhere in `ranges`, for lack of data.
Task<Result<bool>> has_hole_in_ranges(ClientComponents& client,
                                      Operation operation, InodeId inode_id,
                                      RangeSet ranges, uint64_t file_size) {
  FileReader reader(client.reader_context, inode_id);
  uint64_t hole_offset = 0;
  for (const auto& [start, end] : ranges.get_ranges()) {
    if (hole_offset <= start) {
      const Result<uint64_t> result =
          co_await reader.seek(operation, start, /*is_hole=*/true);
      if (result.has_error(ErrorCode::kPastEndOfFile)) break;
      if (result.has_error()) co_return result.get_error();
      hole_offset = result.get_value();
    }
    if (hole_offset < std::min(end, file_size)) co_return true;
  }
  co_return false;
}

// Only the store knows which ranges other members have written.
Task<Result<bool>> has_stored_loss(ClientComponents& client,
                                   Operation operation, InodeId inode_id) {
  co_await client.failures.wait_for_loss_reports(
      inode_id, client.membership.get_wait_deadline(operation));
  if (client.failures.has_loss_reports(inode_id)) co_return true;
  proto::Query query = make_inode_query(inode_id);
  query.mutable_get_inode()->set_with_data_loss(true);
  CO_ASSIGN_OR_RETURN(const proto::QueryResult result,
                      co_await client.metadata.run_query(operation, query));
  co_return result.has_data_loss();
}

Task<Result<bool>> is_file_repaired(ClientComponents& client,
                                    Operation operation, InodeId inode_id) {
  CO_ASSIGN_OR_RETURN(
      const SharedQueryResult result,
      co_await client.session.read(operation, make_inode_query(inode_id)));
  const proto::Attributes& attributes = result->attributes();
  // After the query, because this member can have written during it.
  const std::optional<WriteLoss> loss = client.losses.find_loss(inode_id);
  if (!loss) co_return true;
  if (!loss->is_written_again &&
      attributes.write_version() <= loss->write_version) {
    co_return loss->missing_ranges->empty();
  }
  CO_ASSIGN_OR_RETURN(const bool is_marked,
                      co_await has_stored_loss(client, operation, inode_id));
  if (is_marked) co_return false;
  // A writer that got the error decides what the file needs.
  if (loss->is_reported) co_return true;
  CO_ASSIGN_OR_RETURN(
      const bool has_hole,
      co_await has_hole_in_ranges(client, operation, inode_id,
                                  *loss->missing_ranges, attributes.size()));
  co_return !has_hole;
}

// Returns the file's loss, or erases it if the file has been repaired.
Task<Result<std::optional<WriteLoss>>> read_loss(ClientComponents& client,
                                                 Operation operation,
                                                 InodeId inode_id) {
  std::optional<WriteLoss> loss = client.losses.find_loss(inode_id);
  // Other programs' writes do not repair the file for a writer that can still
  // rely on the dropped data.
  if (!loss ||
      (!loss->is_reported &&
       has_handle_before_loss(client, inode_id, &FileHandle::open_cursor))) {
    co_return std::move(loss);
  }
  CO_ASSIGN_OR_RETURN(const bool is_repaired,
                      co_await is_file_repaired(client, operation, inode_id));
  // The result does not cover a loss that was recorded during the queries.
  const uint64_t checked_id = loss->loss_id;
  loss = client.losses.find_loss(inode_id);
  if (is_repaired && loss && loss->loss_id == checked_id) {
    client.losses.erase_loss(inode_id);
    loss.reset();
  }
  co_return std::move(loss);
}

// Completes an fsync through a handle that has written. It fails once for an
// earlier loss that nobody was told of, unless the file has been repaired.
Task<Result<void>> check_written_file(ClientComponents& client,
                                      Operation operation, FileHandle& handle) {
  const InodeId inode_id = handle.inode->id;
  const std::optional<WriteLoss> loss = client.losses.find_loss(inode_id);
  // The mount reports the pages that were dropped while the handle was open.
  if (!loss || loss->is_reported || handle.has_returned_earlier_loss ||
      handle.inode->get_loss_state().has_loss_since(handle.open_cursor)) {
    co_return {};
  }
  CO_ASSIGN_OR_RETURN(const bool is_repaired,
                      co_await is_file_repaired(client, operation, inode_id));
  if (is_repaired) co_return {};
  handle.has_returned_earlier_loss = true;
  if (!has_handle_before_loss(client, inode_id, &FileHandle::open_cursor)) {
    client.losses.mark_reported(inode_id);
  }
  co_return loss->cause;
}

}  // namespace

Result<void> check_handle_intact(const FileHandle& handle) {
  return handle.inode->get_loss_state().check_writes(handle.open_cursor);
}

Result<void> check_own_writes(const FileHandle& handle) {
  if (!handle.is_writable) return {};
  return check_handle_intact(handle);
}

bool record_returned_error(ClientComponents& client, const FileHandle& handle,
                           const Error& error) {
  const OpenInode& inode = *handle.inode;
  const std::optional<WriteLoss> loss = client.losses.find_loss(inode.id);
  const bool is_report =
      handle.is_writable && loss && loss->cause.code == error.code &&
      inode.get_loss_state().has_loss_since(handle.open_cursor);
  if (is_report) client.losses.mark_reported(inode.id);
  return is_report;
}

Task<Result<void>> check_synced_file(ClientComponents& client,
                                     Operation operation, FileHandle& handle) {
  CO_RETURN_IF_ERROR(check_handle_intact(handle));
  if (handle.has_written) {
    co_return co_await check_written_file(client, operation, handle);
  }
  const InodeId inode_id = handle.inode->id;
  CO_ASSIGN_OR_RETURN(const std::optional<WriteLoss> loss,
                      co_await read_loss(client, operation, inode_id));
  if (!loss) co_return {};
  // As on a local file system, the error does not persist for new handles: a
  // database syncs its journal before it recovers from it.
  if (!has_handle_before_loss(client, inode_id, &FileHandle::open_cursor)) {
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
                                    uint64_t size, FileHandle* handle) {
  std::optional<WriteLoss> loss = client.losses.find_loss(inode_id);
  if (!loss || size <= loss->first_offset) co_return {};
  if (handle != nullptr) {
    const LossState& state = handle->inode->get_loss_state();
    if (state.has_loss_since(
            std::exchange(handle->report_cursor, state.get_cursor()))) {
      co_return loss->cause;
    }
    if (state.has_loss_since(handle->open_cursor)) co_return {};
  }
  // Only the store knows whether pending writes repair the file. If they are
  // dropped, read_loss() returns that.
  if (loss->is_written_again)
    std::ignore = co_await client.commit_pending_writes(operation, inode_id);
  CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                      co_await client.read_attributes(operation, inode_id));
  CO_ASSIGN_OR_RETURN(loss, co_await read_loss(client, operation, inode_id));
  if (!loss) co_return {};
  if (!has_handle_before_loss(client, inode_id, &FileHandle::report_cursor)) {
    // A truncation to the current size accepts the contents.
    if (loss->is_reported || size == attributes.size()) co_return {};
    client.losses.mark_reported(inode_id);
  }
  co_return loss->cause;
}

}  // namespace arenafs
