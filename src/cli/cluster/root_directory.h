#pragma once

#include "base/result.h"
#include "cli/cluster/layout.h"
#include "config/config.h"

namespace arenafs {

// Makes the creator of the cluster the owner of the volume's root directory,
// which the kernel lets only root do through a mount, and removes
// `layout.get_pending_owner_path()`. Requires that the servers run, and that no
// mount does.
Result<void> take_root_directory(const ClusterLayout& layout,
                                 const Config& config);

}  // namespace arenafs
