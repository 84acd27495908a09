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
  if (now < next_sample_time_.load()) return has_spare_cpu_;
  next_sample_time_ = now + kSampleInterval;
  std::array<char, 128> text{};
  int runnable_count = 0;
  has_spare_cpu_ =
      pread(file_.get(), text.data(), text.size() - 1, 0) > 0 &&
      std::sscanf(text.data(), "%*s %*s %*s %d", &runnable_count) == 1 &&
      runnable_count <= cpu_count_;
  return has_spare_cpu_;
}

}  // namespace arenafs
