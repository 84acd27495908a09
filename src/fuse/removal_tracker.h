#pragma once

#include <fuse_lowlevel.h>

#include "base/lru_cache.h"
#include "base/units.h"
#include "fuse/file_names.h"

namespace arenafs::fuse {

// The state of link_counts.h.
struct RemovalTracker {
  struct Removal {
    pid_t thread_id = 0;
    // Another request has received the file's attributes meanwhile.
    bool was_observed = false;
    bool is_refreshing = false;
  };

  // The last file in a reply for each name, by the hash of its location.
  LruCache<size_t, fuse_ino_t> named_nodes{kMiB};
  // The files that have had several links.
  LruCache<fuse_ino_t, bool> linked_nodes{kMiB};
  // The removals that were taken for that of a file's last name, without a
  // query.
  LruCache<fuse_ino_t, Removal> unverified_removals{kMiB};
  // The removals that the kernel may not have counted yet.
  absl::flat_hash_map<fuse_ino_t, Removal*> removals;
  // Those that an overlay has removed from files with other links.
  FileNames overlay_names;
};

}  // namespace arenafs::fuse
