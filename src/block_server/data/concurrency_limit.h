#pragma once

#include <algorithm>
#include <memory>

#include "block_server/data/fair_queue.h"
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
        probe_limit_(max_count) {}

  struct Releaser {
    void operator()(ConcurrencyLimit* limit) const {
      --limit->permit_count_;
      limit->grant_permits();
    }
  };
  using Permit = std::unique_ptr<ConcurrencyLimit, Releaser>;

  // Waiting requests obtain their permits in the order of FairQueue.
  Task<Permit> acquire(DiskRequest request);
  // Call when a disk call that began at `start_time` has completed.
  void record_call(TimePoint start_time);
  // Call periodically with the latency of a small read that needed no permit.
  // Unlike a slow read of data, a slow probe shows a queue in the device.
  // `is_idle` means that no call ran meanwhile, so it shows the base latency.
  void record_probe(Duration latency, bool is_idle);

 private:
  uint64_t get_limit() const { return std::min(limit_, probe_limit_); }
  void raise_limit();
  void grant_permits();

  Scheduler& scheduler_;
  const uint64_t max_count_;
  // The limits that record_call() and record_probe() set. The lower applies.
  uint64_t limit_;
  uint64_t probe_limit_;
  // The latency without a queue, and that of the last idle probe.
  Duration base_latency_{};
  Duration idle_latency_{};
  TimePoint change_time_{};
  // The latest start of a call that has completed within kMaxCallLatency.
  TimePoint fast_call_start_time_{};
  uint64_t permit_count_ = 0;
  // Shared, because a stopping process destroys its tasks in any order.
  FairQueue<std::shared_ptr<Condition>> waiters_;
};

}  // namespace arenafs::block
