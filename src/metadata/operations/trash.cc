// Sets the policies of the trash, and restores and purges its entries.
#include <sys/stat.h>

#include "metadata/extended_attributes.h"
#include "metadata/inodes.h"
#include "metadata/operations/operations.h"
#include "metadata/quotas.h"
#include "metadata/size_limit.h"
#include "metadata/trash/entries.h"
#include "metadata/trash/removals.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

using TrashCommand = proto::TrashCommand;

Result<void> set_trash_policy(Context& context,
                              const proto::TrashPolicy& policy) {
  const InodeId directory_id{policy.directory_id()};
  context.effects.read_keys.push_back({directory_id});
  ASSIGN_OR_RETURN(const InodeRow* directory,
                   find_directory(context.state, directory_id));
  if (directory->link_count == 0) {
    return make_error(ErrorCode::kNotFound, "inode_id={} was removed",
                      directory_id);
  }
  if (policy.keep_seconds() > kMaxTrashSeconds) {
    return make_error(ErrorCode::kInvalidArgument, "keep_seconds={} exceeds {}",
                      policy.keep_seconds(), kMaxTrashSeconds);
  }
  if (policy.has_keep_seconds()) {
    context.state.trash_policies.put_row(directory_id, policy.keep_seconds());
  } else {
    context.state.trash_policies.erase_row(directory_id);
  }
  return {};
}

// A kernel marks the inode of a removed directory as dead for good, so the
// directory returns as a new one.
Result<InodeId> restore_directory(Context& context, TrashId id,
                                  const EntrySlot& slot) {
  State& state = context.state;
  const InodeId old_id = state.trash_entries.get_row(id).inode_id;
  const InodeRow& old_inode = state.inodes.get_row(old_id);
  const InodeRow inode{.uid = old_inode.uid,
                       .gid = old_inode.gid,
                       .link_count = 2,
                       .mode = old_inode.mode};
  RETURN_IF_ERROR(check_insertable(slot));
  Transfer transfer = plan_link(state, InodeId{}, inode, slot.key.parent_id);
  RETURN_IF_ERROR(check_transfers(context, {transfer}));
  const InodeId inode_id = transfer.inode_id = insert_inode(context, inode);
  context.effects.changed_keys.push_back({inode_id});
  insert_entry(context, slot, inode_id, S_IFDIR);
  apply_transfer(state, transfer);
  copy_extended_attributes(state, old_id, inode_id);
  TrashRow& row = state.trash_entries.edit_row(id);
  row.is_restored = true;
  if (context.rules_version >= 6) {
    state.indexes.restored_directories.erase(row.restored_inode_id);
    row.restored_inode_id = inode_id;
    index_row(state, state.indexes, id, row);
  }
  return inode_id;
}

Result<InodeId> restore_file(Context& context, const EntrySlot& slot,
                             const TrashCommand::Restore& request) {
  State& state = context.state;
  const TrashId id{request.id()};
  const TrashRow row = state.trash_entries.get_row(id);
  const InodeRow& inode = state.inodes.get_row(row.inode_id);
  context.effects.read_keys.push_back({row.inode_id});
  Transfer displaced;
  if (slot.is_present() && request.replaces_file()) {
    RETURN_IF_ERROR(
        check_deletable(context, slot, /*expects_directory=*/false));
    displaced = plan_move(state, slot, InodeId{});
  } else {
    RETURN_IF_ERROR(check_insertable(slot));
  }
  RETURN_IF_ERROR(check_link_count(row.inode_id, inode));
  const Transfer transfer =
      plan_link(state, row.inode_id, inode, slot.key.parent_id);
  const LinkChanges link_changes =
      plan_link_changes(state, {transfer, displaced});
  RETURN_IF_ERROR(
      check_transfers(context, {transfer, displaced}, link_changes));

  apply_link_changes(state, link_changes);
  if (slot.is_present()) {
    record_deletion(context, slot, proto::TrashEntry::REPLACED, /*uid=*/0,
                    row.expiry_seconds - row.deletion_seconds);
    const TrashId displaced_id{context.log_index};
    if (request.is_undo() && state.trash_entries.find_row(displaced_id))
      state.trash_entries.edit_row(displaced_id).is_undone = true;
    apply_transfer(state, displaced);
    unlink_entry(context, slot, /*is_replaced=*/true);
  }
  erase_trash_entry(state, id);
  if (state.retained_inodes.find_row(row.inode_id) != nullptr) {
    release_retained_inode(state, row.inode_id);
    edit_inode(context, row.inode_id).is_reclaiming = false;
  }
  link_entry(context, slot, transfer);
  return row.inode_id;
}

