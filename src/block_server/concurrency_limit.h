#pragma once

#include <list>

#include "runtime/synchronization.h"

namespace arenafs::block {

// A semaphore for the calls of one disk that shrinks while they are slow. A
// deep device queue then adds no throughput, and delays the watermark writes
// for which elections and commits wait.
class ConcurrencyLimit {
 public:
  ConcurrencyLimit(Scheduler& scheduler, uint64_t max_count)
      : scheduler_(scheduler),
        max_count_(max_count),
        limit_(max_count),
        permits_(scheduler, max_count) {}

  Task<Semaphore::Permit> acquire();
  // Call when a disk call that began at `start_time` has completed.
  void record_call(TimePoint start_time);

 private:
  void raise_limit();

  Scheduler& scheduler_;
  const uint64_t max_count_;
  uint64_t limit_;
  TimePoint change_time_{};
  // The latest start of a call that has completed within kMaxCallLatency.
  TimePoint fast_call_start_time_{};
  Semaphore permits_;
  std::list<Semaphore::Permit> withheld_permits_;
};

}  // namespace arenafs::block
