#include <sys/stat.h>

#include "metadata/data_loss.h"
#include "metadata/directories.h"
#include "metadata/inodes.h"
#include "metadata/operations/operations.h"
#include "metadata/quotas.h"
#include "metadata/trash/entries.h"
#include "metadata/trash/removals.h"
#include "protocol/limits.h"

namespace arenafs::metadata {

Result<void> check_link_count(InodeId inode_id, const InodeRow& inode) {
  if (inode.link_count < kMaxLinkCount) return {};
  return make_error(ErrorCode::kTooManyLinks, "inode_id={} has {} links",
                    inode_id, inode.link_count);
}

Result<void> check_expected_inode(const EntrySlot& slot, uint64_t expected_id) {
  if (expected_id == 0 || slot.inode_id == InodeId{expected_id}) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "the name no longer refers to inode_id={}", expected_id);
}

void link_entry(Context& context, const EntrySlot& slot,
                const Transfer& transfer) {
  const InodeId inode_id = transfer.inode_id;
  const InodeRow& inode = context.state.inodes.get_row(inode_id);
  if (inode.link_count == 0) release_unlinked_file(context.state, inode_id);
  apply_transfer(context.state, transfer);
  if (context.state.indexes.unlinked_inode_ids.erase(inode_id) > 0) {
    context.effects.named_inode_id = inode_id;
  }
  insert_entry(context, slot, inode_id, inode.mode & S_IFMT);
  ++touch_inode(context, inode_id).link_count;
}

MutationOutcome apply_link(Context& context, const proto::Link& request) {
  const InodeId inode_id{request.inode_id()};
  ASSIGN_OR_RETURN(const InodeRow* inode, read_inode(context, inode_id));
  ASSIGN_OR_RETURN(
      const EntrySlot slot,
      read_entry(context, InodeId{request.parent_id()}, request.name()));
  RETURN_IF_ERROR(check_insertable(slot));
  RETURN_IF_ERROR(check_access(context, request.expected_access()));
  if (S_ISDIR(inode->mode)) {
    return make_error(ErrorCode::kNotPermitted, "inode_id={} is a directory",
                      inode_id);
  }
  if (inode->link_count == 0 &&
      !(request.is_unnamed() && S_ISREG(inode->mode))) {
    return make_error(ErrorCode::kNotFound, "inode_id={} has no links",
                      inode_id);
  }
  RETURN_IF_ERROR(check_link_count(inode_id, *inode));
  RETURN_IF_ERROR(
      check_publication(context, inode_id, /*replaces_file=*/false));
  const Transfer transfer =
      plan_link(context.state, inode_id, *inode, slot.key.parent_id);
  const LinkChanges link_changes = plan_link_changes(context.state, {transfer});
  if (!request.ignores_quota())
    RETURN_IF_ERROR(check_transfers(context, {transfer}, link_changes));

  apply_link_changes(context.state, link_changes);
  link_entry(context, slot, transfer);
  return make_inode_result(context.state, inode_id);
}

MutationOutcome apply_remove(Context& context, const proto::Remove& request) {
  ASSIGN_OR_RETURN(
      const EntrySlot slot,
      read_entry(context, InodeId{request.parent_id()}, request.name()));
  RETURN_IF_ERROR(check_present(slot));
  RETURN_IF_ERROR(check_expected_inode(slot, request.expected_inode_id()));
  RETURN_IF_ERROR(check_access(context, request.expected_access()));
  RETURN_IF_ERROR(check_sticky_bit(context, slot, request.uid()));
  RETURN_IF_ERROR(check_deletable(context, slot, request.is_directory()));

  RETURN_IF_ERROR(check_removed_directory(
      context.state, request.expected_directory_id(), slot.inode_id));
  record_deletion(context, slot, proto::TrashEntry::REMOVED, request.uid());
  classify_removal(context, slot, request);
  const Transfer transfer = plan_move(context.state, slot, InodeId{});
  apply_link_changes(context.state,
                     plan_link_changes(context.state, {transfer}));
  apply_transfer(context.state, transfer);
  unlink_entry(context, slot, /*is_replaced=*/false);
  return make_inode_result(context.state, slot.inode_id);
}

}  // namespace arenafs::metadata
