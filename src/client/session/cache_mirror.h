#pragma once

#include <string>

#include "base/identifiers.h"
#include "base/units.h"

namespace arenafs {

// Copies of Session::find_leased_result() whose readers never enter the client,
// and so check the lease themselves.
class CacheMirror {
 public:
  virtual ~CacheMirror() = default;

  // The copies are no longer used when these return. `name` is that of a
  // proto::CacheKey.
  virtual void drop_key(InodeId inode_id, const std::string& name) = 0;
  virtual void drop_all_keys() = 0;
  // The remaining copies are current until `expiry`, which can also fall.
  virtual void set_lease_expiry(TimePoint expiry) = 0;
  // Precedes each renewal. Returns whether the readers need the cache lease.
  virtual bool poll_activity() = 0;
};

}  // namespace arenafs
