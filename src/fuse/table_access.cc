#include "fuse/table_access.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>

#include "fuse/descriptor_transfer.h"
#include "fuse/timeout_tracker.h"

namespace arenafs::fuse {
namespace {

// Whether the thread has a mount of `device`, and none with a submount. A
// request does not show its mount, and a table holds the names that a submount
// hides.
bool has_only_uncovered_mounts(pid_t thread_id, dev_t device) {
  const std::string device_text =
      fmt::format("{}:{}", major(device), minor(device));
  absl::flat_hash_set<std::string> mount_ids;
  // mountinfo omits a mount whose root is above the thread's.
  struct statx root {};
  if (statx(AT_FDCWD, fmt::format("/proc/{}/root", thread_id).c_str(),
            AT_STATX_DONT_SYNC, STATX_MNT_ID, &root) != 0)
    return false;
  if (makedev(root.stx_dev_major, root.stx_dev_minor) == device)
    mount_ids.insert(std::to_string(root.stx_mnt_id));
  const std::string text = read_thread_file(thread_id, "mountinfo");
  std::vector<std::string> parent_ids;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    const std::vector<std::string> fields =
        absl::StrSplit(line, absl::MaxSplits(' ', 3));
    if (fields.size() < 4) continue;
    if (fields[2] == device_text) mount_ids.insert(fields[0]);
    parent_ids.push_back(fields[1]);
  }
  return !parent_ids.empty() && !mount_ids.empty() &&
         std::ranges::none_of(parent_ids, [&](const std::string& id) {
           return mount_ids.contains(id);
         });
}

}  // namespace

// A table knows nothing of a security module's rules, and its IDs and times are
// those of the daemon's namespaces.
bool can_use_table(pid_t thread_id, dev_t device) {
  const std::string label = read_thread_file(thread_id, "attr/current");
  return (is_unconfined_label(label) ||
          label == read_thread_file(getpid(), "attr/current")) &&
         has_own_namespace(thread_id, "user") &&
         has_own_namespace(thread_id, "time") &&
         has_only_uncovered_mounts(thread_id, device);
}

// AppArmor gives the name of a profile, and SELinux user:role:type:level.
bool is_unconfined_label(std::string_view label) {
  const std::string text(
      label.substr(0, label.find_first_of(std::string_view("\0\n", 2))));
  const std::vector<std::string> fields = absl::StrSplit(text, ':');
  return text == "unconfined" ||
         (fields.size() >= 3 &&
          (fields[2] == "unconfined_t" || fields[2] == "unconfined_service_t"));
}

}  // namespace arenafs::fuse
