#pragma once

#include <linux/posix_acl_xattr.h>

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace arenafs::metadata {

inline constexpr const char* kAccessAclName = "system.posix_acl_access";
inline constexpr const char* kDefaultAclName = "system.posix_acl_default";

// A valid POSIX ACL. Its permission bits are those of the owner entry, the mask
// entry (without one, the owning group's) and the entry for others.
class Acl {
 public:
  // Parses the kernel's extended attribute format. kInvalidArgument unless the
  // entries are complete and in the order that the kernel requires.
  static Result<Acl> parse_value(std::string_view value);
  // Whether `value` has no entries, which is a request to remove the ACL.
  static bool is_empty_value(std::string_view value);

  std::string serialize_value() const;

  // Whether the permission bits express the whole ACL.
  bool is_equivalent_to_mode() const { return entries_.size() == 3; }
  uint16_t get_permission_bits() const;
  // Ignores the bits of `mode` outside 0777.
  void set_permission_bits(uint16_t mode);

 private:
  Acl() = default;

  std::vector<posix_acl_xattr_entry> entries_;
};

}  // namespace arenafs::metadata
