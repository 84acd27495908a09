#include <set>

#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

using enum ErrorCode;
using SpaceTest = StateTest;

TEST_F(SpaceTest, ArenaIsRegrantedOnlyAfterItsRevocationIsConfirmed) {
  const proto::Grant grant = acquire_grant();
  acquire_grant();
  ASSERT_EQ(release_grant(grant), kSuccess);
  const uint64_t revocation_index = get_index();
  ASSERT_EQ(effects.revoked_grants.size(), 1);
  EXPECT_TRUE(machine.needs_confirmation(LunId{0}));
  EXPECT_EQ(machine.get_pending_space().revoked_grant_count, 1);
  EXPECT_EQ(machine.get_lun_state(LunId{0}).opened_grants_size(), 1);

  const std::string confirm = "confirm_lun {incarnation: $ log_index: $}";
  const uint64_t old_incarnation = machine.find_lun(LunId{0})->incarnation();
  EXPECT_EQ(run_command(confirm, old_incarnation, revocation_index - 1),
            kSuccess);
  EXPECT_EQ(run_command(confirm, old_incarnation, kMaxUint64),
            kInvalidArgument);
  ASSERT_EQ(register_lun(0, 2), kSuccess);
  EXPECT_EQ(run_command(confirm, old_incarnation, revocation_index),
            kFailedPrecondition);
  EXPECT_EQ(run_mutation("acquire_grant {}"), kWouldBlock);

  ASSERT_EQ(confirm_lun(0), kSuccess);
  EXPECT_EQ(effects.freed_bytes, kArenaSize);
  EXPECT_FALSE(machine.needs_confirmation(LunId{0}));
  EXPECT_EQ(acquire_grant().arena_address(), grant.arena_address());
  EXPECT_EQ(release_grant(grant), kSuccess);
  EXPECT_THAT(effects.revoked_grants, IsEmpty());
}

TEST_F(SpaceTest, OnlyItsHolderReleasesAGrant) {
  const proto::Grant grant = acquire_grant();
  sender = second_member;
  EXPECT_EQ(release_grant(grant), kStaleGrant);
  EXPECT_EQ(machine.list_open_grants(Generation{first_member}).size(), 1);
}

TEST_F(SpaceTest, NoSpaceMeansThatEveryByteIsReferenced) {
  const LeasedFile file = create_leased_file("f");
  constexpr uint64_t kFootprint = kArenaSize / 8;
  for (int arena = 0; arena < 2; ++arena) {
    const uint64_t first_address = acquire_grant().arena_address();
    for (uint64_t offset = 0; offset < kArenaSize; offset += kFootprint) {
      ASSERT_EQ(
          write_extent(file, first_address + offset,
                       get_data_capacity(kFootprint), first_address + offset),
          kSuccess);
    }
  }
  EXPECT_TRUE(machine.get_pending_space().is_empty());
  EXPECT_EQ(run_mutation("acquire_grant {}"), kNoSpace);
  ASSERT_EQ(remove_name(kRoot, "f"), kSuccess);
  EXPECT_EQ(run_mutation("acquire_grant {}"), kWouldBlock);
  reclaim_inode(file.inode_id);
  EXPECT_EQ(get_used_bytes(), 0);
  EXPECT_EQ(get_state().free_ranges.get_rows().size(), 2);
}

TEST_F(SpaceTest, GrantTakesTheLargestRangesOfAFragmentedArena) {
  const LeasedFile file = create_leased_file("f");
  const proto::Grant grant = acquire_grant();
  acquire_grant();
  for (uint64_t index = 1; index <= kMaxGrantRangeCount + 10; ++index) {
    ASSERT_EQ(
        write_extent(file, index, 1,
                     grant.arena_address() + (2 * index - 1) * kBlockSize),
        kSuccess);
  }
  release_grant(grant);
  confirm_lun(0);
  const proto::Grant regrant = acquire_grant();
  ASSERT_EQ(regrant.ranges_size(), kMaxGrantRangeCount);
  EXPECT_GT(regrant.ranges().rbegin()->length(), kArenaSize / 2);
}

TEST_F(SpaceTest, GrantsAreSpreadOverLunsAndHonourTheRequest) {
  register_lun(1, 10);
  register_lun(2, 10);
  std::set<LunId> lun_ids;
  for (int index = 0; index < 3; ++index) {
    sender = join_member(fmt::format("node{}", index));
    lun_ids.insert(get_lun_id(acquire_grant().arena_address()));
  }
  EXPECT_EQ(lun_ids.size(), 3);
  for (const char* options :
       {"preferred_lun_id: 2", "excluded_lun_ids: [0, 1, 99999]"}) {
    EXPECT_EQ(
        get_lun_id(
            get_result("acquire_grant {$}", options).grant().arena_address()),
        LunId{2});
  }
  EXPECT_EQ(run_mutation("acquire_grant {excluded_lun_ids: [0, 1, 2]}"),
            kWouldBlock);
}

TEST_F(SpaceTest, UntouchedArenasHaveNoRowsAndEmptiedOnesAreReused) {
  constexpr uint64_t kArenaCount = (uint64_t{1} << 52) / kArenaSize - 1;
  ASSERT_EQ(register_lun(kMaxLunCount - 1, kArenaCount), kSuccess);
  EXPECT_EQ(machine.get_status().usage().free_bytes(),
            (kArenaCount + 2) * kArenaSize);
  for (int round = 0; round < 3; ++round) {
    release_grant(get_result("acquire_grant {excluded_lun_ids: 0}").grant());
    confirm_lun(kMaxLunCount - 1);
  }
  EXPECT_EQ(get_state().arenas.get_rows().size(), 1);
}

TEST_F(SpaceTest, RegistrationIsValidated) {
  EXPECT_EQ(register_lun(0, 3), kFailedPrecondition);
  EXPECT_EQ(register_lun(1, 0), kInvalidArgument);
  EXPECT_EQ(register_lun(1, uint64_t{1} << 38), kInvalidArgument);
  EXPECT_EQ(register_lun(kMaxLunCount, 1), kInvalidArgument);

  proto::Command command;
  proto::RegisterLun& request = *command.mutable_register_lun();
  *request.mutable_lun() = *machine.find_lun(LunId{0});
  request.mutable_lun()->set_server_address("moved");
  EXPECT_EQ(apply_command(command), kFailedPrecondition);
  proto::Command release;
  release.mutable_release_lun()->set_incarnation(request.lun().incarnation());
  ASSERT_EQ(apply_command(release), kSuccess);
  request.set_require_same_address(true);
  EXPECT_EQ(apply_command(command), kFailedPrecondition);
  request.set_require_same_address(false);
  request.set_highest_seen_index(get_index() + 1);
  EXPECT_EQ(apply_command(command), kFailedPrecondition);
  EXPECT_EQ(apply_command(command), kSuccess);
  EXPECT_EQ(response.lun().incarnation(), get_index());
}

}  // namespace
}  // namespace arenafs::metadata
