#include "fuse/call_inspector.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>

namespace arenafs::fuse {
namespace {

Retention get_retention(int64_t number, uint64_t third_argument = 0,
                        uint64_t stack_pointer = 0x7ffd8e905028) {
  const std::optional<SystemCall> call = parse_system_call(
      fmt::format("{} 0xffffff9c 0x1000 {:#x} 0x0 0x0 0x0 {:#x} 0x401000\n",
                  number, third_argument, stack_pointer));
  EXPECT_TRUE(call);
  return call.value_or(SystemCall()).retention;
}

TEST(SystemCallTest, RetentionDependsOnTheNumberAndTheFlags) {
  EXPECT_EQ(get_retention(SYS_statx), Retention::kNone);
  EXPECT_EQ(get_retention(SYS_openat, O_DIRECTORY), Retention::kNone);
  EXPECT_EQ(get_retention(SYS_chdir), Retention::kSearchedDirectory);
  EXPECT_EQ(get_retention(SYS_openat, O_PATH | O_CLOEXEC), Retention::kEntry);
  EXPECT_EQ(get_retention(SYS_openat2), Retention::kEntry);
  EXPECT_EQ(get_retention(SYS_mount), Retention::kEntry);
  EXPECT_EQ(get_retention(100'000), Retention::kEntry);
}

TEST(SystemCallTest, NumberOfAKernelThreadOr32BitProgramIsIgnored) {
  EXPECT_EQ(get_retention(SYS_statx, 0, 0), Retention::kEntry);
  EXPECT_EQ(get_retention(SYS_statx, 0, 0xffd01000), Retention::kEntry);
}

TEST(SystemCallTest, ReleasesWithBlockingInspectionAreExcluded) {
  for (const char* release :
       {"5.14.0-503.el9", "6.8.0", "6.11.9", "6.12.101", "6.18.0", "7.3.0"}) {
    EXPECT_TRUE(supports_call_inspection(release)) << release;
  }
  for (const char* release : {"6.12.0-55.el10", "6.12.48+deb13", "6.17.9"}) {
    EXPECT_FALSE(supports_call_inspection(release)) << release;
  }
}

TEST(SystemCallTest, OnlyARunningThreadHasNoResult) {
  EXPECT_FALSE(parse_system_call("running\n"));
  for (const char* text : {"", "-1 0x7ffd8e905028 0x401000\n"}) {
    const std::optional<SystemCall> call = parse_system_call(text);
    EXPECT_TRUE(call && call->retention == Retention::kEntry) << text;
  }
}

}  // namespace
}  // namespace arenafs::fuse
