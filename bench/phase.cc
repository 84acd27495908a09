#include "bench/phase.h"

#include <algorithm>

namespace arenafs::bench {
namespace {

constexpr size_t kMaxErrorMessageCount = 10;

}  // namespace

void Totals::add_totals(const Totals& other) {
  latencies.add_samples(other.latencies);
  traffic.add_counters(other.traffic);
  dropped_count += other.dropped_count;
  error_count += other.error_count;
  wrong_byte_count += other.wrong_byte_count;
}

void Phase::Activity::add_thread(Clock::time_point time) {
  if (thread_count_++ == 0) last_progress_time_ = time;
}

void Phase::Activity::remove_thread(Clock::time_point time) {
  if (--thread_count_ == 0) record_progress(time);
}

void Phase::Activity::record_progress(Clock::time_point time) {
  // Threads read the clock before they acquire the mutex.
  if (time <= last_progress_time_) return;
  const Seconds interval = time - last_progress_time_;
  active_time_ += interval;
  longest_stall_ = std::max(longest_stall_, interval);
  last_progress_time_ = time;
}

Phase::Phase(std::string name, Clock::time_point run_start_time)
    : run_start_time_(run_start_time), measurements_{.name = std::move(name)} {}

void Phase::start_activity(size_t mount_index, Clock::time_point start_time) {
  const std::lock_guard lock(mutex_);
  activity_.add_thread(start_time);
  mount_activities_[mount_index].add_thread(start_time);
}

void Phase::end_activity(size_t mount_index, Clock::time_point end_time) {
  const std::lock_guard lock(mutex_);
  activity_.remove_thread(end_time);
  mount_activities_[mount_index].remove_thread(end_time);
}

void Phase::record_completion(size_t mount_index, Clock::time_point start_time,
                              Clock::time_point end_time,
                              const TrafficCounters& traffic) {
  const std::lock_guard lock(mutex_);
  Totals& totals = get_totals(mount_index, end_time);
  totals.latencies.add_sample(end_time - start_time);
  totals.traffic.add_counters(traffic);
  activity_.record_progress(end_time);
  mount_activities_[mount_index].record_progress(end_time);
}

void Phase::record_drop(size_t mount_index, Clock::time_point end_time,
                        const TrafficCounters& traffic) {
  const std::lock_guard lock(mutex_);
  Totals& totals = get_totals(mount_index, end_time);
  ++totals.dropped_count;
  totals.traffic.add_counters(traffic);
}

void Phase::record_error(const OperationError& error,
                         Clock::time_point end_time) {
  const std::lock_guard lock(mutex_);
  Totals& totals = get_totals(error.mount_index, end_time);
  totals.wrong_byte_count += error.wrong_byte_count;
  if (error.error_number != 0) {
    ++totals.error_count;
    ++measurements_.mounts[error.mount_index]
          .error_counts_by_number[error.error_number];
  }
  // Errors from a dead mount must not displace the reports of wrong bytes.
  const size_t max_message_count =
      kMaxErrorMessageCount * (error.wrong_byte_count > 0 ? 2 : 1);
  if (measurements_.error_messages.size() < max_message_count) {
    measurements_.error_messages.emplace_back(error.what());
  }
}

PhaseMeasurements Phase::get_measurements() const {
  const std::lock_guard lock(mutex_);
  PhaseMeasurements measurements = measurements_;
  measurements.active_time = activity_.get_active_time();
  measurements.longest_stall = activity_.get_longest_stall();
  for (const auto& [mount_index, activity] : mount_activities_) {
    measurements.mounts[mount_index].longest_stall =
        activity.get_longest_stall();
  }
  return measurements;
}

Totals& Phase::get_totals(size_t mount_index, Clock::time_point time) {
  const int64_t second = (time - run_start_time_) / std::chrono::seconds(1);
  return measurements_.mounts[mount_index].timeline[second];
}

}  // namespace arenafs::bench
