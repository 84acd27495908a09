#include "system/cpu_load.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

namespace arenafs {
namespace {

void write_load(const Descriptor& file, int runnable_count) {
  const std::string text =
      fmt::format("9.00 8.00 7.00 {}/900000 4242\n", runnable_count);
  ASSERT_EQ(pwrite(file.get(), text.data(), text.size(), 0), std::ssize(text));
}

TEST(CpuLoadTest, ComparesRunnableThreadsWithCpusOncePerInterval) {
  const Descriptor file(memfd_create("loadavg", MFD_CLOEXEC));
  CpuLoad load(fmt::format("/proc/self/fd/{}", file.get()).c_str());
  write_load(file, 1);
  EXPECT_TRUE(load.has_spare_cpu(TimePoint(1s)));
  write_load(file, 100000);
  EXPECT_TRUE(load.has_spare_cpu(TimePoint(1s + 1us)));
  EXPECT_FALSE(load.has_spare_cpu(TimePoint(2s)));
}

TEST(CpuLoadTest, BusyFollowsTheAverage) {
  const Descriptor file(memfd_create("loadavg", MFD_CLOEXEC));
  CpuLoad load(fmt::format("/proc/self/fd/{}", file.get()).c_str());
  TimePoint now(1s);
  write_load(file, 100000);
  EXPECT_TRUE(load.is_busy(now += 1s));
  write_load(file, 0);
  EXPECT_TRUE(load.is_busy(now += 1s));
  for (int index = 0; index < 500; ++index) load.is_busy(now += 1s);
  EXPECT_FALSE(load.is_busy(now));
}

TEST(CpuLoadTest, UnreadableFileMeansNoSpareCpu) {
  CpuLoad load("/nonexistent");
  EXPECT_FALSE(load.has_spare_cpu(TimePoint(1s)));
}

}  // namespace
}  // namespace arenafs
