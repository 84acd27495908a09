#include "block_server/data/concurrency_limit.h"

#include <algorithm>
#include <functional>

#include "base/counter.h"
#include "protocol/priority.h"

namespace arenafs::block {
namespace {

// Each slower call halves the limit. Each interval without one doubles it, and
// so does each faster call that began after the last change.
constexpr Duration kMaxCallLatency = 400ms;
constexpr Duration kRaiseInterval = 1s;
constexpr Duration kBoundedQueuePeriod = 10s;
constexpr Duration kPriorityPeriod = 3 * kPriorityAnnouncementInterval;

}  // namespace

Task<ConcurrencyLimit::Permit> ConcurrencyLimit::acquire(DiskRequest request) {
  raise_limit();
  if (can_start(request.traffic_class)) {
    co_return Permit(this, {start_call(request.traffic_class, request.size)});
  }
  const auto waiter = std::make_shared<Waiter>(scheduler_, request);
  waiters_.push(request, waiter);
  co_await waiter->granted.wait();
  co_return Permit(this, {waiter->call});
}

bool ConcurrencyLimit::is_in_backlog(TrafficClass traffic_class) const {
  return traffic_class == TrafficClass::kWrite
             ? !cache_room_
             : traffic_class != TrafficClass::kPriorityRead;
}

bool ConcurrencyLimit::can_start(TrafficClass traffic_class) const {
  const uint64_t limit = get_limit();
  if (calls_.size() >= limit) return false;
  // Stalled writes leave a quarter of the permits to reads.
  if (traffic_class == TrafficClass::kWrite &&
      (write_count_ >= limit - limit / 4 ||
       write_size_ >= cache_room_.value_or(UINT64_MAX))) {
    return false;
  }
  return !is_in_backlog(traffic_class) ||
         backlog_size_ < backlog_limit_.get_size();
}

QueueTarget ConcurrencyLimit::get_queue_target() const {
  const TimePoint now = scheduler_.get_time();
  if (now < minimal_queue_expiry_) return QueueTarget::kMinimal;
  if (now < short_queue_expiry_) return QueueTarget::kShort;
  return now < bounded_queue_expiry_ ? QueueTarget::kBounded
                                     : QueueTarget::kThroughput;
}

void ConcurrencyLimit::set_cache_room(uint64_t size) {
  cache_room_ = size;
  grant_permits();
}

ConcurrencyLimit::CallPosition ConcurrencyLimit::start_call(
    TrafficClass traffic_class, uint64_t size) {
  Call call{traffic_class, size, scheduler_.get_time()};
  if (traffic_class == TrafficClass::kWrite) {
    ++write_count_;
    write_size_ += size;
  }
  if (is_in_backlog(traffic_class) && size > 0)
    call.backlog_size = backlog_size_ += size;
  return calls_.insert(calls_.end(), call);
}

void ConcurrencyLimit::end_call(CallPosition position) {
  const Call call = *position;
  calls_.erase(position);
  const TimePoint now = scheduler_.get_time();
  if (call.traffic_class == TrafficClass::kWrite) {
    --write_count_;
    write_size_ -= call.size;
  } else if (call.traffic_class == TrafficClass::kPriorityRead) {
    COUNT_EVENT("block.priority_read");
    short_queue_expiry_ = now + kPriorityPeriod;
    if (call.size > kBlockSize &&
        now - call.start_time > BacklogLimit::kShortDelay) {
      minimal_queue_expiry_ = short_queue_expiry_;
    }
  }
  if (call.backlog_size > 0) {
    backlog_size_ -= call.size;
    backlog_limit_.record_transfer(call.backlog_size, now - call.start_time,
                                   get_queue_target());
  }
  grant_permits();
}

void ConcurrencyLimit::discount_overtaken_calls(TimePoint start_time) {
  for (Call& call : calls_) {
    if (call.start_time >= start_time - kMaxCallLatency) break;
    if (std::exchange(call.backlog_size, 0) > 0) backlog_size_ -= call.size;
  }
}

void ConcurrencyLimit::grant_permits() {
  while (!waiters_.is_empty()) {
    const auto waiter =
        waiters_.pop(std::bind_front(&ConcurrencyLimit::can_start, this));
    if (!waiter) break;
    if ((*waiter)->granted.notify_one()) {
      (*waiter)->call = start_call((*waiter)->traffic_class, (*waiter)->size);
    }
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
  discount_overtaken_calls(scheduler_.get_time() - latency);
  // One slow idle probe can be a stall, so raising the base latency takes two.
  if (is_idle) base_latency_ = std::exchange(idle_latency_, latency);
  base_latency_ = std::min(base_latency_, latency);
  const Duration queue_delay = latency - base_latency_;
  if (queue_delay > kMaxCallLatency) {
    COUNT_EVENT("block.slow_probe");
    bounded_queue_expiry_ = scheduler_.get_time() + kBoundedQueuePeriod;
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
