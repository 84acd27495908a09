#include "client/array/write_scheduler.h"

#include <algorithm>
#include <cmath>

namespace arenafs {
namespace {

constexpr Duration kCheckInterval = 250ms;
constexpr int kSlowCheckCount = 8;
// For a server that was slow before its last avoidance period.
constexpr int kRetryCheckCount = 3;
constexpr double kRetryRateRatio = 2.5;
// Leaving a server at this ratio costs a lone mount at most a sixth of its
// rate.
constexpr double kSlowRateRatio = 5;
// Shorter latencies vary too much with the load of the CPUs.
constexpr Duration kMinSlowLatency = 100ms;
// Doubles each time that the server is found to be still slow.
constexpr Duration kMinAvoidancePeriod = 15s;
constexpr Duration kMaxAvoidancePeriod = 120s;
constexpr size_t kComparedServerCount = 7;
// The pending writes of a slow server are repeated only if they need longer.
constexpr std::chrono::duration<double> kStuckDuration = 1500ms;
// Before the first check, in bytes per second.
constexpr double kDefaultRate = 256 * kMiB;
// The time constant with which an idle server's estimate loses its weight.
constexpr std::chrono::duration<double> kIdleDecayPeriod = 3s;

}  // namespace

WriteScheduler::Slot::Slot(ServerQueue& queue, LunId lun_id, uint64_t size)
    : queue_(queue.shared_from_this()),
      lun_meter_(
          &queue.lun_meters.try_emplace(lun_id, queue.scheduler).first->second),
      position_(queue.window.start_transfer(size)),
      lun_position_(lun_meter_->start_transfer(size)) {}

WriteScheduler::Slot::~Slot() {
  if (!queue_) return;
  lun_meter_->end_transfer(lun_position_, outcome_);
  queue_->window.end_transfer(position_, outcome_);
  if (queue_->window.has_room()) queue_->has_room.notify_one();
}

Task<WriteScheduler::Slot> WriteScheduler::acquire_slot(std::string server_name,
                                                        LunId lun_id,
                                                        uint64_t size) {
  ServerQueue& queue = get_queue(server_name);
  const bool must_wait = queue.waiting_size > 0 || !queue.window.has_room();
  if (must_wait) {
    queue.waiting_size += size;
    do {
      co_await queue.has_room.wait();
    } while (!queue.window.has_room());
    queue.waiting_size -= size;
  }
  Slot slot(queue, lun_id, size);
  slot.has_waited_ = must_wait;
  if (queue.window.has_room()) queue.has_room.notify_one();
  start_checks();
  co_return std::move(slot);
}

WriteScheduler::Slot WriteScheduler::track_flush(const std::string& server_name,
                                                 LunId lun_id) {
  start_checks();
  return {get_queue(server_name), lun_id, /*size=*/0};
}

void WriteScheduler::start_checks() {
  if (!std::exchange(is_checking_, true)) scheduler_.spawn(run_checks());
}

uint64_t WriteScheduler::get_window_size(const std::string& server_name) const {
  const auto queue = queues_.find(server_name);
  return queue == queues_.end() ? TransferWindow::kInitialLimit
                                : queue->second->window.get_limit();
}

Duration WriteScheduler::estimate_duration(std::string_view server_name,
                                           uint64_t unwritten_size) const {
  double seconds_per_byte =
      1 / (typical_rate_ > 0 ? typical_rate_ : kDefaultRate);
  if (const auto queue = queues_.find(server_name); queue != queues_.end()) {
    TransferWindow& window = queue->second->window;
    if (const auto rate = window.estimate_rate(/*is_optimistic=*/true)) {
      const double weight =
          std::exp(-window.get_idle_duration() / kIdleDecayPeriod);
      // Without a completed write, the rate is only an upper bound.
      if (window.has_completed_transfer() || *rate * seconds_per_byte < 1)
        seconds_per_byte = std::lerp(seconds_per_byte, 1 / *rate, weight);
    }
  }
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(
      seconds_per_byte * static_cast<double>(unwritten_size)));
}

bool WriteScheduler::is_lun_fast(const std::string& server_name, LunId lun_id) {
  const auto& meters = get_queue(server_name).lun_meters;
  const auto meter = meters.find(lun_id);
  if (meter == meters.end()) return false;
  const Duration latency = meter->second.estimate_latency();
  // An idle LUN's latency can be from before the whole server became slow.
  return latency > Duration() &&
         meter->second.get_sample_time() +
                 kSlowCheckCount * kCheckInterval / 2 >
             scheduler_.get_time() &&
         std::ranges::any_of(meters, [latency](const auto& entry) {
           return entry.second.estimate_latency() >
                  kSlowRateRatio * std::max(latency, kMinSlowLatency);
         });
}

void WriteScheduler::accept_slow_servers() {
  acceptance_expiry_ = scheduler_.get_time() + kMaxAvoidancePeriod;
}

