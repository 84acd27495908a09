#include <sys/stat.h>

#include <algorithm>

#include "metadata/data_loss.h"
#include "metadata/directories.h"
#include "metadata/directory_depth.h"
#include "metadata/inodes.h"
#include "metadata/operations/operations.h"
#include "metadata/quotas.h"
#include "metadata/trash/entries.h"

namespace arenafs::metadata {
namespace {

// Bounds the retry record, which holds the keys.
constexpr size_t kMaxReadKeyCount = 1024;

// Whether `inner` lies in the subtree of the inode that `outer` names.
bool contains_entry(Context& context, const EntrySlot& outer,
                    const EntrySlot& inner) {
  if (!S_ISDIR(outer.file_type)) return false;
  InodeId directory_id = inner.key.parent_id;
  CacheKeyList& keys = context.effects.read_keys;
  while (directory_id != kRootInodeId && directory_id != outer.key.parent_id) {
    // Moving a directory changes its inode key.
    if (keys.size() < kMaxReadKeyCount) {
      keys.push_back({directory_id});
    } else if (keys.size() == kMaxReadKeyCount) {
      keys.push_back(make_wildcard_key());
    }
    if (directory_id == outer.inode_id) return true;
    directory_id = find_first_link(context.state, directory_id)->parent_id;
  }
  return false;
}

// The checks that Linux makes before it compares the two inodes, in its order.
Result<void> check_names(Context& context, const proto::Rename& request,
                         const EntrySlot& source, const EntrySlot& target) {
  RETURN_IF_ERROR(check_present(source));
  if (request.exchange()) {
    RETURN_IF_ERROR(check_present(target));
  } else if (request.no_replace() || !target.is_present()) {
    RETURN_IF_ERROR(check_insertable(target));
  }
  if (contains_entry(context, source, target)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "source inode_id={} is an ancestor of the target",
                      source.inode_id);
  }
  if (contains_entry(context, target, source)) {
    return make_error(
        request.exchange() ? ErrorCode::kInvalidArgument : ErrorCode::kNotEmpty,
        "target inode_id={} is an ancestor of the source", target.inode_id);
  }
  return {};
}

// A directory needs write permission to get another parent.
Result<void> check_move(const proto::Rename& request, const EntrySlot& slot) {
  if (!request.has_expected_access() || !S_ISDIR(slot.file_type) ||
      request.source_parent_id() == request.target_parent_id() ||
      std::ranges::count(request.expected_access().inodes(),
                         to_integer(slot.inode_id),
                         &proto::ExpectedAccess::Inode::inode_id) > 0) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "expected_access omits directory inode_id={}",
                    slot.inode_id);
}

Result<void> check_removals(Context& context, const proto::Rename& request,
                            const EntrySlot& source, const EntrySlot& target) {
  RETURN_IF_ERROR(check_access(context, request.expected_access()));
  RETURN_IF_ERROR(check_move(request, source));
  if (request.exchange()) RETURN_IF_ERROR(check_move(request, target));
  RETURN_IF_ERROR(check_sticky_bit(context, source, request.uid()));
  if (!target.is_present()) return {};
  RETURN_IF_ERROR(check_sticky_bit(context, target, request.uid()));
  if (request.exchange()) return {};
  return check_deletable(context, target, S_ISDIR(source.file_type));
}

