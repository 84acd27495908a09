#include "client/array/write_scheduler.h"

#include <algorithm>

namespace arenafs {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr int kSlowCheckCount = 8;
// Leaving a LUN at this ratio costs a lone mount at most a sixth of its rate.
constexpr double kSlowRateRatio = 5;
// Shorter latencies vary too much with the load of the CPUs.
constexpr Duration kMinSlowLatency = 100ms;
// Doubles each time that the LUN is found to be still slow.
constexpr Duration kMinAvoidancePeriod = 15s;
constexpr Duration kMaxAvoidancePeriod = 120s;

}  // namespace

WriteScheduler::Slot::Slot(LunQueue& queue, uint64_t size)
    : queue_(queue.shared_from_this()),
      position_(queue.window.start_transfer(size)) {}

WriteScheduler::Slot::~Slot() {
  if (!queue_) return;
  queue_->window.end_transfer(position_, outcome_);
  if (queue_->window.has_room()) queue_->has_room.notify_one();
}

Task<WriteScheduler::Slot> WriteScheduler::acquire_slot(LunId lun_id,
                                                        uint64_t size) {
  LunQueue& queue = get_queue(lun_id);
  const bool must_wait = queue.waiter_count > 0 || !queue.window.has_room();
  if (must_wait) {
    ++queue.waiter_count;
    do {
      co_await queue.has_room.wait();
    } while (!queue.window.has_room());
    --queue.waiter_count;
  }
  Slot slot(queue, size);
  slot.has_waited_ = must_wait;
  if (queue.window.has_room()) queue.has_room.notify_one();
  start_checks();
  co_return std::move(slot);
}

WriteScheduler::Slot WriteScheduler::track_flush(LunId lun_id) {
  start_checks();
  return {get_queue(lun_id), /*size=*/0};
}

void WriteScheduler::start_checks() {
  if (!std::exchange(is_checking_, true)) scheduler_.spawn(run_checks());
}

bool WriteScheduler::is_slow(LunId lun_id) const {
  const auto queue = queues_.find(lun_id);
  return queue != queues_.end() &&
         scheduler_.get_time() < queue->second->avoidance_expiry;
}

bool WriteScheduler::is_fast(LunId lun_id) const {
  const auto queue = queues_.find(lun_id);
  return queue != queues_.end() && !is_slow(lun_id) &&
         kSlowRateRatio *
                 queue->second->window.estimate_rate(/*is_optimistic=*/true)
                     .value_or(0) >=
             find_highest_rate();
}

void WriteScheduler::copy_slowness(LunId slow_lun_id, LunId lun_id) {
  LunQueue& queue = get_queue(lun_id);
  queue.avoidance_period = get_queue(slow_lun_id).avoidance_period;
  queue.avoidance_expiry = get_queue(slow_lun_id).avoidance_expiry;
}

void WriteScheduler::accept_slow_luns() {
  for (const auto& [lun_id, queue] : queues_) {
    if (!is_slow(lun_id)) continue;
    queue->avoidance_expiry = TimePoint::min();
    acceptance_expiry_ = scheduler_.get_time() + kMaxAvoidancePeriod;
  }
}

WriteScheduler::LunQueue& WriteScheduler::get_queue(LunId lun_id) {
  std::shared_ptr<LunQueue>& queue = queues_[lun_id];
  if (!queue) queue = std::make_shared<LunQueue>(scheduler_);
  return *queue;
}

double WriteScheduler::find_highest_rate() const {
  double rate = 0;
  for (const auto& [lun_id, queue] : queues_) {
    if (!is_slow(lun_id))
      rate = std::max(
          rate,
          queue->window.estimate_rate(/*is_optimistic=*/false).value_or(0));
  }
  return rate;
}

Task<void> WriteScheduler::run_checks() {
  while (is_checking_) {
    co_await scheduler_.sleep_for(kCheckInterval);
    is_checking_ = false;
    const double highest_rate = find_highest_rate();
    for (const auto& [lun_id, queue] : queues_) {
      if (queue->window.is_idle()) continue;
      is_checking_ = true;
      if (!is_slow(lun_id)) check_queue(lun_id, *queue, highest_rate);
    }
  }
}

void WriteScheduler::check_queue(LunId lun_id, LunQueue& queue,
                                 double highest_rate) {
  const TimePoint now = scheduler_.get_time();
  const std::optional<double> rate =
      queue.window.estimate_rate(/*is_optimistic=*/true);
  if (!rate) return;
  if (kSlowRateRatio * *rate >= highest_rate ||
      queue.window.estimate_latency() < kMinSlowLatency ||
      now < acceptance_expiry_) {
    queue.slow_check_count = 0;
    return;
  }
  if (++queue.slow_check_count < kSlowCheckCount) return;
  queue.slow_check_count = 0;
  const bool is_still_slow = now < queue.avoidance_expiry + kMinAvoidancePeriod;
  queue.avoidance_period =
      is_still_slow ? std::min(2 * queue.avoidance_period, kMaxAvoidancePeriod)
                    : kMinAvoidancePeriod;
  queue.avoidance_expiry = now + queue.avoidance_period;
  on_slow_(lun_id, queue.avoidance_period);
}

}  // namespace arenafs
