#pragma once

#include <mutex>
#include <utility>

#include "base/lru_cache.h"
#include "base/units.h"
#include "fuse/node_table.h"
#include "fuse/own_mount.h"

namespace arenafs::fuse {

// Finds the descriptors of other processes. It remembers each one that it has
// inspected, so a search for each of N files inspects O(N) in total.
// Thread-safe.
class DescriptorIndex {
 public:
  // Returns the number of a descriptor that `thread_id` has of `inode_id`, or
  // -1. Sends no request.
  int find_descriptor(const MountLocation& mount, InodeId inode_id,
                      pid_t thread_id);

 private:
  // Returns zero unless `descriptor` belongs to `mount`.
  InodeId inspect_descriptor(const MountLocation& mount, pid_t thread_id,
                             int descriptor);

  std::mutex mutex_;
  // Both are only hints, by thread.
  LruCache<std::pair<pid_t, InodeId>, int> descriptors_{2 * kMiB};
  LruCache<std::pair<pid_t, int>, bool> inspected_descriptors_{2 * kMiB};
};

}  // namespace arenafs::fuse
