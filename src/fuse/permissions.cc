#include "fuse/permissions.h"

#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <algorithm>
#include <cstring>

namespace arenafs::fuse {
namespace {

constexpr int kOwnerShift = 6;
constexpr int kGroupShift = 3;

bool includes_access(uint32_t permissions, uint32_t access) {
  return (permissions & access) == access;
}

}  // namespace

bool Caller::is_in_group(uint32_t gid) const {
  return std::find(gids.begin(), gids.end(), gid) != gids.end();
}

bool has_access(const Caller& caller, const proto::Attributes& attributes,
                std::string_view acl, uint32_t access) {
  const uint32_t mode = attributes.mode();
  if (caller.is_privileged()) return true;
  if (caller.uid == attributes.uid()) {
    return includes_access(mode >> kOwnerShift, access);
  }
  // With an ACL, these bits are its mask.
  const uint32_t group_bits = mode >> kGroupShift;
  if (acl.empty() && caller.is_in_group(attributes.gid())) {
    return includes_access(group_bits, access);
  }

  // Entries for users precede those for groups.
  bool has_matching_group = false;
  posix_acl_xattr_entry entry{};
  for (size_t offset = sizeof(posix_acl_xattr_header);
       offset + sizeof(entry) <= acl.size(); offset += sizeof(entry)) {
    std::memcpy(&entry, acl.data() + offset, sizeof(entry));
    const bool is_granted = includes_access(entry.e_perm & group_bits, access);
    if (entry.e_tag == ACL_USER && entry.e_id == caller.uid) return is_granted;
    if ((entry.e_tag == ACL_GROUP && caller.is_in_group(entry.e_id)) ||
        (entry.e_tag == ACL_GROUP_OBJ &&
         caller.is_in_group(attributes.gid()))) {
      if (is_granted) return true;
      has_matching_group = true;
    }
  }
  return !has_matching_group && includes_access(mode, access);
}

}  // namespace arenafs::fuse
