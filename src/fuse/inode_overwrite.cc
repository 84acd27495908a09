#include "fuse/inode_overwrite.h"

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

// Records the changes in `attributes` outside `fields`. Another caller can
// depend on them before the kernel has applied the reply.
void observe_other_changes(KernelInodes& inodes, fuse_ino_t node,
                           proto::Attributes attributes, int fields) {
  const auto [mode, uid, gid] = inodes.get_permissions(node);
  if ((fields & FUSE_SET_ATTR_MODE) != 0) {
    attributes.set_mode(mode);
    attributes.set_acl_version(inodes.get_acl_version(node));
  }
  if ((fields & FUSE_SET_ATTR_UID) != 0) attributes.set_uid(uid);
  if ((fields & FUSE_SET_ATTR_GID) != 0) attributes.set_gid(gid);
  if ((fields & FUSE_SET_ATTR_SIZE) == 0 || attributes.mode() != mode ||
      attributes.uid() != uid || attributes.gid() != gid) {
    inodes.observe_attributes(node, attributes);
  }
}

}  // namespace

InodeOverwrite::~InodeOverwrite() {
  if (has_begun_) file_system_.kernel_inodes.end_overwrite(node_);
}

Task<Result<proto::Attributes>> InodeOverwrite::run_mutation(
    Task<Result<proto::Attributes>> mutation, int fields) {
  KernelInodes& inodes = file_system_.kernel_inodes;
  if ((fields & (FUSE_SET_ATTR_UID | FUSE_SET_ATTR_GID)) != 0)
    inodes.cancel_truncation(node_, thread_id_);
  uint64_t version = inodes.get_version(node_);
  CO_ASSIGN_OR_RETURN(proto::Attributes attributes, co_await mutation);
  PageScope lease;
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) {
    lease = co_await file_system_.pages.pin_lease_for_truncation(
        get_inode_id(node_));
  }
  if (lease) {
    // Another mount can have resized the file before the lease was granted.
    const Result<proto::Attributes> current =
        co_await file_system_.client.get_attributes(get_inode_id(node_));
    if (!current.has_error()) attributes.set_size(current.get_value().size());
  }
  co_await file_system_.pages.finish_resize(get_inode_id(node_));
  observe_other_changes(inodes, node_, attributes, fields);
  std::optional<uint64_t> neutral_size =
      co_await file_system_.pages.find_neutral_size(get_inode_id(node_));
  // Another request may have seen newer attributes.
  while (inodes.get_version(node_) != version) {
    COUNT_EVENT("fuse.overwrite_outdated");
    version = inodes.get_version(node_);
    Result<proto::Attributes> current =
        co_await file_system_.client.get_attributes(get_inode_id(node_));
    neutral_size =
        co_await file_system_.pages.find_neutral_size(get_inode_id(node_));
    // The mutation has taken effect, so it must not fail.
    if (current.has_error()) break;
    attributes = std::move(current.get_value());
  }
  if (neutral_size) attributes.set_size(*neutral_size);
  inodes.begin_overwrite(node_, attributes, thread_id_);
  has_begun_ = true;
  co_return std::move(attributes);
}

}  // namespace arenafs::fuse
