#include "fuse/owner_check.h"

#include <unistd.h>

#include "base/counter.h"
#include "fuse/operations.h"

namespace arenafs::fuse {
namespace {

enum class Verdict { kPermitted, kDenied, kNeedsWriteAccess };

bool can_act_as_owner(const Caller& caller, const proto::Attributes& inode) {
  return caller.uid == inode.uid() || caller.has_capability(CAP_FOWNER);
}

Verdict check_update(const Caller& caller, const proto::Attributes& inode,
                     const proto::SetAttributes& update) {
  if (update.has_uid() || update.has_gid()) {
    const bool keeps_uid = !update.has_uid() || update.uid() == inode.uid();
    const bool is_valid_gid = !update.has_gid() ||
                              update.gid() == inode.gid() ||
                              caller.is_in_group(update.gid());
    return caller.has_capability(CAP_CHOWN) ||
                   (caller.uid == inode.uid() && keeps_uid && is_valid_gid)
               ? Verdict::kPermitted
               : Verdict::kDenied;
  }
  if (can_act_as_owner(caller, inode)) return Verdict::kPermitted;
  const bool is_touch =
      update.has_access_time() && !update.access_time().has_value() &&
      update.has_modification_time() && !update.modification_time().has_value();
  return is_touch ? Verdict::kNeedsWriteAccess : Verdict::kDenied;
}

Verdict check_update(const Caller& caller, const proto::Attributes& inode,
                     const proto::SetExtendedAttribute& update) {
  const bool needs_owner =
      update.name().starts_with("user.")
          ? S_ISDIR(inode.mode()) && (inode.mode() & S_ISVTX) != 0
          : update.name().starts_with("system.");
  return !needs_owner || can_act_as_owner(caller, inode) ? Verdict::kPermitted
                                                         : Verdict::kDenied;
}

// Checks `update` against the current owner, and makes it expect that owner.
template <typename Update>
Task<Result<void>> repeat_check(Request request, Update& update) {
  COUNT_EVENT("fuse.owner_check_repeated");
  const InodeId inode_id{update.inode_id()};
  CO_ASSIGN_OR_RETURN(const proto::Attributes inode,
                      co_await request.get_client().get_attributes(inode_id));
  const Caller caller = co_await request.read_caller();
  proto::Owner& owner = *update.mutable_expected_owner();
  // The kernel knows such a caller's credentials better.
  if (!caller.is_complete && owner.uid() == inode.uid() &&
      owner.gid() == inode.gid()) {
    co_return {};
  }
  owner.set_uid(inode.uid());
  owner.set_gid(inode.gid());
  if constexpr (std::is_same_v<Update, proto::SetAttributes>) {
    if (update.has_mode() && !caller.may_set_group_id(inode.gid())) {
      update.set_mode(update.mode() & ~S_ISGID);
    }
  }
  const Verdict verdict = check_update(caller, inode, update);
  if (verdict == Verdict::kPermitted) co_return {};
  if (verdict == Verdict::kNeedsWriteAccess) {
    co_return co_await check_access(request, inode, W_OK);
  }
  co_return make_error(ErrorCode::kNotPermitted,
                       "uid={} may not change inode_id={}", caller.uid,
                       inode_id);
}

auto send_update(Client& client, const proto::SetAttributes& update) {
  return client.set_attributes(update, /*handle=*/nullptr);
}

auto send_update(Client& client, const proto::SetExtendedAttribute& update) {
  return client.set_extended_attribute(update);
}

// The first attempt expects the owner that the kernel has checked, so that the
// usual case needs neither a query nor /proc.
template <typename Value, typename Update>
Task<Result<Value>> apply_update(Request request, fuse_ino_t node,
                                 Update update) {
  KernelInodes& inodes = request.get_file_system().kernel_inodes;
  const KernelInodes::Permissions permissions = inodes.get_permissions(node);
  update.mutable_expected_owner()->set_uid(permissions.uid);
  update.mutable_expected_owner()->set_gid(permissions.gid);
  for (bool is_stale = inodes.have_permissions_changed(node);;
       is_stale = true) {
    if (is_stale) CO_RETURN_IF_ERROR(co_await repeat_check(request, update));
    Result<Value> result = co_await send_update(request.get_client(), update);
    if (!result.has_error(ErrorCode::kFailedPrecondition)) {
      co_return std::move(result);
    }
  }
}

}  // namespace

Task<Result<proto::Attributes>> apply_owner_update(
    Request request, fuse_ino_t node, proto::SetAttributes update) {
  return apply_update<proto::Attributes>(request, node, std::move(update));
}

Task<Result<void>> apply_owner_update(Request request, fuse_ino_t node,
                                      proto::SetExtendedAttribute update) {
  return apply_update<void>(request, node, std::move(update));
}

Task<Result<void>> check_access(Request request,
                                const proto::Attributes& attributes,
                                uint32_t access) {
  const Result<std::string> acl = co_await read_extended_attribute(
      request.get_client(), static_cast<InodeId>(attributes.inode_id()),
      kAccessAclName);
  if (acl.has_error() && !acl.has_error(ErrorCode::kNoAttribute)) {
    co_return acl.get_error();
  }
  const Caller caller = co_await request.read_caller();
  if (!has_access(caller, attributes, acl.has_error() ? "" : acl.get_value(),
                  access)) {
    co_return make_error(ErrorCode::kAccessDenied,
                         "uid={} lacks access={} to inode_id={}", caller.uid,
                         access, attributes.inode_id());
  }
  co_return {};
}

}  // namespace arenafs::fuse
