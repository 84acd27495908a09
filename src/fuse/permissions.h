#pragma once

#include <linux/capability.h>
#include <sys/types.h>

#include <cstdint>
#include <string_view>
#include <vector>

#include "protocol/types.pb.h"

// The few permission checks that the kernel leaves to the file system.
namespace arenafs::fuse {

inline constexpr std::string_view kAccessAclName = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclName = "system.posix_acl_default";

struct Caller {
  // `capability` is a CAP_ constant.
  bool has_capability(int capability) const {
    return ((capabilities >> capability) & 1) != 0;
  }
  bool is_in_group(uint32_t gid) const;
  // Whether a file of group `gid` can keep set-group-ID when this caller
  // creates it or changes its permissions.
  bool may_set_group_id(uint32_t gid) const {
    return is_in_group(gid) || has_capability(CAP_FSETID);
  }

  uint32_t uid = 0;
  // The primary and the supplementary groups.
  std::vector<uint32_t> gids;
  uint64_t capabilities = 0;
  // /proc showed the credentials, in the daemon's user namespace.
  bool is_complete = false;
};

// FUSE reports only `uid` and `gid`, so this reads the rest from /proc. If that
// fails, as for another PID namespace, uid 0 stands for all capabilities.
Caller read_caller(pid_t thread_id, uint32_t uid, uint32_t gid);

// As read_caller().has_capability(), but usually without /proc.
bool read_capability(pid_t thread_id, uint32_t uid, int capability);

// Returns whether `caller` has `access`, a combination of R_OK and W_OK. `acl`
// is the inode's value of kAccessAclName, or empty.
bool has_access(const Caller& caller, const proto::Attributes& attributes,
                std::string_view acl, uint32_t access);

}  // namespace arenafs::fuse
