#include "fuse/sticky_check.h"

#include "fuse/conversion.h"

namespace arenafs::fuse {

Task<Result<bool>> StickyCheck::is_caller_exempt() {
  const Caller caller = co_await request_.read_caller();
  if (caller.has_capability(CAP_FOWNER)) co_return true;
  Client& client = request_.get_client();
  bool is_protected = false;
  for (const auto& [parent_node, name] : names_) {
    const InodeId parent_id = get_inode_id(parent_node);
    CO_ASSIGN_OR_RETURN(const proto::Attributes parent,
                        co_await client.get_attributes(parent_id));
    if ((parent.mode() & S_ISVTX) == 0 || parent.uid() == caller.uid) continue;
    Result<proto::Attributes> found = co_await client.look_up(parent_id, name);
    if (found.has_error(ErrorCode::kNotFound)) continue;
    CO_ASSIGN_OR_RETURN(const proto::Attributes inode, std::move(found));
    if (inode.uid() == caller.uid) continue;
    // An overlay replaces its whiteout with the user's ID and its mounter's
    // capabilities, which only the kernel's check has seen.
    if (!is_whiteout(inode) && !caller.has_capability(CAP_FOWNER, inode))
      co_return false;
    is_protected = true;
  }
  if (is_protected || caller.namespace_capabilities == 0)
    co_return is_protected;
  co_return make_error(ErrorCode::kStaleInode,
                       "the sticky bit or an owner has changed");
}

}  // namespace arenafs::fuse
