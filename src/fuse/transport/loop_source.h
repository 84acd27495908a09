#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "base/result.h"

namespace arenafs::fuse {

// Calls `mount` on a thread on which the relative path `source` is an empty
// loop device. A fuseblk mount needs a block device, and the mount table lists
// the path as it was given. The kernel releases the device with the mount, or
// at the return if there is none. After an error, `mount` has not been called.
Result<void> run_with_loop_source(const std::string& source,
                                  absl::FunctionRef<void()> mount);

}  // namespace arenafs::fuse
