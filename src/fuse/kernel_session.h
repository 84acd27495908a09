#pragma once

#include <fuse_lowlevel.h>

#include <memory>
#include <string>

#include "fuse/file_system.h"

namespace arenafs::fuse {

struct SessionDeleter {
  // Unmounts, and fails the requests that nobody has read.
  void operator()(fuse_session* session) const;
};
using KernelSession = std::unique_ptr<fuse_session, SessionDeleter>;

// Mounts `file_system` at the absolute path `mount_point`. Blocks. Requests
// wait in the kernel until a RequestReader reads them.
Result<KernelSession> mount_session(FileSystem& file_system,
                                    const std::string& mount_point,
                                    std::span<const std::string> flags);

}  // namespace arenafs::fuse