WriteScheduler::ServerQueue& WriteScheduler::get_queue(
    const std::string& server_name) {
  std::shared_ptr<ServerQueue>& queue = queues_[server_name];
  if (!queue) queue = std::make_shared<ServerQueue>(scheduler_);
  return *queue;
}

WriteScheduler::RateList WriteScheduler::list_recent_rates() const {
  RateList rates;
  for (const auto& [server_name, queue] : queues_) {
    if (scheduler_.get_time() < queue->avoidance_expiry) continue;
    const double rate =
        queue->window.estimate_rate(/*is_optimistic=*/false).value_or(0);
    if (rate > 0) rates.emplace_back(queue.get(), rate);
  }
  std::ranges::stable_sort(rates, std::greater(), [](const auto& entry) {
    return entry.first->window.get_sample_time();
  });
  return rates;
}

double WriteScheduler::find_typical_rate(const RateList& rates,
                                         const ServerQueue* excluded,
                                         double min_rate) {
  std::vector<double> values;
  for (const auto& [queue, rate] : rates) {
    if (queue != excluded && rate >= min_rate) values.push_back(rate);
    if (values.size() == kComparedServerCount) break;
  }
  std::ranges::sort(values);
  return values.empty() ? 0 : values[values.size() / 2];
}

double WriteScheduler::find_highest_rate(const RateList& rates,
                                         const ServerQueue& excluded) const {
  const TimePoint min_sample_time =
      scheduler_.get_time() - excluded.window.estimate_latency();
  double highest_rate = 0;
  size_t server_count = 0;
  for (const auto& [queue, rate] : rates) {
    if (queue == &excluded) continue;
    if (++server_count > kComparedServerCount &&
        queue->window.get_sample_time() < min_sample_time) {
      break;
    }
    highest_rate = std::max(highest_rate, rate);
  }
  return highest_rate;
}

Task<void> WriteScheduler::run_checks() {
  while (is_checking_) {
    co_await scheduler_.sleep_for(kCheckInterval);
    is_checking_ = false;
    const RateList rates = list_recent_rates();
    typical_rate_ =
        find_typical_rate(rates, /*excluded=*/nullptr, /*min_rate=*/0);
    for (const auto& [server_name, queue] : queues_) {
      if (queue->window.is_idle()) continue;
      is_checking_ = true;
      check_queue(server_name, *queue, rates);
      if (scheduler_.get_time() < queue->avoidance_expiry &&
          queue->should_repeat_writes && has_stuck_writes(*queue)) {
        on_stuck_(server_name);
      }
    }
  }
}

bool WriteScheduler::has_stuck_writes(ServerQueue& queue) {
  const std::optional<double> rate =
      queue.window.estimate_rate(/*is_optimistic=*/true);
  const auto size =
      static_cast<double>(queue.window.get_used_size() + queue.waiting_size);
  return rate && size > *rate * kStuckDuration.count();
}

void WriteScheduler::check_queue(const std::string& server_name,
                                 ServerQueue& queue, const RateList& rates) {
  const TimePoint now = scheduler_.get_time();
  const std::optional<double> rate =
      queue.window.estimate_rate(/*is_optimistic=*/true);
  if (!rate) return;
  const bool is_still_slow = now < queue.avoidance_expiry + kMinAvoidancePeriod;
  const bool is_retry = is_still_slow && queue.should_repeat_writes;
  const int check_count = is_retry ? kRetryCheckCount : kSlowCheckCount;
  const double min_rate = find_highest_rate(rates, queue) / kSlowRateRatio;
  // Of the servers that would receive its writes.
  const double typical_rate = find_typical_rate(rates, &queue, min_rate);
  const bool is_below_typical_rate =
      (is_retry ? kRetryRateRatio : kSlowRateRatio) * *rate < typical_rate;
  queue.below_typical_count =
      is_below_typical_rate ? queue.below_typical_count + 1 : 0;
  const bool should_repeat_writes = queue.below_typical_count >= check_count;
  if (now < queue.avoidance_expiry) {
    queue.should_repeat_writes |= should_repeat_writes;
    return;
  }
  const bool is_slow = is_below_typical_rate || *rate < min_rate;
  if (!is_slow || queue.window.estimate_latency() < kMinSlowLatency ||
      now < acceptance_expiry_) {
    queue.slow_check_count = 0;
    return;
  }
  if (++queue.slow_check_count < check_count) return;
  queue.slow_check_count = 0;
  queue.should_repeat_writes = should_repeat_writes;
  queue.avoidance_period =
      is_still_slow ? std::min(2 * queue.avoidance_period, kMaxAvoidancePeriod)
                    : kMinAvoidancePeriod;
  queue.avoidance_expiry = now + queue.avoidance_period;
  on_slow_(server_name, queue.avoidance_period);
}

}  // namespace arenafs
