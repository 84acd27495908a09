#pragma once

#include <cstdint>
#include <string_view>
#include <vector>

#include "protocol/types.pb.h"

// The few permission checks that the kernel leaves to the file system.
namespace arenafs::fuse {

inline constexpr std::string_view kAccessAclName = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclName = "system.posix_acl_default";

// FUSE does not report capabilities, so uid 0 stands for all of them.
struct Caller {
  bool is_privileged() const { return uid == 0; }
  bool is_in_group(uint32_t gid) const;

  uint32_t uid = 0;
  // The primary and the supplementary groups.
  std::vector<uint32_t> gids;
};

// Returns whether `caller` has `access`, a combination of R_OK and W_OK. `acl`
// is the inode's value of kAccessAclName, or empty.
bool has_access(const Caller& caller, const proto::Attributes& attributes,
                std::string_view acl, uint32_t access);

}  // namespace arenafs::fuse
