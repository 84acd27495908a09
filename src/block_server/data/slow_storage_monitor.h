#pragma once

#include <functional>

#include "block_server/data/disk.h"

namespace arenafs::block {

// Tests the storage of a server that has lost a LUN during a stall. An idle
// disk answers small reads at once however slow it is, so without this test the
// LUN would return and stall again.
class SlowStorageMonitor {
 public:
  // `disk` must outlive the monitor.
  SlowStorageMonitor(Scheduler& scheduler, Disk& disk,
                     std::function<bool()> is_owner)
      : scheduler_(scheduler), disk_(disk), is_owner_(std::move(is_owner)) {}

  Task<void> run_checks();
  // Whether the last test has failed. Always false for an owner.
  bool is_slow() const { return is_slow_ && !is_owner_(); }

 private:
  // Returns false if the reads are too slow. A failed read is no evidence.
  Task<bool> test_throughput();

  Scheduler& scheduler_;
  Disk& disk_;
  const std::function<bool()> is_owner_;
  bool is_slow_ = false;
};

}  // namespace arenafs::block
