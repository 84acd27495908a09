#include "fuse/permissions.h"

#include <fmt/core.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <sstream>
#include <utility>

#include "protocol/file_mode.h"

namespace arenafs::fuse {
namespace {

constexpr int kOwnerShift = 6;
constexpr int kGroupShift = 3;

bool includes_access(uint32_t permissions, uint32_t access) {
  return (permissions & access) == access;
}

// Returns the IDs of the daemon's user namespace that an ID map contains.
std::vector<Caller::IdRange> read_id_map(const std::string& path) {
  std::ifstream stream(path);
  std::vector<Caller::IdRange> ranges;
  Caller::IdRange range;
  for (uint64_t inner_id = 0;
       stream >> inner_id >> range.first_id >> range.id_count;) {
    ranges.push_back(range);
  }
  return ranges;
}

bool contains_id(const std::vector<Caller::IdRange>& ranges, uint32_t id) {
  return std::ranges::any_of(ranges, [id](const Caller::IdRange& range) {
    return id >= range.first_id && id - range.first_id < range.id_count;
  });
}

using StatusFields = std::map<std::string, std::istringstream>;

StatusFields read_status_fields(pid_t thread_id) {
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  StatusFields fields;
  for (std::string name, value;
       status >> name && std::getline(status, value);) {
    fields[name].str(value);
  }
  return fields;
}

// The last ID of the fields "Uid:" and "Gid:" is that for file systems.
std::optional<uint32_t> parse_last_id(std::istringstream& field) {
  std::optional<uint32_t> last_id;
  for (uint32_t id = 0; field >> id;) last_id = id;
  return last_id;
}

}  // namespace

void add_permission_state(PermissionStates& states,
                          const PermissionState& state) {
  constexpr size_t kMaxStateCount = 16;
  if (std::ranges::count(states, state) > 0) return;
  states.push_back(state);
  if (states.size() > kMaxStateCount) states = {PermissionState()};
}

Caller read_caller(pid_t thread_id, uint32_t uid, uint32_t gid) {
  const std::string directory = fmt::format("/proc/{}", thread_id);
  StatusFields fields = read_status_fields(thread_id);
  Caller caller{uid, {gid}, uid == 0 ? ~uint64_t{0} : 0};
  // It differs for a thread that acts with borrowed credentials, such as that
  // of an NFS server.
  caller.has_borrowed_credentials = parse_last_id(fields["Uid:"]) != uid;
  if (caller.has_borrowed_credentials) return caller;

  for (uint32_t id = 0; fields["Groups:"] >> id;) caller.gids.push_back(id);
  fields["CapEff:"] >> std::hex >> caller.capabilities;
  std::error_code error;
  const bool is_in_own_namespace = std::filesystem::equivalent(
      directory + "/ns/user", "/proc/self/ns/user", error);
  caller.is_complete = !error;
  if (!is_in_own_namespace) {
    caller.namespace_capabilities = std::exchange(caller.capabilities, 0);
    caller.mapped_uids = read_id_map(directory + "/uid_map");
    caller.mapped_gids = read_id_map(directory + "/gid_map");
  }
  return caller;
}

Caller read_thread_credentials(pid_t thread_id) {
  StatusFields fields = read_status_fields(thread_id);
  const std::optional<uint32_t> uid = parse_last_id(fields["Uid:"]);
  const std::optional<uint32_t> gid = parse_last_id(fields["Gid:"]);
  return uid && gid ? read_caller(thread_id, *uid, *gid) : Caller();
}

bool read_capability(pid_t thread_id, uint32_t uid, int capability) {
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, thread_id};
  std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> sets{};
  if (syscall(SYS_capget, &header, sets.data()) != 0) {
    return uid == 0;
  }
  return (sets[CAP_TO_INDEX(capability)].effective & CAP_TO_MASK(capability)) !=
             0 &&
         (uid == 0 ||
          read_caller(thread_id, uid, /*gid=*/0).has_capability(capability));
}

bool Caller::has_capability(int capability,
                            const proto::Attributes& inode) const {
  return has_capability(capability) ||
         (((namespace_capabilities >> capability) & 1) != 0 &&
          contains_id(mapped_uids, inode.uid()) &&
          contains_id(mapped_gids, inode.gid()));
}

bool Caller::can_act_as_owner(const proto::Attributes& inode) const {
  return uid == inode.uid() || has_capability(CAP_FOWNER) ||
         (((namespace_capabilities >> CAP_FOWNER) & 1) != 0 &&
          contains_id(mapped_uids, inode.uid()));
}

bool Caller::is_in_group(uint32_t gid) const {
  return std::find(gids.begin(), gids.end(), gid) != gids.end();
}

bool has_access(const Caller& caller, const proto::Attributes& attributes,
                std::string_view acl, uint32_t access) {
  const uint32_t mode = attributes.mode();
  const bool is_read = S_ISDIR(mode) ? (access & W_OK) == 0 : access == R_OK;
  if (caller.has_capability(CAP_DAC_OVERRIDE, attributes) ||
      (is_read && caller.has_capability(CAP_DAC_READ_SEARCH, attributes))) {
    return true;
  }
  if (caller.uid == attributes.uid()) {
    return includes_access(mode >> kOwnerShift, access);
  }
  // The kernel ignores an ACL whose mask is empty.
  if ((mode & S_IRWXG) == 0) acl = {};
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

bool has_same_writers(uint32_t mode, uint32_t other_mode,
                      uint64_t acl_version) {
  uint32_t differing_bits = (mode ^ other_mode) & kWriteAccessBits;
  // Search permission matters only beside write permission. With an ACL, the
  // kernel also tests whether the group has any bit.
  if (acl_version == 0) {
    differing_bits &= ~((~mode & (S_IWUSR | S_IWGRP | S_IWOTH)) >> 1);
  }
  return differing_bits == 0;
}

}  // namespace arenafs::fuse
