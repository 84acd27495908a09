#include "preload/path_opener.h"

#include <fcntl.h>

#include "preload/descriptor_check.h"
#include "preload/interposition.h"
#include "preload/parent_directory.h"

namespace arenafs::preload {
namespace {

using shared_cache::WalkGoal;

// With any other flag, the kernel can fail a call before its path walk.
constexpr int kKnownFlags = O_ACCMODE | O_APPEND | O_CLOEXEC | O_CREAT |
                            O_DIRECT | O_DIRECTORY | O_EXCL | O_NOATIME |
                            O_NOCTTY | O_NOFOLLOW | O_NONBLOCK | O_PATH |
                            O_SYNC | O_TRUNC;

}  // namespace

std::optional<int> open_path(int directory, const char* path, int flags,
                             mode_t mode) {
  const bool is_create = (flags & O_CREAT) != 0;
  if ((flags & ~kKnownFlags) != 0 ||
      (is_create && (flags & (O_DIRECTORY | O_PATH)) != 0)) {
    return std::nullopt;
  }
  ParentDirectory parent;
  return parent.run_call(
      directory, path, is_create ? WalkGoal::kParent : WalkGoal::kEntry,
      [&](int descriptor, const char* name) {
        const int result =
            GET_NEXT_FUNCTION(openat, openat)(descriptor, name, flags, mode);
        if (result >= 0) expect_mount_descriptor(result);
        if (result >= 0 && (flags & O_DIRECTORY) != 0)
          parent.remember_directory(result);
        return result;
      });
}

}  // namespace arenafs::preload
