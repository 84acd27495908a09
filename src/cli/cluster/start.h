#pragma once

#include "cli/cluster/layout.h"

namespace arenafs {

// Starts each server of `config` and each of `mount_count` mounts that is not
// running, and waits until all of them work. Creates missing member keys.
//
// A paused process is reported and not awaited. A process that was started by
// hand is recognized by its port or its mount, and is left alone. On failure,
// the other processes keep running.
Result<void> start_cluster(const ClusterLayout& layout, const Config& config,
                           uint32_t mount_count);

}  // namespace arenafs
