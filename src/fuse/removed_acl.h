// The kernel checks a permission in two steps: it reads the mode, and then
// requests the ACL. If the ACL was removed between them, the old mode would
// decide alone, although its group bits were only that ACL's mask. Such a check
// gets an ACL that equals the current mode. See journal/bug-removed-acl.md.
#pragma once

#include <optional>
#include <string>

#include "fuse/request.h"

namespace arenafs::fuse {

struct AccessAcl {
  Result<std::string> value;
  // It replaces an absent ACL for this request only, so the kernel must not
  // cache it.
  bool is_substitute = false;
};

// Returns the reply to a GETXATTR of kAccessAclName.
Task<AccessAcl> read_access_acl(Request request, fuse_ino_t node);

}  // namespace arenafs::fuse
