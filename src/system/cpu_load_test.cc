#include "system/cpu_load.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <fstream>
#include <map>

namespace arenafs {
namespace {

void write_load(const Descriptor& file, int runnable_count) {
  const std::string text =
      fmt::format("9.00 8.00 7.00 {}/900000 4242\n", runnable_count);
  ASSERT_EQ(pwrite(file.get(), text.data(), text.size(), 0), std::ssize(text));
}

TEST(CpuLoadTest, ComparesRunnableThreadsWithCpusOncePerInterval) {
  const Descriptor file(memfd_create("loadavg", MFD_CLOEXEC));
  CpuLoad load(fmt::format("/proc/self/fd/{}", file.get()).c_str(), {});
  write_load(file, 1);
  EXPECT_TRUE(load.has_spare_cpu(TimePoint(1s)));
  write_load(file, 100000);
  EXPECT_TRUE(load.has_spare_cpu(TimePoint(1s + 1us)));
  EXPECT_FALSE(load.has_spare_cpu(TimePoint(2s)));
}

TEST(CpuLoadTest, ReportedIdleCpuIsSpareForOneInterval) {
  CpuLoad load("/nonexistent");
  load.report_idle_cpu(TimePoint(1s));
  EXPECT_TRUE(load.has_spare_cpu(TimePoint(1s + 500us)));
  EXPECT_FALSE(load.has_spare_cpu(TimePoint(1s + 2ms)));
}

TEST(CpuLoadTest, BusyFollowsTheAverage) {
  const Descriptor file(memfd_create("loadavg", MFD_CLOEXEC));
  CpuLoad load(fmt::format("/proc/self/fd/{}", file.get()).c_str(), {});
  TimePoint now(1s);
  write_load(file, 100000);
  EXPECT_TRUE(load.is_busy(now += 1s));
  write_load(file, 0);
  EXPECT_TRUE(load.is_busy(now += 1s));
  for (int index = 0; index < 500; ++index) load.is_busy(now += 1s);
  EXPECT_FALSE(load.is_busy(now));
}

// Returns whether an idle machine has a spare CPU, if the parent of the control
// group has `files`.
bool has_spare_cpu_with(const std::map<std::string, std::string>& files) {
  const std::filesystem::path parent =
      fmt::format("{}/cpu_load_test.{}", testing::TempDir(), getpid());
  std::filesystem::create_directories(parent / "child");
  for (const auto& [name, text] : files) std::ofstream(parent / name) << text;
  const Descriptor file(memfd_create("loadavg", MFD_CLOEXEC));
  write_load(file, 0);
  CpuLoad load(fmt::format("/proc/self/fd/{}", file.get()).c_str(),
               {parent / "child", parent});
  std::filesystem::remove_all(parent);
  const bool has_spare_cpu = load.has_spare_cpu(TimePoint(1s));
  EXPECT_NE(load.is_busy(TimePoint(1s)), has_spare_cpu);
  return has_spare_cpu;
}

TEST(CpuLoadTest, QuotaBelowTheCpuCountMeansNoSpareCpu) {
  EXPECT_TRUE(has_spare_cpu_with({}));
  EXPECT_TRUE(has_spare_cpu_with({{"cpu.max", "max 100000"}}));
  EXPECT_TRUE(has_spare_cpu_with({{"cpu.max", "1000000000 100000"}}));
  EXPECT_FALSE(has_spare_cpu_with({{"cpu.max", "50000 100000"}}));
  EXPECT_TRUE(has_spare_cpu_with(
      {{"cpu.cfs_quota_us", "-1"}, {"cpu.cfs_period_us", "100000"}}));
  EXPECT_FALSE(has_spare_cpu_with(
      {{"cpu.cfs_quota_us", "50000"}, {"cpu.cfs_period_us", "100000"}}));
}

TEST(CpuLoadTest, UnreadableFileMeansNoSpareCpu) {
  CpuLoad load("/nonexistent", {});
  EXPECT_FALSE(load.has_spare_cpu(TimePoint(1s)));
}

}  // namespace
}  // namespace arenafs
