#pragma once

#include <string>

#include "base/identifiers.h"
#include "base/lru_cache.h"
#include "fuse/own_mount.h"
#include "runtime/synchronization.h"
#include "system/system_runtime.h"

namespace arenafs::fuse {

// Finds the write leases of F_SETLEASE, which sends no request. Any open by the
// daemon, except with O_PATH, would break one and send SIGIO to its holder.
class FileLeases {
 public:
  explicit FileLeases(SystemRuntime& runtime) : runtime_(runtime) {}

  void set_mount(MountLocation mount) { mount_ = std::move(mount); }

  // Returns false if the daemon sees no descriptor of the inode in `thread_id`.
  Task<bool> has_write_lease(InodeId inode_id, pid_t thread_id);

 private:
  SystemRuntime& runtime_;
  MountLocation mount_;
  Semaphore thread_permits_{runtime_, 4};
  // Saves the scan of /proc/TID/fd. A file with a write lease has only one open
  // description, so the descriptor of any process serves.
  LruCache<InodeId, std::string> descriptor_paths_{kMiB};
};

}  // namespace arenafs::fuse
