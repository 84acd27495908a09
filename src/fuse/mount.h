#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "config/config.h"
#include "net/credentials.h"

namespace arenafs {

struct MountOptions {
  std::string mount_point;
  // Generic options of mount(8), such as "ro".
  std::vector<std::string> flags;
  // Replaces a mount whose daemon has crashed.
  bool restarts = false;
};

// Joins the cluster as `credentials.principal`, then mounts the file system and
// serves it until SIGTERM, SIGINT or an unmount. Commits pending writes, leaves
// the cluster and unmounts before it returns. Creates its own SystemRuntime. A
// successor continues the mount and the membership of its parent instead.
Result<void> run_mount(const Config& config, const Credentials& credentials,
                       const MountOptions& options);

}  // namespace arenafs
