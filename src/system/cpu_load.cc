#include "system/cpu_load.h"

#include <fcntl.h>
#include <sched.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <fstream>

namespace arenafs {
namespace {

constexpr Duration kSampleInterval = 1ms;

// Whether `group` limits its processes to less than `cpu_count` CPUs.
bool has_cpu_quota(const std::filesystem::path& group, int cpu_count) {
  // Without a quota, v2 has "max", and v1 has -1.
  int64_t quota = 0;
  int64_t period = 0;
  if (std::ifstream file(group / "cpu.max"); file) {
    file >> quota >> period;
  } else {
    std::ifstream(group / "cpu.cfs_quota_us") >> quota;
    std::ifstream(group / "cpu.cfs_period_us") >> period;
  }
  return quota > 0 && quota < period * cpu_count;
}

}  // namespace

CpuLoad::CpuLoad(const char* path,
                 const std::vector<std::filesystem::path>& control_groups)
    : file_(open(path, O_RDONLY | O_CLOEXEC)) {
  cpu_set_t cpus;
  if (sched_getaffinity(0, sizeof(cpus), &cpus) == 0) {
    cpu_count_ = CPU_COUNT(&cpus);
  }
  has_quota_ = std::ranges::any_of(control_groups, [this](const auto& group) {
    return has_cpu_quota(group, cpu_count_);
  });
}

bool CpuLoad::has_spare_cpu(TimePoint now) {
  if (has_quota_) return false;
  sample_load(now);
  return has_spare_cpu_ || now - kSampleInterval < idle_cpu_time_.load();
}

bool CpuLoad::is_busy(TimePoint now) {
  if (has_quota_) return true;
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
