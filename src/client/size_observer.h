#pragma once

#include <vector>

#include "base/identifiers.h"
#include "runtime/task.h"

namespace arenafs {

// The user of the leases of Client::lease_size(). The client acknowledges no
// recall until the tasks of recall_size() have completed, so they must not wait
// for the store.
class SizeObserver {
 public:
  virtual ~SizeObserver() = default;

  // The cache lease is renewed while this returns true.
  virtual bool has_size_leases() const = 0;
  // The inodes that have a lease, or are requesting one.
  virtual std::vector<InodeId> list_inodes() const = 0;
  // Ends the lease when it is called, and returns the cleanup.
  virtual Task<void> recall_size(InodeId inode_id) = 0;
};

}  // namespace arenafs
