#include "system/cpu_load.h"

#include <fcntl.h>
#include <sched.h>

#include <array>
#include <cstdio>

namespace arenafs {
namespace {

constexpr Duration kSampleInterval = 1ms;

}  // namespace

CpuLoad::CpuLoad(const char* path) : file_(open(path, O_RDONLY | O_CLOEXEC)) {
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof(cpus), &cpus) == 0) {
    cpu_count_ = CPU_COUNT(&cpus);
  }
}

bool CpuLoad::has_spare_cpu(TimePoint now) {
  sample_load(now);
  return has_spare_cpu_;
}

bool CpuLoad::is_busy(TimePoint now) {
  sample_load(now);
  return is_busy_;
}

void CpuLoad::sample_load(TimePoint now) {
  if (now < next_sample_time_.load()) return;
  next_sample_time_ = now + kSampleInterval;
  std::array<char, 128> text{};
  int runnable_count = 0;
  if (pread(file_.get(), text.data(), text.size() - 1, 0) <= 0 ||
      std::sscanf(text.data(), "%*s %*s %*s %d", &runnable_count) != 1) {
    has_spare_cpu_ = false;
    return;
  }
  has_spare_cpu_ = runnable_count <= cpu_count_;
  const double average =
      average_runnable_count_ + (runnable_count - average_runnable_count_) / 16;
  average_runnable_count_ = average;
  is_busy_ = average * (is_busy_ ? 3 : 2) > cpu_count_;
}

}  // namespace arenafs
