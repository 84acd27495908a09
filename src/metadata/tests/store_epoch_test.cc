#include "base/store_epoch.h"

#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

constexpr uint64_t kBase = get_epoch_base(1);

class StoreEpochTest : public StateTest {
 public:
  void begin_epoch(uint64_t store_epoch) {
    machine
        .apply_command(get_epoch_base(store_epoch),
                       parse_message<proto::Command>("begin_store_epoch {}"))
        .result.get_value();
  }

  ErrorCode register_with_index(uint32_t lun_id, uint64_t highest_seen_index) {
    return run_command(
        "register_lun {highest_seen_index: $ lun {lun_id: $ arena_count: 2 "
        "first_arena_offset: 4096 arena_size: $ server_name: 'array'}}",
        highest_seen_index, lun_id, kArenaSize);
  }
};

TEST_F(StoreEpochTest, ReportsOnlyFilesThatAreStillOpen) {
  for (const std::string name : {"open", "closed", "closed_earlier"}) {
    const LeasedFile file = create_leased_file(name);
    get_result(
        "commit {inode_id: $ lease_epoch: $ release_write_lease: true "
        "is_file_open: true}",
        file.inode_id, file.lease_epoch);
    if (name == "open") continue;
    get_result("commit {inode_id: $ lease_epoch: $ is_close_report: true}",
               file.inode_id, file.lease_epoch - (name == "closed" ? 0 : 1));
  }
  begin_epoch(1);
  EXPECT_EQ(get_state().globals.event_summary.failed_close_count, 2);
  EXPECT_TRUE(get_state().open_writers.get_rows().empty());
}

TEST_F(StoreEpochTest, AnyMutationCanCarryACloseReport) {
  const LeasedFile file = create_leased_file("frame");
  get_result(
      "commit {inode_id: $ lease_epoch: $ release_write_lease: true "
      "is_file_open: true}",
      file.inode_id, file.lease_epoch);
  get_result("barrier {} close_reports {inode_id: $ lease_epoch: $}",
             file.inode_id, file.lease_epoch - 1);
  EXPECT_FALSE(get_state().open_writers.get_rows().empty());
  get_result("barrier {} close_reports {inode_id: $ lease_epoch: $}",
             file.inode_id, file.lease_epoch);
  EXPECT_TRUE(get_state().open_writers.get_rows().empty());
}

TEST_F(StoreEpochTest, FencesEveryMemberAndReusesNoIdentifier) {
  const LeasedFile file = create_leased_file("frame");
  const proto::Grant grant = acquire_grant();
  ASSERT_EQ(write_extent(file, 0, 100, grant.arena_address()), kSuccess);
  EXPECT_EQ(run_command("begin_store_epoch {}"),
            ErrorCode::kFailedPrecondition);
  begin_epoch(1);

  EXPECT_THAT(machine.list_live_members(), IsEmpty());
  EXPECT_EQ(try_create(kRoot, "late"), ErrorCode::kFenced);
  EXPECT_EQ(get_attributes(file.inode_id).size(), 100);
  EXPECT_EQ(get_attributes(file.inode_id).data_version(), kBase);
  EXPECT_EQ(get_state().globals.scrub.pass_id, kBase);
  sender = join_member("first");
  EXPECT_GT(sender, kBase);
  EXPECT_EQ(create_inode(kRoot, "new"), (uint64_t{1} << kInodeEpochShift) + 1);
  EXPECT_GT(acquire_grant().epoch(), kBase);
}

TEST_F(StoreEpochTest, MoveBeforeAdoptionKeepsTheIndexesConsistent) {
  acquire_grant();
  begin_epoch(1);
  ASSERT_EQ(
      run_command("move_lun {server_name: 'new' server_address: 'new:1'}"),
      kSuccess);
  EXPECT_TRUE(get_state().indexes == build_indexes(get_state()));
}

// Version 0.2.0 has moved a LUN before and after its adoption. It keeps
// withholding the arena of `old_grant`, and the replay of 0.3.0 does not.
class MovesAroundAdoptionTest : public StoreEpochTest {
 public:
  void SetUp() override {
    rules_version = 1;
    const auto move_lun = [&](const std::string& name, uint64_t incarnation) {
      return run_command("move_lun {server_name: '$' attested_incarnation: $}",
                         name, incarnation);
    };
    old_grant = acquire_grant();
    begin_epoch(1);
    ASSERT_EQ(move_lun("first", 0), kSuccess);
    ASSERT_EQ(register_with_index(0, kBase), kSuccess);
    sender = join_member("third");
    new_grant = acquire_grant();
    // The arena of `old_grant` then has more free bytes, so 0.3.0 prefers it.
    ASSERT_EQ(commit_file("first", new_grant.arena_address()), kSuccess);
    const uint64_t incarnation = machine.find_lun(LunId{0})->incarnation();
    ASSERT_EQ(move_lun("second", incarnation), kSuccess);
    ASSERT_EQ(release_grant(new_grant), kSuccess);
    ASSERT_EQ(confirm_lun(0), kSuccess);
    ASSERT_EQ(run_command("release_lun {incarnation: $}", incarnation),
              kSuccess);
  }

