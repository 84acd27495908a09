// Decides for a caller whose groups and capabilities /proc does not show,
// because its thread acts for another user, as in the NFS server or overlayfs.
//
// The only evidence is that the kernel has permitted the call, under one of the
// permissions that it can have held. See
// journal/bug-permissions-not-rechecked.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "fuse/permissions.h"

namespace arenafs::fuse {

using PermissionTest =
    absl::FunctionRef<bool(const Caller&, const proto::Attributes&)>;

// Whether `inode` permits the call to all credentials with the IDs of `caller`
// that one of `checked_states` permits. `has_acl` says that `is_permitted` uses
// the inode's current ACL.
bool is_permission_implied(const Caller& caller,
                           const PermissionStates& checked_states,
                           const proto::Attributes& inode, bool has_acl,
                           PermissionTest is_permitted);

}  // namespace arenafs::fuse
