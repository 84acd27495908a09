#include "fuse/timeout_tracker.h"

#include <gtest/gtest.h>

namespace arenafs::fuse {
namespace {

const std::string kLockFrames =
    "[<0>] rwsem_down_read_slowpath+0x25e/0x490\n"
    "[<0>] iterate_dir+0x5c/0x190\n";
const std::string kEntryFrames =
    "[<0>] do_syscall_64+0x15a/0x340\n"
    "[<0>] entry_SYSCALL_64_after_hwframe+0x76/0x7e\n";

TEST(KernelStackTest, CompleteTraceWithoutFuseFrameIsOutside) {
  EXPECT_TRUE(is_stack_outside_fuse(kLockFrames + kEntryFrames));
}

TEST(KernelStackTest, ThreadThatAllocatesAnInodeInLookupIsNotOutside) {
  EXPECT_FALSE(
      is_stack_outside_fuse("[<0>] reclaim_throttle+0x1a0/0x2b0\n"
                            "[<0>] fuse_lookup+0x6a/0x190 [fuse]\n" +
                            kEntryFrames));
}

TEST(KernelStackTest, UnreadableOrTruncatedTraceIsNotOutside) {
  EXPECT_FALSE(is_stack_outside_fuse(""));
  EXPECT_FALSE(is_stack_outside_fuse(kLockFrames));
}

}  // namespace
}  // namespace arenafs::fuse