Result<InodeId> restore_entry(Context& context,
                              const TrashCommand::Restore& request) {
  State& state = context.state;
  const TrashId id{request.id()};
  const InodeId inode_id{request.inode_id()};
  ASSIGN_OR_RETURN(
      const EntrySlot slot,
      read_entry(context, InodeId{request.parent_id()}, request.name()));
  if (slot.is_present() && slot.inode_id == inode_id) return inode_id;
  const TrashRow* row = state.trash_entries.find_row(id);
  if (row != nullptr && slot.is_present() &&
      slot.inode_id == row->restored_inode_id) {
    return slot.inode_id;
  }
  if (row == nullptr || row->is_purging || row->inode_id != inode_id ||
      has_restored_directory(state, *row)) {
    return make_error(ErrorCode::kNotFound,
                      "the entry with id={} is no longer in the trash",
                      request.id());
  }
  if (is_copy_incomplete(state, inode_id)) {
    return make_error(ErrorCode::kBusy,
                      "the truncation of the entry with id={} is unfinished: "
                      "repeat the command",
                      request.id());
  }
  RETURN_IF_ERROR(check_snapshot_copies(context, [&](CopyEstimate& estimate) {
    estimate.add_entry(slot.key.parent_id, slot.name);
    estimate.add_inode(inode_id);
    estimate.add_link(inode_id, slot.key.parent_id);
  }));
  ASSIGN_OR_RETURN(const InodeId restored_id,
                   S_ISDIR(state.inodes.get_row(inode_id).mode)
                       ? restore_directory(context, id, slot)
                       : restore_file(context, slot, request));
  const TrashId superseded_id{request.superseded_id()};
  if (state.trash_entries.find_row(superseded_id) != nullptr)
    state.trash_entries.edit_row(superseded_id).is_superseded = true;
  return restored_id;
}

// Returns the number of erased rows. The entry remains if they reach the limit.
size_t purge_entry(Context& context, TrashId id, size_t max_row_count) {
  State& state = context.state;
  const TrashRow* row = state.trash_entries.find_row(id);
  if (row == nullptr || find_child_expiry(state, row->inode_id)) return 1;
  const InodeId inode_id = row->inode_id;
  const bool is_last_entry = find_trash_entry(state, inode_id) == id &&
                             !find_trash_entry(state, inode_id, id);
  size_t row_count = 1;
  if (is_last_entry && state.retained_inodes.find_row(inode_id) != nullptr) {
    if (check_erasure_copies(context, inode_id).has_error()) {
      // The reclaim waits for room, and delays no other entry.
      state.indexes.unlinked_inode_ids.insert(inode_id);
      context.effects.unlinked_inodes.push_back({inode_id});
    } else {
      row_count += erase_inode_rows(context, inode_id, max_row_count);
      if (state.inodes.find_row(inode_id) != nullptr) {
        state.trash_entries.edit_row(id).is_purging = true;
        return row_count;
      }
    }
    release_retained_inode(state, inode_id);
  }
  erase_trash_entry(state, id);
  return row_count;
}

uint64_t purge_entries(Context& context, const TrashCommand::Purge& request) {
  size_t row_count = 0;
  uint64_t purged_count = 0;
  for (const uint64_t id : request.ids()) {
    if (row_count >= kReclaimRowLimit) break;
    row_count +=
        purge_entry(context, TrashId{id}, kReclaimRowLimit - row_count);
    const TrashRow* row = context.state.trash_entries.find_row(TrashId{id});
    if (row != nullptr && row->is_purging) break;
    ++purged_count;
  }
  return purged_count;
}

Result<proto::TrashResponse> dispatch_trash_command(
    Context& context, const TrashCommand& request) {
  proto::TrashResponse response;
  switch (request.kind_case()) {
    case TrashCommand::kSetPolicy:
      RETURN_IF_ERROR(set_trash_policy(context, request.set_policy()));
      return response;
    case TrashCommand::kRestore: {
      ASSIGN_OR_RETURN(const InodeId inode_id,
                       restore_entry(context, request.restore()));
      response.set_inode_id(to_integer(inode_id));
      return response;
    }
    case TrashCommand::kPurge:
      response.set_purged_count(purge_entries(context, request.purge()));
      return response;
    case TrashCommand::KIND_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kNotSupported, "unknown trash command");
}

}  // namespace

Result<proto::TrashResponse> apply_trash_command(Context& context,
                                                 const TrashCommand& request) {
  Result<proto::TrashResponse> response =
      dispatch_trash_command(context, request);
  deduplicate_keys(context.effects);
  return response;
}

}  // namespace arenafs::metadata
