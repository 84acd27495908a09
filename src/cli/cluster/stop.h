#pragma once

#include "cli/cluster/layout.h"

namespace arenafs {

// Stops the members and then the servers that have a pid file, paused or not,
// detaches every mount and removes the pid files. A process that ignores
// SIGTERM gets SIGKILL. Needs no valid configuration.
Result<void> stop_cluster(const ClusterLayout& layout);

}  // namespace arenafs
