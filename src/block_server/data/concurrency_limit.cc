#include "block_server/data/concurrency_limit.h"

#include <algorithm>

#include "base/counter.h"

namespace arenafs::block {
namespace {

// Each slower call halves the limit. Each interval without one doubles it, and
// so does each faster call that began after the last change.
constexpr Duration kMaxCallLatency = 400ms;
constexpr Duration kRaiseInterval = 1s;

}  // namespace

Task<ConcurrencyLimit::Permit> ConcurrencyLimit::acquire(DiskRequest request) {
  raise_limit();
  if (permit_count_ < get_limit()) {
    ++permit_count_;
  } else {
    const auto granted = std::make_shared<Condition>(scheduler_);
    waiters_.push(request, granted);
    co_await granted->wait();
  }
  co_return Permit(this);
}

void ConcurrencyLimit::grant_permits() {
  while (permit_count_ < get_limit() && !waiters_.is_empty()) {
    if (waiters_.pop()->notify_one()) ++permit_count_;
  }
}

void ConcurrencyLimit::record_call(TimePoint start_time) {
  const TimePoint now = scheduler_.get_time();
  if (now - start_time <= kMaxCallLatency) {
    fast_call_start_time_ = std::max(fast_call_start_time_, start_time);
    if (start_time >= change_time_) limit_ = std::min(2 * limit_, max_count_);
    raise_limit();
    return;
  }
  raise_limit();
  // A later call has completed first, so this one did not wait in a queue.
  if (fast_call_start_time_ > start_time) return;
  COUNT_EVENT("block.concurrency_lowered");
  limit_ = std::max<uint64_t>(limit_ / 2, 1);
  change_time_ = now;
}

void ConcurrencyLimit::record_probe(Duration latency, bool is_idle) {
  // One slow idle probe can be a stall, so raising the base latency takes two.
  if (is_idle) base_latency_ = std::exchange(idle_latency_, latency);
  base_latency_ = std::min(base_latency_, latency);
  const Duration queue_delay = latency - base_latency_;
  if (queue_delay > kMaxCallLatency) {
    COUNT_EVENT("block.slow_probe");
    // The time in the queue is proportional to its depth.
    probe_limit_ = std::max<uint64_t>(
        static_cast<int64_t>(probe_limit_) * kMaxCallLatency / queue_delay, 1);
  } else if (2 * queue_delay <= kMaxCallLatency) {
    probe_limit_ = std::min(2 * probe_limit_, max_count_);
  }
  raise_limit();
}

void ConcurrencyLimit::raise_limit() {
  const TimePoint now = scheduler_.get_time();
  for (; limit_ < max_count_ && now - change_time_ >= kRaiseInterval;
       change_time_ += kRaiseInterval) {
    limit_ = std::min(2 * limit_, max_count_);
  }
  grant_permits();
}

}  // namespace arenafs::block
