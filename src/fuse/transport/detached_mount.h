#pragma once

#include <linux/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <map>
#include <string>

#include "system/descriptor.h"

namespace arenafs::fuse {

// Returns the root of a new file system of `type` that has no mount point, and
// ends with its last descriptor. On failure it is negative, and errno is set.
// An option without a value is a flag. `attributes` has MOUNT_ATTR_ flags.
inline Descriptor create_detached_mount(
    const char* type, const std::map<std::string, std::string>& options = {},
    unsigned attributes = 0) {
  const Descriptor context(syscall(SYS_fsopen, type, FSOPEN_CLOEXEC));
  bool is_valid = context.get() >= 0;
  for (const auto& [key, value] : options) {
    is_valid =
        is_valid &&
        syscall(SYS_fsconfig, context.get(),
                value.empty() ? FSCONFIG_SET_FLAG : FSCONFIG_SET_STRING,
                key.c_str(), value.empty() ? nullptr : value.c_str(), 0) == 0;
  }
  is_valid = is_valid && syscall(SYS_fsconfig, context.get(),
                                 FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) == 0;
  return Descriptor(is_valid ? syscall(SYS_fsmount, context.get(),
                                       FSMOUNT_CLOEXEC, attributes)
                             : -1);
}

}  // namespace arenafs::fuse