  ErrorCode commit_file(const std::string& name, uint64_t address) {
    return write_extent(create_leased_file(name), 0, 100, address);
  }

  // Returns the first grant after an upgrade, before which 0.2.0 has given one.
  proto::Grant acquire_grant_after_upgrade() {
    acquire_grant();
    rules_version = 2;
    sender = join_member("fourth");
    return acquire_grant();
  }

  proto::Grant old_grant;
  proto::Grant new_grant;
};

TEST_F(MovesAroundAdoptionTest, ReplayGivesTheOriginalGrants) {
  EXPECT_EQ(acquire_grant().arena_address(), new_grant.arena_address());
  ASSERT_EQ(run_mutation("acquire_grant {}"), ErrorCode::kWouldBlock);
  rules_version = 2;
  EXPECT_EQ(acquire_grant().arena_address(), old_grant.arena_address());
}

TEST_F(MovesAroundAdoptionTest, CommitUnderAnotherReplayStopsThisOne) {
  acquire_grant_after_upgrade();
  // Version 0.3.0 has given the two grants in the other order.
  ASSERT_EQ(commit_file("second", new_grant.arena_address() + kArenaSize / 2),
            ErrorCode::kStaleGrant);
  EXPECT_TRUE(machine.check_replay().has_error(ErrorCode::kFailedPrecondition));
}

TEST_F(MovesAroundAdoptionTest, DelayedCommitDoesNotStopTheReplay) {
  const proto::Grant grant = acquire_grant_after_upgrade();
  ASSERT_EQ(commit_file("second", grant.arena_address()), kSuccess);
  ASSERT_EQ(release_grant(grant), kSuccess);
  ASSERT_EQ(commit_file("third", grant.arena_address() + kArenaSize / 2),
            ErrorCode::kStaleGrant);
  EXPECT_FALSE(machine.check_replay().has_error());
}

TEST_F(StoreEpochTest, CommitWithoutGrantDoesNotStopAnUnambiguousReplay) {
  const proto::Grant grant = acquire_grant();
  sender = join_member("third");
  ASSERT_EQ(
      write_extent(create_leased_file("frame"), 0, 100, grant.arena_address()),
      ErrorCode::kStaleGrant);
  EXPECT_FALSE(machine.check_replay().has_error());
}

TEST_F(StoreEpochTest, NextEpochSkipsTheInodeIdsOfALongLog) {
  constexpr uint64_t kIdCount = uint64_t{1} << kInodeEpochShift;
  EXPECT_EQ(get_next_store_epoch(1'000'000), 1);
  EXPECT_EQ(get_next_store_epoch(kIdCount - 1), 2);
  EXPECT_EQ(get_next_store_epoch(get_epoch_base(7) + 3 * kIdCount), 11);
}

TEST_F(StoreEpochTest, OnlyAdoptedAndUnusedLunsRegister) {
  const uint64_t incarnation = machine.find_lun(LunId{0})->incarnation();
  begin_epoch(1);
  EXPECT_EQ(run_command("confirm_lun {incarnation: $ log_index: $}",
                        incarnation, kBase),
            ErrorCode::kFailedPrecondition);
  // The backup lists LUN 0. LUN 1 was added after it, and LUN 2 is new.
  for (const uint64_t index : {uint64_t{0}, kBase - 1, get_epoch_base(2)}) {
    EXPECT_EQ(register_with_index(0, index), ErrorCode::kFailedPrecondition);
  }
  EXPECT_EQ(register_with_index(1, 500), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(register_with_index(0, kBase), kSuccess);
  EXPECT_EQ(register_with_index(1, kBase), kSuccess);
  EXPECT_EQ(register_with_index(2, 0), kSuccess);
  EXPECT_EQ(register_with_index(2, 0), kSuccess);

  begin_epoch(3);
  EXPECT_EQ(register_with_index(0, kBase + 5), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(register_with_index(0, get_epoch_base(3)), kSuccess);
}

}  // namespace
}  // namespace arenafs::metadata