// Moves the charges of both inodes, unless a quota or the depth refuses.
Result<void> transfer_charges(Context& context, const proto::Rename& request,
                              const EntrySlot& source,
                              const EntrySlot& target) {
  State& state = context.state;
  const Transfer moved = plan_move(state, source, target.key.parent_id);
  Transfer displaced;
  if (target.is_present()) {
    displaced = plan_move(
        state, target, request.exchange() ? source.key.parent_id : InodeId{});
  }
  RETURN_IF_ERROR(check_depth(context, moved));
  RETURN_IF_ERROR(check_depth(context, displaced));
  const bool is_bounded =
      context.rules_version >= 7 &&
      moved.totals.directory_count + displaced.totals.directory_count > 0;
  RowBudget budget(is_bounded ? kMaxRenameRowCount : kMaxUint64);
  const LinkChanges link_changes =
      plan_link_changes(state, {moved, displaced}, budget);
  if (budget.is_exhausted()) {
    return make_error(ErrorCode::kCrossDevice,
                      "moving the hard links below inode_id={} across a quota "
                      "exceeds row_count={}: copy the directory",
                      source.inode_id, kMaxRenameRowCount);
  }
  // The charge of a replaced file can pass to its other link, as in a removal,
  // which no quota refuses. From rules_version 2 on, that takes no new room.
  const bool is_checked = context.rules_version >= 2 || request.exchange() ||
                          displaced.target_id == InodeId{};
  Transfer whiteout;
  if (context.rules_version >= 6 && request.has_whiteout_owner()) {
    whiteout = plan_link(state, InodeId{}, {.link_count = 1, .mode = S_IFCHR},
                         source.key.parent_id);
  }
  if (is_checked) {
    RETURN_IF_ERROR(
        check_transfers(context, {moved, displaced, whiteout}, link_changes));
  } else {
    RETURN_IF_ERROR(
        check_transfers(context, {moved}, link_changes,
                        context.rules_version >= 1 ? displaced : Transfer()));
  }
  apply_link_changes(state, link_changes);
  apply_transfer(state, moved);
  if (target.is_present()) apply_transfer(state, displaced);
  return {};
}

// `slot` has just been erased.
void insert_whiteout(Context& context, const EntrySlot& slot,
                     const proto::Owner& owner) {
  State& state = context.state;
  const InodeRow& parent = state.inodes.get_row(slot.key.parent_id);
  const InodeRow inode{
      .uid = owner.uid(),
      .gid = (parent.mode & S_ISGID) != 0 ? parent.gid : owner.gid(),
      .link_count = 1,
      .mode = S_IFCHR};
  Transfer transfer = plan_link(state, InodeId{}, inode, slot.key.parent_id);
  transfer.inode_id = insert_inode(context, inode);
  context.effects.changed_keys.push_back({transfer.inode_id});
  insert_entry(context, slot, transfer.inode_id, S_IFCHR);
  apply_transfer(state, transfer);
}

}  // namespace

MutationOutcome apply_rename(Context& context, const proto::Rename& request) {
  if ((request.no_replace() || request.has_whiteout_owner()) &&
      request.exchange()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "exchange excludes no_replace and whiteout_owner");
  }
  ASSIGN_OR_RETURN(const EntrySlot source,
                   read_entry(context, InodeId{request.source_parent_id()},
                              request.source_name()));
  ASSIGN_OR_RETURN(const EntrySlot target,
                   read_entry(context, InodeId{request.target_parent_id()},
                              request.target_name()));
  RETURN_IF_ERROR(check_expected_inode(source, request.expected_source_id()));
  if (target.is_present())
    RETURN_IF_ERROR(check_expected_inode(target, request.expected_target_id()));
  RETURN_IF_ERROR(check_names(context, request, source, target));
  const bool is_same_inode = source.inode_id == target.inode_id;
  if (!is_same_inode) {
    RETURN_IF_ERROR(check_removals(context, request, source, target));
  }
  // Follows the other checks: a failed rename marks no directory as dead.
  if (!request.exchange()) {
    RETURN_IF_ERROR(
        check_removed_directory(context.state, request.expected_directory_id(),
                                is_same_inode ? InodeId{} : target.inode_id));
  }
  if (is_same_inode) {
    context.effects.read_keys.push_back({source.inode_id});
    return make_inode_result(context.state, source.inode_id);
  }
  RETURN_IF_ERROR(
      check_publication(context, source.inode_id, target.is_present()));
  if (request.exchange()) {
    RETURN_IF_ERROR(
        check_publication(context, target.inode_id, /*replaces_file=*/true));
  }
  RETURN_IF_ERROR(transfer_charges(context, request, source, target));

  erase_entry(context, source);
  if (request.exchange()) {
    erase_entry(context, target);
    insert_entry(context, source, target.inode_id, target.file_type);
    touch_inode(context, target.inode_id);
  } else if (target.is_present()) {
    record_deletion(context, target, proto::TrashEntry::REPLACED,
                    request.uid());
    unlink_entry(context, target, /*is_replaced=*/true);
  }
  insert_entry(context, target, source.inode_id, source.file_type);
  touch_inode(context, source.inode_id);
  if (request.has_whiteout_owner())
    insert_whiteout(context, source, request.whiteout_owner());
  return make_inode_result(context.state, source.inode_id);
}

}  // namespace arenafs::metadata
