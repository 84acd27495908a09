#include "fuse/borrowed_credentials.h"

#include <algorithm>

namespace arenafs::fuse {

bool is_permission_implied(const Caller& caller,
                           const PermissionStates& checked_states,
                           const proto::Attributes& inode, bool has_acl,
                           PermissionTest is_permitted) {
  return std::ranges::all_of(checked_states, [&](const PermissionState& state) {
    proto::Attributes checked;
    checked.set_mode(state.mode);
    checked.set_uid(state.uid);
    checked.set_gid(state.gid);
    const bool is_unknown =
        state == PermissionState() ||
        state.acl_version != inode.acl_version() ||
        (has_acl &&
         !has_same_writers(state.mode, inode.mode(), state.acl_version));
    // Any user can have capabilities in a user namespace that maps only the old
    // IDs. One that maps uid 0 takes privileges to create.
    const bool can_lose_capabilities =
        caller.uid != 0 &&
        (state.uid != inode.uid() || state.gid != inode.gid());
    const uint32_t gid = caller.gids.front();
    for (const uint32_t first_gid : {gid, state.gid}) {
      for (const uint32_t second_gid : {gid, inode.gid()}) {
        const Caller candidate{caller.uid, {gid, first_gid, second_gid}};
        const bool can_have_passed =
            is_unknown || is_permitted(candidate, checked) ||
            (can_lose_capabilities && candidate.is_in_group(state.gid));
        if (can_have_passed && !is_permitted(candidate, inode)) return false;
      }
    }
    return true;
  });
}

}  // namespace arenafs::fuse
