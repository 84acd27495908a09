#pragma once

#include <string>

#include "base/identifiers.h"

namespace arenafs {

// Learns when the lease on a directory entry ends. Until then, no other member
// can change the entry while the client has its cache lease.
class EntryObserver {
 public:
  virtual ~EntryObserver() = default;

  // `is_recall` is false if a mutation of this client ends the lease.
  virtual void end_lease(InodeId parent_id, const std::string& name,
                         bool is_recall) = 0;
  virtual void end_all_leases() = 0;
};

}  // namespace arenafs
