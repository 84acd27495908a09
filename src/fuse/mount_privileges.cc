#include "fuse/mount_privileges.h"

#include <absl/strings/str_join.h>
#include <linux/capability.h>
#include <sys/stat.h>
#include <unistd.h>

#include <string>
#include <vector>

#include "fuse/permissions.h"

namespace arenafs {
namespace {

// PID_NS_INIT_INO and USER_NS_INIT_INO, which older headers lack.
constexpr ino_t kInitialPidNamespace = 0xEFFFFFFC;
constexpr ino_t kInitialUserNamespace = 0xEFFFFFFD;

// Also false if /proc belongs to a PID namespace that lacks this process.
bool is_namespace(const char* path, ino_t inode_number) {
  struct stat status {};
  return stat(path, &status) == 0 && status.st_ino == inode_number;
}

}  // namespace

Result<void> check_mount_privileges() {
  std::vector<std::string> missing;
  if (!is_namespace("/proc/self/ns/pid", kInitialPidNamespace))
    missing.emplace_back("the initial PID namespace with its /proc");
  if (!is_namespace("/proc/self/ns/user", kInitialUserNamespace))
    missing.emplace_back("the initial user namespace");
  const auto require_capability = [&](int capability, const char* name) {
    if (!fuse::read_capability(gettid(), geteuid(), capability))
      missing.emplace_back(name);
  };
  require_capability(CAP_SYS_ADMIN, "CAP_SYS_ADMIN");
  require_capability(CAP_SYS_PTRACE, "CAP_SYS_PTRACE");
  require_capability(CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH");
  if (missing.empty()) return {};
  return make_error(ErrorCode::kNotPermitted,
                    "cannot mount without {}: run this command as root on the "
                    "host, or in a container with --privileged --pid=host",
                    absl::StrJoin(missing, ", "));
}

}  // namespace arenafs
