#pragma once

#include "base/identifiers.h"
#include "runtime/task.h"

namespace arenafs {

// A cache of leased attributes outside the client, such as the kernel's. The
// client acknowledges a recall only after this cache has completed it.
class ExternalCache {
 public:
  virtual ~ExternalCache() = default;

  // These start to drop attributes.
  virtual void recall_inode(InodeId inode_id) = 0;
  virtual void recall_all() = 0;
  // Completes when the attributes of the earlier recalls are no longer used, or
  // when their leases have expired.
  virtual Task<void> wait_for_recalls() = 0;
};

}  // namespace arenafs
