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

// What the kernel checks a call against. The default value stands for any.
struct PermissionState {
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t acl_version = 0;

  bool operator==(const PermissionState&) const = default;
};
using PermissionStates = std::vector<PermissionState>;

// Replaces too many `states` with the one that stands for any.
void add_permission_state(PermissionStates& states,
                          const PermissionState& state);

struct Caller {
  struct IdRange {
    uint64_t first_id = 0;
    uint64_t id_count = 0;
  };

  // `capability` is a CAP_ constant.
  bool has_capability(int capability) const {
    return ((capabilities >> capability) & 1) != 0;
  }
  // Also counts a capability in a user namespace that maps the inode's IDs.
  bool has_capability(int capability, const proto::Attributes& inode) const;
  bool can_act_as_owner(const proto::Attributes& inode) const;
  bool is_in_group(uint32_t gid) const;
  // Whether `inode` can keep set-group-ID when this caller changes it, or can
  // pass it to a file that the caller creates.
  bool may_set_group_id(const proto::Attributes& inode) const {
    return is_in_group(inode.gid()) || has_capability(CAP_FSETID, inode);
  }

  uint32_t uid = 0;
  // The primary and the supplementary groups.
  std::vector<uint32_t> gids;
  // In the daemon's user namespace.
  uint64_t capabilities = 0;
  // /proc showed the credentials.
  bool is_complete = false;
  // /proc shows none of them for the NFS server or overlayfs. See
  // borrowed_credentials.h.
  bool has_borrowed_credentials = false;
  // For a caller in another user namespace.
  uint64_t namespace_capabilities = 0;
  std::vector<IdRange> mapped_uids;
  std::vector<IdRange> mapped_gids;
};

// FUSE reports only `uid` and `gid`, so this reads the rest from /proc. If that
// fails, as for borrowed credentials, uid 0 stands for all capabilities.
Caller read_caller(pid_t thread_id, uint32_t uid, uint32_t gid);

// The thread's own credentials, also while it has borrowed others.
Caller read_thread_credentials(pid_t thread_id);

// As read_caller().has_capability(), but usually without /proc.
bool read_capability(pid_t thread_id, uint32_t uid, int capability);

// Returns whether `caller` has `access`, a combination of R_OK, W_OK and X_OK.
// `acl` is the inode's value of kAccessAclName, or empty.
bool has_access(const Caller& caller, const proto::Attributes& attributes,
                std::string_view acl, uint32_t access);

// Whether two modes of an inode with `acl_version` let the same callers change
// it and its entries.
bool has_same_writers(uint32_t mode, uint32_t other_mode, uint64_t acl_version);

}  // namespace arenafs::fuse
