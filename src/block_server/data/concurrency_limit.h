#pragma once

#include <algorithm>
#include <list>
#include <memory>
#include <optional>

#include "block_server/data/backlog_limit.h"
#include "block_server/data/fair_queue.h"
#include "runtime/synchronization.h"

namespace arenafs::block {

// A semaphore for the calls of one disk that shrinks while they are slow. A
// deep device queue then adds no throughput, and delays short reads and the
// watermark writes for which elections and commits wait.
class ConcurrencyLimit {
  struct Call {
    TrafficClass traffic_class;
    uint64_t size;
    TimePoint start_time;
    // Zero unless the call counts against `backlog_limit_`. Otherwise the bytes
    // of such calls at its start, its own included.
    uint64_t backlog_size = 0;
  };
  using CallPosition = std::list<Call>::iterator;

 public:
  ConcurrencyLimit(Scheduler& scheduler, uint64_t max_count)
      : scheduler_(scheduler),
        max_count_(max_count),
        limit_(max_count),
        probe_limit_(max_count) {}

  struct Releaser {
    void operator()(ConcurrencyLimit* limit) const { limit->end_call(call); }

    CallPosition call;
  };
  using Permit = std::unique_ptr<ConcurrencyLimit, Releaser>;

  // Waiting requests obtain their permits in the order of FairQueue.
  Task<Permit> acquire(DiskRequest request);
  // Whether acquire() would return at once.
  bool can_start(TrafficClass traffic_class) const;
  // For a disk whose writes go to the page cache: sets the bytes that running
  // writes may add to it.
  void set_cache_room(uint64_t size);
  QueueTarget get_queue_target() const;
  // Call when a disk call that began at `start_time` has completed.
  void record_call(TimePoint start_time);
  // Call periodically with the latency of a small read that needed no permit.
  // Unlike a slow read of data, a slow probe shows a queue in the device.
  // `is_idle` means that no call ran meanwhile, so it shows the base latency.
  void record_probe(Duration latency, bool is_idle);

 private:
  struct Waiter {
    Waiter(Scheduler& scheduler, const DiskRequest& request)
        : granted(scheduler),
          traffic_class(request.traffic_class),
          size(request.size) {}

    Condition granted;
    TrafficClass traffic_class;
    uint64_t size;
    CallPosition call;
  };

  bool is_in_backlog(TrafficClass traffic_class) const;
  CallPosition start_call(TrafficClass traffic_class, uint64_t size);
  void end_call(CallPosition position);
  // Stops counting the old calls that one from `start_time` has overtaken. They
  // wait for a damaged region, not for a queue.
  void discount_overtaken_calls(TimePoint start_time);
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
  // One per permit, oldest first.
  std::list<Call> calls_;
  uint64_t write_count_ = 0;
  uint64_t write_size_ = 0;
  std::optional<uint64_t> cache_room_;
  uint64_t backlog_size_ = 0;
  BacklogLimit backlog_limit_{scheduler_, kMiB + 64 * kKiB};
  TimePoint bounded_queue_expiry_ = TimePoint::min();
  TimePoint short_queue_expiry_ = TimePoint::min();
  TimePoint minimal_queue_expiry_ = TimePoint::min();
  // Shared, because a stopping process destroys its tasks in any order.
  FairQueue<std::shared_ptr<Waiter>> waiters_;
};

}  // namespace arenafs::block
