#include <array>
#include <deque>

#include "metadata/space.h"
#include "metadata/striping.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

// LUNs 1 and 2 have a server each. Grants exclude the fixture's LUN 0.
class PlacementTest : public StateTest {
 protected:
  static constexpr uint64_t kArenaCount = 1000;

  PlacementTest() {
    for (const uint32_t lun_id : {1, 2})
      add_lun(lun_id, std::to_string(lun_id));
  }

  void add_lun(uint32_t lun_id, std::string server_name) {
    register_lun(lun_id, kArenaCount);
    get_state().luns.edit_row(LunId{lun_id}).server_name =
        std::move(server_name);
  }

  // Each grant goes to a new member.
  void acquire_grants(int count, std::string_view options = "") {
    for (; count > 0; --count) {
      sender = join_member(fmt::format("node{}", get_index()));
      const proto::Grant grant =
          get_result("acquire_grant {excluded_lun_ids: 0 $}", options).grant();
      const uint32_t lun_id = to_integer(get_lun_id(grant.arena_address()));
      open_grants_.at(lun_id).push_back(grant);
    }
  }

  void release_oldest_grant(uint32_t lun_id) {
    sender = open_grants_.at(lun_id).front().generation();
    ASSERT_EQ(release_grant(open_grants_.at(lun_id).front()), kSuccess);
    open_grants_.at(lun_id).pop_front();
  }

  // By LUN.
  std::array<std::deque<proto::Grant>, 4> open_grants_;
};

TEST_F(PlacementTest, ServerThatFinishesNoGrantGetsNoFurtherOne) {
  acquire_grants(4);
  for (int round = 0; round < 10; ++round) {
    release_oldest_grant(1);
    acquire_grants(1);
    ASSERT_EQ(open_grants_[2].size(), 2);
  }
}

TEST_F(PlacementTest, GrantsOfIdleMembersDoNotCount) {
  acquire_grants(8);
  while (!open_grants_[1].empty()) release_oldest_grant(1);
  // Each command advances the time by a second.
  for (int second = 0; second < 100; ++second) confirm_lun(1);
  acquire_grants(4);
  EXPECT_EQ(open_grants_[1].size(), 2);
}

TEST_F(PlacementTest, LunsOfOneServerShareItsGrants) {
  add_lun(3, "2");
  acquire_grants(12);
  EXPECT_EQ(open_grants_[1].size(), 6);
  EXPECT_EQ(open_grants_[2].size(), 3);
}

TEST_F(PlacementTest, GrantsAreProportionalToFreeSpace) {
  constexpr uint64_t kUsedBytes = (kArenaCount / 2 + 1) * kArenaSize;
  add_used_bytes(get_state(), LunId{1}, kUsedBytes);
  acquire_grants(18);
  EXPECT_EQ(open_grants_[1].size(), 6);
  add_used_bytes(get_state(), LunId{1}, -kUsedBytes);
}

TEST_F(PlacementTest, GrantsAreProportionalToFreeSpaceOfNearlyFullLuns) {
  // 76% and 88% full: 4 and 2 unused levels of 16.
  constexpr std::array<uint64_t, 3> kUsedBytes = {0, 760 * kArenaSize,
                                                  880 * kArenaSize};
  for (const uint32_t lun_id : {1, 2})
    add_used_bytes(get_state(), LunId{lun_id}, kUsedBytes.at(lun_id));
  acquire_grants(18);
  EXPECT_EQ(open_grants_[1].size(), 12);
  for (const uint32_t lun_id : {1, 2})
    add_used_bytes(get_state(), LunId{lun_id}, -kUsedBytes.at(lun_id));
}

TEST_F(PlacementTest, GrantsAreProportionalToRates) {
  acquire_grants(20, "lun_rates {lun_id: 1 percent: 25}");
  EXPECT_EQ(open_grants_[1].size(), 4);
}

TEST_F(PlacementTest, StripesFollowServerCountAndMetadataLimit) {
  EXPECT_EQ(compute_striping(get_state(), 0).stripe_size(), 16 * kMiB);
  for (uint32_t lun_id = 3; lun_id < 32; ++lun_id)
    add_lun(lun_id, std::to_string(lun_id));
  EXPECT_EQ(compute_striping(get_state(), 0).stripe_size(), kMiB);
  // The capacity is 1.9 TiB: 500,000 extents of 4 MiB, with 66 MiB of state.
  EXPECT_EQ(compute_striping(get_state(), 256 * kMiB).stripe_size(), 4 * kMiB);
  EXPECT_EQ(compute_striping(get_state(), kMiB).stripe_size(), 16 * kMiB);
}

TEST_F(PlacementTest, GrantsOfAllMembersFitIntoUnusedSpace) {
  EXPECT_EQ(compute_striping(get_state(), 0).grant_count(), 3);
  constexpr uint64_t kUsedBytes = kArenaCount * kArenaSize;
  for (const uint32_t lun_id : {1, 2})
    add_used_bytes(get_state(), LunId{lun_id}, kUsedBytes);
  for (int index = 0; index < 8; ++index)
    join_member(fmt::format("node{}", index));
  EXPECT_EQ(compute_striping(get_state(), 0).grant_count(), 0);
  for (const uint32_t lun_id : {1, 2})
    add_used_bytes(get_state(), LunId{lun_id}, -kUsedBytes);
}

}  // namespace
}  // namespace arenafs::metadata
