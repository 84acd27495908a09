#pragma once

#include <fuse_lowlevel.h>

#include <memory>
#include <optional>
#include <string>

#include "fuse/file_system.h"
#include "fuse/own_mount.h"

namespace arenafs::fuse {

struct SessionDeleter {
  // Fails the requests that nobody has read. Unmounts after a stop signal,
  // unless the path now leads to another mount. A failure leaves a dead mount.
  void operator()(fuse_session* session) const;

  // Empty before the mount has succeeded.
  std::optional<MountLocation> location;
  // libfuse has not mounted it, and so does not know its path.
  bool is_adopted = false;
};
using KernelSession = std::unique_ptr<fuse_session, SessionDeleter>;

// Mounts `file_system` at the absolute path `mount_point`, in place of
// `dead_mount` if that is set. Blocks. Requests wait in the kernel until a
// RequestReader reads them.
Result<KernelSession> mount_session(
    FileSystem& file_system, const std::string& source,
    const std::string& mount_point, std::vector<std::string> flags,
    const std::optional<MountLocation>& dead_mount);

// Returns a session on `device`, the descriptor of another daemon's mount. It
// has no effect on that mount before attach_session().
Result<KernelSession> adopt_session(FileSystem& file_system, int device);
// Gives `file_system` access to the mount of `session`. Blocks. Calls
// `acquire_mount` once that access no longer depends on the path, and has no
// effect on the mount unless it succeeds.
Result<void> attach_session(FileSystem& file_system, KernelSession& session,
                            MountLocation location,
                            absl::FunctionRef<Result<void>()> acquire_mount);

// Closes this process's descriptors of its connection, without freeing their
// numbers.
void release_connection(int device);

}  // namespace arenafs::fuse
