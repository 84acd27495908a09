#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/result.h"

namespace arenafs {

struct MountEntry {
  bool is_arenafs() const {
    return type == "fuse.arenafs" || type == "fuseblk.arenafs";
  }

  // The mounted directory of the file system, which a bind mount selects.
  std::string root;
  std::string mount_point;
  std::string type;
  std::string source;
  dev_t device = 0;
};

// Returns the mounts of a process, in the kernel's order. Accesses none.
Result<std::vector<MountEntry>> read_mount_entries(
    const std::string& process_id = "self");

}  // namespace arenafs
