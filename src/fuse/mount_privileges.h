#pragma once

#include "base/result.h"

namespace arenafs {

// Fails unless this process can inspect every caller of a mount and reach the
// kernel's inodes.
Result<void> check_mount_privileges();

}  // namespace arenafs
