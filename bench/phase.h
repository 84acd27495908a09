#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "bench/client.h"
#include "bench/histogram.h"

namespace arenafs::bench {

// The measurements of any set of operations.
struct Totals {
  void add_totals(const Totals& other);

  Histogram latencies;  // One sample per completed operation.
  TrafficCounters traffic;
  uint64_t dropped_count = 0;
  uint64_t error_count = 0;
  uint64_t wrong_byte_count = 0;
};

struct MountMeasurements {
  // Keyed by the whole seconds between the start of the run and the end of the
  // operation.
  std::map<int64_t, Totals> timeline;
  std::map<int, uint64_t> error_counts_by_number;
  Seconds longest_stall{};
};

struct PhaseMeasurements {
  std::string name;
  Seconds active_time{};
  // The longest active time in which no operation completed on any mount.
  Seconds longest_stall{};
  std::map<size_t, MountMeasurements> mounts;
  std::vector<std::string> error_messages;  // The first few.
};

// Collects the measurements of one kind of operation. Thread-safe.
//
// An operation and its traffic belong to the mount of the thread that ran it.
// An error belongs to the mount that returned it.
class Phase {
 public:
  Phase(std::string name, Clock::time_point run_start_time);

  // The phase is active from the first start_activity until the matching
  // end_activity calls have all been made. It may become active repeatedly.
  void start_activity(size_t mount_index, Clock::time_point start_time);
  void end_activity(size_t mount_index, Clock::time_point end_time);

  void record_completion(size_t mount_index, Clock::time_point start_time,
                         Clock::time_point end_time,
                         const TrafficCounters& traffic);
  void record_drop(size_t mount_index, Clock::time_point end_time,
                   const TrafficCounters& traffic);
  void record_error(const OperationError& error, Clock::time_point end_time);

  PhaseMeasurements get_measurements() const;

 private:
  // Tracks the active time and the longest stall of a set of threads.
  class Activity {
   public:
    void add_thread(Clock::time_point time);
    void remove_thread(Clock::time_point time);
    void record_progress(Clock::time_point time);

    Seconds get_active_time() const { return active_time_; }
    Seconds get_longest_stall() const { return longest_stall_; }

   private:
    size_t thread_count_ = 0;
    Clock::time_point last_progress_time_;
    Seconds active_time_{};
    Seconds longest_stall_{};
  };

  Totals& get_totals(size_t mount_index, Clock::time_point time);

  const Clock::time_point run_start_time_;
  mutable std::mutex mutex_;
  PhaseMeasurements measurements_;
  Activity activity_;
  std::map<size_t, Activity> mount_activities_;
};

}  // namespace arenafs::bench
