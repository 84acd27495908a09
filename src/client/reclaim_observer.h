#pragma once

#include <memory>

#include "base/identifiers.h"

namespace arenafs {

// Delays the reclaim of unlinked inodes that are in use without a handle.
class ReclaimObserver {
 public:
  virtual ~ReclaimObserver() = default;

  // Called when the leader asks about an unlinked inode that has no handle.
  // Returns whether it keeps `reference`. Until that is destroyed, which must
  // precede the client's destruction, the inode exists and can be opened.
  virtual bool retain_inode(InodeId inode_id,
                            std::shared_ptr<const void> reference) = 0;
};

}  // namespace arenafs
