#pragma once

#include "base/result.h"
#include "config/config.h"

namespace arenafs {

// Makes the caller the owner of the volume's root directory, which the kernel
// lets only root do through a mount. Requires that the servers run, and that no
// mount does.
Result<void> take_root_directory(const Config& config);

}  // namespace arenafs
