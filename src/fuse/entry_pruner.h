#pragma once

#include <future>

#include "base/units.h"
#include "fuse/own_mount.h"

namespace arenafs::fuse {

// Makes the kernel drop the entries that nothing refers to. The FORGET of a
// directory is the only proof that no walk can start there any more.
class EntryPruner {
 public:
  void set_mount(MountLocation mount) { mount_ = std::move(mount); }
  // Counts a request that pruning might have saved. Prunes in the background
  // after enough of them.
  void count_avoidable_request(TimePoint now);

 private:
  MountLocation mount_;
  uint64_t request_count_ = 0;
  TimePoint next_start_time_ = TimePoint::min();
  std::future<void> completion_;
};

}  // namespace arenafs::fuse
