#include "metadata/locks.h"

#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

using enum ErrorCode;

class LocksTest : public StateTest {
 public:
  ErrorCode set_lock(const std::string& type, uint64_t first_offset,
                     uint64_t last_offset, const std::string& options = "") {
    return run_mutation(
        "set_lock {inode_id: $ type: $ first_offset: $ last_offset: $ $}", file,
        type, first_offset, last_offset, options);
  }

  // Returns each record lock as its type's initial and its range.
  std::vector<std::string> list_locks() {
    std::vector<std::string> locks;
    for (const auto& [key, row] : get_inode_locks(get_state(), InodeId{file})) {
      const proto::FileLock lock = describe_lock(key, row);
      locks.push_back(fmt::format("{}{}-{}",
                                  proto::FileLock::Type_Name(lock.type())[0],
                                  lock.first_offset(), lock.last_offset()));
    }
    return locks;
  }

  uint64_t file = create_inode(kRoot, "f");
};

TEST_F(LocksTest, RangesOfOneOwnerSplitAndMerge) {
  set_lock("SHARED", 0, 9);
  set_lock("SHARED", 20, 29);
  set_lock("SHARED", 10, 19);
  EXPECT_THAT(list_locks(), ElementsAre("S0-29"));
  set_lock("EXCLUSIVE", 5, 9);
  set_lock("UNLOCKED", 8, 14);
  EXPECT_THAT(effects.released_lock_inode_ids, ElementsAre(InodeId{file}));
  EXPECT_THAT(list_locks(), ElementsAre("S0-4", "E5-7", "S15-29"));
  set_lock("EXCLUSIVE", 8, kMaxUint64);
  EXPECT_THAT(list_locks(),
              ElementsAre("S0-4", fmt::format("E5-{}", kMaxUint64)));
  set_lock("UNLOCKED", 0, kMaxUint64);
  EXPECT_THAT(list_locks(), IsEmpty());
}

TEST_F(LocksTest, ConflictsDependOnOwnerTypeRangeAndKind) {
  ASSERT_EQ(set_lock("SHARED", 0, 9, "pid: 77"), kSuccess);
  EXPECT_EQ(set_lock("EXCLUSIVE", 9, 9, "owner: 1"), kWouldBlock);
  sender = second_member;
  EXPECT_EQ(set_lock("EXCLUSIVE", 9, 10), kWouldBlock);
  EXPECT_EQ(set_lock("EXCLUSIVE", 10, 10), kSuccess);
  EXPECT_EQ(set_lock("SHARED", 0, 9), kSuccess);
  EXPECT_EQ(set_lock("EXCLUSIVE", 0, 9, "is_flock: true"), kSuccess);
  EXPECT_EQ(set_lock("SHARED", 0, 9, "is_flock: true owner: 1"), kWouldBlock);
  EXPECT_EQ(
      run_query("generation: $ test_lock {lock {inode_id: $ type: EXCLUSIVE}}",
                sender, file)
          .result.get_value()
          .conflicting_lock()
          .pid(),
      77);
}

TEST_F(LocksTest, RequestsAreValidatedAndLimited) {
  EXPECT_EQ(set_lock("SHARED", 1, 0), kInvalidArgument);
  EXPECT_EQ(set_lock("7", 0, 0), kInvalidArgument);
  for (uint64_t index = 0; index < kMaxLocksPerInode; ++index) {
    ASSERT_EQ(set_lock("SHARED", 4 * index, 4 * index + 2), kSuccess);
  }
  EXPECT_EQ(set_lock("SHARED", 0, 0, "owner: 1"), kTooManyLocks);
  EXPECT_EQ(set_lock("UNLOCKED", 1, 1), kTooManyLocks);
  EXPECT_EQ(set_lock("SHARED", 0, kMaxUint64), kSuccess);
}

TEST_F(LocksTest, LocksOutliveTheFenceUntilTheMemberIsReleased) {
  set_lock("EXCLUSIVE", 0, 0);
  const std::string release = "release_member {generation: $}";
  EXPECT_EQ(run_command(release, first_member), kFailedPrecondition);
  fence_member(first_member);
  sender = second_member;
  EXPECT_EQ(set_lock("SHARED", 0, 0), kWouldBlock);
  EXPECT_THAT(machine.list_unreleased_members(),
              ElementsAre(Generation{first_member}));
  EXPECT_EQ(run_command(release, first_member), kSuccess);
  EXPECT_THAT(effects.released_lock_inode_ids, ElementsAre(InodeId{file}));
  EXPECT_EQ(set_lock("SHARED", 0, 0), kSuccess);

  remove_name(kRoot, "f");
  reclaim_inode(file);
  EXPECT_THAT(list_locks(), IsEmpty());
}

}  // namespace
}  // namespace arenafs::metadata
