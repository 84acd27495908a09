#include <sys/stat.h>

#include <optional>
#include <string>

#include "metadata/directories.h"
#include "metadata/directory_depth.h"
#include "metadata/extended_attributes.h"
#include "metadata/inodes.h"
#include "metadata/operations/operations.h"
#include "metadata/quotas.h"
#include "metadata/write_leases.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

// Lets read_entry() check the parent of an unnamed file.
constexpr std::string_view kPlaceholderName = "#";

Result<void> check_symlink_target(const std::string& target) {
  if (target.empty()) {
    return make_error(ErrorCode::kNotFound, "symlink_target is empty");
  }
  if (target.size() > kMaxSymlinkTargetLength) {
    return make_error(ErrorCode::kNameTooLong,
                      "symlink_target length={} exceeds {}", target.size(),
                      kMaxSymlinkTargetLength);
  }
  if (target.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "symlink_target contains a null byte");
  }
  return {};
}

Result<void> check_request(const proto::Create& request) {
  const uint32_t mode = request.mode();
  const bool is_known_type = S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode) ||
                             S_ISCHR(mode) || S_ISBLK(mode) || S_ISFIFO(mode) ||
                             S_ISSOCK(mode);
  if (!is_known_type || mode > (S_IFMT | ALLPERMS)) {
    return make_error(ErrorCode::kInvalidArgument, "mode={:#o} is invalid",
                      mode);
  }
  if (((request.acquire_write_lease() || request.is_unnamed()) &&
       !S_ISREG(mode)) ||
      (!request.symlink_target().empty() && !S_ISLNK(mode))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "acquire_write_lease, is_unnamed or symlink_target "
                      "conflicts with mode={:#o}",
                      mode);
  }
  if (S_ISLNK(mode)) return check_symlink_target(request.symlink_target());
  return {};
}

InodeRow make_inode(const proto::Create& request, const InodeRow& parent,
                    const std::optional<Acl>& default_acl) {
  uint32_t mode = request.mode();
  InodeRow inode{.size = request.symlink_target().size(),
                 .uid = request.uid(),
                 .gid = request.gid(),
                 .link_count = S_ISDIR(mode) ? 2U : 1U};
  if (request.is_unnamed()) inode.link_count = 0;
  if (S_ISCHR(mode) || S_ISBLK(mode)) {
    inode.device_number = request.device_number();
  }
  if (S_ISLNK(mode)) {
    mode = S_IFLNK | ACCESSPERMS;
  } else if (default_acl) {
    mode &= ~ACCESSPERMS | default_acl->get_permission_bits();
  } else {
    mode &= ~(request.umask() & ACCESSPERMS);
  }
  if ((parent.mode & S_ISGID) != 0) {
    inode.gid = parent.gid;
    if (S_ISDIR(mode)) mode |= S_ISGID;
  }
  inode.mode = static_cast<uint16_t>(mode);
  return inode;
}

void inherit_acl(State& state, InodeId inode_id, Acl acl) {
  InodeRow& inode = state.inodes.edit_row(inode_id);
  if (S_ISDIR(inode.mode)) {
    store_extended_attribute(state, inode, {inode_id, kDefaultAclName},
                             acl.serialize_value());
  }
  if (!acl.is_equivalent_to_mode()) {
    acl.set_permission_bits(inode.mode);
    store_extended_attribute(state, inode, {inode_id, kAccessAclName},
                             acl.serialize_value());
  }
}

}  // namespace

MutationOutcome apply_create(Context& context, const proto::Create& request) {
  State& state = context.state;
  const InodeId parent_id{request.parent_id()};
  RETURN_IF_ERROR(check_request(request));
  ASSIGN_OR_RETURN(
      const EntrySlot slot,
      read_entry(context, parent_id,
                 request.is_unnamed() ? kPlaceholderName
                                      : std::string_view(request.name())));
  if (!request.is_unnamed()) RETURN_IF_ERROR(check_insertable(slot));
  RETURN_IF_ERROR(check_access(context, request.expected_access()));

  const InodeRow& parent = state.inodes.get_row(parent_id);
  const bool is_symlink = S_ISLNK(request.mode());
  std::optional<Acl> default_acl;
  if (parent.has_extended_attributes && !is_symlink) {
    default_acl = find_acl(state, {parent_id, kDefaultAclName});
  }
  const InodeRow inode = make_inode(request, parent, default_acl);
  Transfer transfer = plan_link(state, InodeId{}, inode, parent_id);
  if (!request.is_unnamed() && !request.ignores_quota()) {
    RETURN_IF_ERROR(check_depth(context, transfer));
    RETURN_IF_ERROR(check_transfers(context, {transfer}));
  }
  const InodeId inode_id = transfer.inode_id = insert_inode(context, inode);
  context.effects.changed_keys.push_back({inode_id});
  if (request.is_unnamed()) {
    state.indexes.unlinked_inode_ids.insert(inode_id);
    if (context.rules_version >= 2 && !request.ignores_quota())
      charge_unlinked_file(state, inode_id, parent_id);
    context.effects.unlinked_inodes.push_back({inode_id});
  } else {
    insert_entry(context, slot, inode_id, request.mode() & S_IFMT);
    apply_transfer(state, transfer);
  }
  if (default_acl) inherit_acl(state, inode_id, std::move(*default_acl));
  if (is_symlink) {
    state.symlink_targets.put_row(inode_id, request.symlink_target());
  }

  proto::MutationResult result = make_inode_result(state, inode_id);
  if (request.acquire_write_lease()) {
    result.set_lease_epoch(to_integer(assign_write_lease(context, inode_id)));
  }
  return result;
}

}  // namespace arenafs::metadata
