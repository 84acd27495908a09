#include <sys/stat.h>

#include <optional>
#include <tuple>

#include "metadata/data_loss.h"
#include "metadata/directories.h"
#include "metadata/extended_attributes.h"
#include "metadata/extent_map.h"
#include "metadata/inodes.h"
#include "metadata/operations/operations.h"
#include "metadata/trash/entries.h"
#include "metadata/trash/removals.h"
#include "metadata/truncation.h"
#include "metadata/write_leases.h"
#include "protocol/file_mode.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

Result<Time> resolve_time(const Context& context,
                          const proto::TimeUpdate& update) {
  if (update.has_value()) return parse_time(update.value());
  return context.time;
}

Result<void> check_request(Context& context,
                           const proto::SetAttributes& request) {
  const InodeId inode_id{request.inode_id()};
  ASSIGN_OR_RETURN(const InodeRow* inode, read_inode(context, inode_id));
  if (request.has_expected_owner()) {
    RETURN_IF_ERROR(check_owner(*inode, request.expected_owner()));
  }
  RETURN_IF_ERROR(check_access(context, request.expected_access()));
  if (request.has_mode() && S_ISLNK(inode->mode)) {
    return make_error(ErrorCode::kNotSupported,
                      "the mode of symbolic link inode_id={} is fixed",
                      inode_id);
  }
  if (request.has_size()) {
    RETURN_IF_ERROR(read_regular_file(context, inode_id));
    RETURN_IF_ERROR(check_file_range(0, request.size()));
    return check_lease_available(context, inode_id);
  }
  if (request.acquire_write_lease()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "acquire_write_lease requires size");
  }
  return {};
}

// Returns whether the inode's access ACL has changed.
bool change_mode(State& state, InodeId inode_id, InodeRow& inode,
                 uint32_t mode) {
  const bool changes_permissions = ((inode.mode ^ mode) & ACCESSPERMS) != 0;
  inode.mode = (inode.mode & S_IFMT) | (mode & ALLPERMS);
  const AttributeKey key{inode_id, kAccessAclName};
  if (std::optional<Acl> acl = find_acl(state, key)) {
    acl->set_permission_bits(inode.mode);
    store_extended_attribute(state, inode, key, acl->serialize_value());
    return changes_permissions;
  }
  return false;
}

void clear_privileges(State& state, InodeId inode_id, InodeRow& inode) {
  if (S_ISDIR(inode.mode)) return;
  inode.mode = clear_privilege_bits(inode.mode);
  erase_file_capabilities(state, inode_id, inode);
}

auto get_ownership(const InodeRow& inode) {
  return std::tuple(inode.uid, inode.gid, inode.mode & S_ISVTX);
}

}  // namespace

MutationOutcome apply_set_attributes(Context& context,
                                     const proto::SetAttributes& request) {
  ASSIGN_OR_RETURN(const Time access_time,
                   resolve_time(context, request.access_time()));
  ASSIGN_OR_RETURN(const Time modification_time,
                   resolve_time(context, request.modification_time()));
  RETURN_IF_ERROR(check_request(context, request));

  State& state = context.state;
  const InodeId inode_id{request.inode_id()};
  std::optional<InodeId> trashed_id;
  if (request.has_size() && request.size() == 0) {
    trashed_id =
        record_truncation(context, inode_id,
                          request.has_caller_uid() ? request.caller_uid()
                                                   : TrashRow::kUnknownUid);
    if (trashed_id) classify_truncation(context);
  }
  InodeRow& inode = touch_permissions(context, inode_id);
  const auto old_ownership = get_ownership(inode);
  const bool has_acl_changed =
      request.has_mode() && change_mode(state, inode_id, inode, request.mode());
  if (has_acl_changed && S_ISDIR(inode.mode)) {
    record_acl_change(context, inode_id);
  }
  if (request.clear_privileges()) clear_privileges(state, inode_id, inode);
  if (request.clear_set_group_id()) inode.mode &= ~S_ISGID;
  if (request.has_size()) {
    erase_file_capabilities(state, inode_id, inode);
    record_resize(context, inode_id, inode);
  }
  const std::pair old_owner(inode.uid, inode.gid);
  if (request.has_uid()) inode.uid = request.uid();
  if (request.has_gid()) inode.gid = request.gid();
  if (const std::pair owner(inode.uid, inode.gid); owner != old_owner) {
    context.effects.inode_changes.push_back(
        {.inode_id = inode_id, .owner = owner});
  }
  if (request.has_access_time()) inode.access_time = access_time;
  if (request.has_modification_time() || request.has_size()) {
    inode.modification_time = modification_time;
  }
  if (request.has_modification_time()) record_time_update(context, inode_id);
  bool is_partial = false;
  bool needs_lease = request.acquire_write_lease();
  if (request.has_size() && context.rules_version >= 1) {
    is_partial = !resize_file(context, inode_id, request.size());
    // The repetitions must not erase what another member writes meanwhile.
    needs_lease |= is_partial && !state.write_leases.find_row(inode_id);
  } else if (request.has_size() && request.size() != inode.size) {
    inode.size =
        find_erase_start(context, inode_id, request.size(), inode.size);
    FileEditor(context, inode_id).erase_range(inode.size, kMaxFileSize);
    is_partial = inode.size != request.size();
  }

  proto::MutationResult result = make_inode_result(state, inode_id);
  result.set_is_partial(is_partial);
  if (S_ISDIR(inode.mode) && get_ownership(inode) != old_ownership) {
    advance_parent_version(context, inode_id);
  }
  if (needs_lease) {
    result.set_lease_epoch(to_integer(assign_write_lease(context, inode_id)));
  }
  if (trashed_id) retain_inode(context, *trashed_id);
  return result;
}

}  // namespace arenafs::metadata
