#include "fuse/inode_overwrite.h"

#include "base/counter.h"

namespace arenafs::fuse {

InodeOverwrite::~InodeOverwrite() {
  if (has_begun_) file_system_.kernel_inodes.end_overwrite(node_);
}

Task<Result<proto::Attributes>> InodeOverwrite::run_mutation(
    Task<Result<proto::Attributes>> mutation, bool changes_inode) {
  KernelInodes& inodes = file_system_.kernel_inodes;
  uint64_t version = inodes.get_version(node_);
  CO_ASSIGN_OR_RETURN(proto::Attributes attributes, co_await mutation);
  if (!changes_inode) inodes.observe_attributes(node_, attributes);
  // Another request may have seen newer attributes.
  while (inodes.get_version(node_) != version) {
    COUNT_EVENT("fuse.overwrite_outdated");
    version = inodes.get_version(node_);
    Result<proto::Attributes> current =
        co_await file_system_.client.get_attributes(get_inode_id(node_));
    // The mutation has taken effect, so it must not fail.
    if (current.has_error()) break;
    attributes = std::move(current.get_value());
  }
  inodes.begin_overwrite(node_, attributes, thread_id_);
  has_begun_ = true;
  co_return std::move(attributes);
}

}  // namespace arenafs::fuse
