#include "fuse/timeout_tracker.h"

#include <gtest/gtest.h>

#include <sstream>

namespace arenafs::fuse {
namespace {

const std::string kLockFrames =
    "[<0>] rwsem_down_read_slowpath+0x25e/0x490\n"
    "[<0>] iterate_dir+0x5c/0x190\n";
const std::string kEntryFrames =
    "[<0>] do_syscall_64+0x15a/0x340\n"
    "[<0>] entry_SYSCALL_64_after_hwframe+0x76/0x7e\n";

TEST(KernelStackTest, CompleteTraceWithoutFuseFrameIsOutside) {
  EXPECT_TRUE(is_stack_outside_lookup_reply(kLockFrames + kEntryFrames));
}

TEST(KernelStackTest, ThreadThatAllocatesAnInodeInLookupIsNotOutside) {
  EXPECT_FALSE(
      is_stack_outside_lookup_reply("[<0>] reclaim_throttle+0x1a0/0x2b0\n"
                                    "[<0>] fuse_lookup+0x6a/0x190 [fuse]\n" +
                                    kEntryFrames));
}

TEST(KernelStackTest, ThreadThatWaitsForAnotherReplyIsOutside) {
  EXPECT_TRUE(is_stack_outside_lookup_reply(
      "[<0>] request_wait_answer+0x14c/0x2a0 [fuse]\n"
      "[<0>] fuse_lookup+0x6a/0x190 [fuse]\n" +
      kEntryFrames));
}

TEST(KernelStackTest, RunnableThreadMustHaveLeftTheLookup) {
  EXPECT_TRUE(is_stack_outside_lookup(
      "[<0>] irqentry_exit+0x10c/0x1b0\n"
      "[<0>] asm_sysvec_apic_timer_interrupt+0x1a/0x20\n"));
  EXPECT_FALSE(
      is_stack_outside_lookup("[<0>] request_wait_answer+0x14c/0x2a0 [fuse]\n"
                              "[<0>] fuse_lookup+0x6a/0x190 [fuse]\n" +
                              kEntryFrames));
  EXPECT_FALSE(is_stack_outside_lookup(""));
}

TEST(KernelStackTest, WaitForInodeLockNeedsNoFrameOfTheLock) {
  const std::string call_frames =
      "[<0>] vfs_removexattr+0x44/0x100\n"
      "[<0>] path_removexattrat+0x1c5/0x2a0\n" +
      kEntryFrames;
  EXPECT_TRUE(is_stack_at_inode_lock(call_frames));
  EXPECT_TRUE(is_stack_at_inode_lock(
      "[<0>] rwsem_down_write_slowpath+0x25e/0x490\n" + call_frames));
  EXPECT_FALSE(
      is_stack_at_inode_lock("[<0>] request_wait_answer+0x14c/0x2a0 [fuse]\n"
                             "[<0>] fuse_removexattr+0x6a/0x190 [fuse]\n" +
                             call_frames));
  EXPECT_FALSE(is_stack_at_inode_lock(""));
}

TEST(ProgressDetectorTest, SystemTimeCountsOnlyOutsideMemoryReclaim) {
  for (const bool is_reclaiming : {false, true}) {
    ProgressDetector detector;
    for (uint64_t tick_count = 0; tick_count < 100; ++tick_count) {
      EXPECT_EQ(detector.add_sample({.system_tick_count = tick_count,
                                     .is_reclaiming_memory = is_reclaiming}),
                !is_reclaiming && tick_count >= 25);
    }
  }
}

TEST(ProgressDetectorTest, TimeThatIsChargedForOnePauseIsNoProgress) {
  ProgressDetector detector;
  EXPECT_FALSE(detector.add_sample({}));
  for (int index = 0; index < 100; ++index) {
    EXPECT_FALSE(detector.add_sample(
        {.user_tick_count = 1000, .system_tick_count = 1000}));
  }
}

TEST(KernelStackTest, UnreadableOrTruncatedTraceIsNotOutside) {
  EXPECT_FALSE(is_stack_outside_lookup_reply(""));
  EXPECT_FALSE(is_stack_outside_lookup_reply(kLockFrames));
}

TEST(KernelStackTest, FrameWithoutSymbolProvesNothing) {
  EXPECT_FALSE(is_stack_outside_lookup_reply("[<0>] 0xffffffffc0a01234\n" +
                                             kEntryFrames));
}

TEST(KernelStackTest, KernelMustHaveEachLookupFunction) {
  const std::string common =
      "0 t fuse_atomic_open\t[fuse]\n0 t fuse_dentry_revalidate.llvm.12\n";
  std::istringstream complete(common + "0 t fuse_lookup\n");
  EXPECT_TRUE(has_lookup_symbols(complete));
  std::istringstream renamed(common + "0 T fuse_lookup_name\n");
  EXPECT_FALSE(has_lookup_symbols(renamed));
}

}  // namespace
}  // namespace arenafs::fuse
