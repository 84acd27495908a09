#pragma once

#include <atomic>
#include <filesystem>
#include <vector>

#include "base/control_group.h"
#include "base/units.h"
#include "system/descriptor.h"

namespace arenafs {

// Tells whether a spinning thread would take CPU time from another thread.
// Under a CPU quota it always would: no CPU is spare, and the machine is busy.
// Thread-safe.
class CpuLoad {
 public:
  // `path` has the format of /proc/loadavg.
  // The quotas of `control_groups` are read once. One that covers every CPU
  // of this process is ignored.
  explicit CpuLoad(const char* path = "/proc/loadavg",
                   const std::vector<std::filesystem::path>& control_groups =
                       list_control_groups("cpu"));

  // True if each runnable thread of the machine, the caller included, could
  // have its own CPU among those that this process may use. The result is up to
  // 1 ms old, and false if `path` cannot be read.
  bool has_spare_cpu(TimePoint now);
  // Becomes true when the average number of runnable threads exceeds half of
  // those CPUs, and false when it falls below a third.
  bool is_busy(TimePoint now);
  // The runnable threads include those with SCHED_IDLE, of any process. Call
  // this while such threads get CPUs: has_spare_cpu() is then true for 1 ms.
  void report_idle_cpu(TimePoint now) { idle_cpu_time_ = now; }

 private:
  void sample_load(TimePoint now);

  const Descriptor file_;
  int cpu_count_ = 0;
  bool has_quota_ = false;
  std::atomic<TimePoint> next_sample_time_ = TimePoint::min();
  std::atomic<bool> has_spare_cpu_ = false;
  std::atomic<TimePoint> idle_cpu_time_ = TimePoint::min();
  // Over about the latest 16 samples.
  std::atomic<double> average_runnable_count_ = 0;
  std::atomic<bool> is_busy_ = false;
};

}  // namespace arenafs
