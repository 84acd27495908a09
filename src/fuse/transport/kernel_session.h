#pragma once

#include <fuse_lowlevel.h>

#include <memory>
#include <optional>
#include <string>

#include "fuse/file_system.h"
#include "fuse/own_mount.h"

namespace arenafs::fuse {

struct SessionDeleter {
  // Unmounts, unless the path now leads to another mount, and fails the
  // requests that nobody has read.
  void operator()(fuse_session* session) const;

  // Empty before the mount has succeeded.
  std::optional<MountLocation> location;
  // Another daemon has mounted it, so libfuse does not know its path.
  bool is_adopted = false;
};
using KernelSession = std::unique_ptr<fuse_session, SessionDeleter>;

// Mounts `file_system` at the absolute path `mount_point`. Blocks. Requests
// wait in the kernel until a RequestReader reads them.
Result<KernelSession> mount_session(FileSystem& file_system,
                                    const std::string& source,
                                    const std::string& mount_point,
                                    std::vector<std::string> flags);

// Returns a session on `device`, the descriptor of another daemon's mount. It
// has no effect on that mount before attach_session().
Result<KernelSession> adopt_session(FileSystem& file_system, int device);
// Gives `file_system` access to the mount of `session`. Blocks.
void attach_session(FileSystem& file_system, KernelSession& session,
                    const std::string& mount_point);

}  // namespace arenafs::fuse
