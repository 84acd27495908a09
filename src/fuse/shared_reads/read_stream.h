#pragma once

#include "runtime/synchronization.h"

namespace arenafs::fuse {

// The sequential loads of one handle into a block store.
struct ReadStream {
  explicit ReadStream(Scheduler& scheduler) : changed(scheduler) {}

  // [start, position) was loaded, and [position, target) is being loaded.
  uint64_t start = 0;
  uint64_t position = 0;
  uint64_t target = 0;
  // The first block of the last window, whose reader requests the next one.
  uint64_t trigger_offset = UINT64_MAX;
  bool is_running = false;
  Condition changed;
};

}  // namespace arenafs::fuse
