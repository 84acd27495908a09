#pragma once

#include "base/identifiers.h"

namespace arenafs {

// A cache of leased attributes outside the client, such as the kernel's. The
// client acknowledges a recall only after this cache has completed it.
class ExternalCache {
 public:
  virtual ~ExternalCache() = default;

  // The attributes are no longer used when these return.
  virtual void recall_inode(InodeId inode_id) = 0;
  virtual void recall_all() = 0;
};

}  // namespace arenafs
