#include "metadata/operator_queries.h"

#include "metadata/events.h"
#include "metadata/findings.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

using OperatorQueriesTest = StateTest;

Result<proto::ArenaPage> read_page(const StateMachine& machine, uint32_t lun_id,
                                   uint64_t first_index) {
  return list_arenas(machine,
                     parse_message<proto::InspectRequest::Arenas>(
                         "lun_id: $ first_index: $", lun_id, first_index));
}

TEST_F(OperatorQueriesTest, ArenasHaveTheirUseAndOwner) {
  EXPECT_EQ(read_page(machine, 0, 0).get_value().used_percentages(), "");
  const proto::Grant grant = acquire_grant();
  ASSERT_EQ(write_extent(create_leased_file("frame"), 0, 8 * kMiB,
                         grant.arena_address()),
            kSuccess);
  sender = second_member;
  ASSERT_EQ(release_grant(acquire_grant()), kSuccess);

  const proto::ArenaPage page = read_page(machine, 0, 0).get_value();
  EXPECT_THAT(page.used_percentages(), ElementsAre(13, 0));
  ASSERT_EQ(page.owners_size(), 2);
  EXPECT_EQ(page.owners(0).ShortDebugString(), "name: \"first\"");
  EXPECT_EQ(page.owners(1).ShortDebugString(),
            "arena_index: 1 name: \"second\" is_revoked: true");
  EXPECT_EQ(read_page(machine, 0, kMaxUint64).get_value().used_percentages(),
            "");
  EXPECT_EQ(get_code(read_page(machine, UINT32_MAX, 0)), ErrorCode::kNotFound);
}

TEST_F(OperatorQueriesTest, PagesCoverEveryGrantedArenaOnce) {
  constexpr uint64_t kGrantCount = 20'000;
  ASSERT_EQ(register_lun(1, 2 * kGrantCount), kSuccess);
  for (uint64_t count = 0; count < kGrantCount + 2; ++count) {
    if (count % 8 == 0) sender = join_member(fmt::format("node-{}", count));
    acquire_grant();
  }
  uint64_t next_index = 0;
  int page_count = 0;
  for (; next_index < kGrantCount && page_count < 100; ++page_count) {
    const proto::ArenaPage page = read_page(machine, 1, next_index).get_value();
    EXPECT_EQ(page.used_percentages().size(), page.owners_size());
    for (const auto& owner : page.owners())
      ASSERT_EQ(owner.arena_index(), next_index++);
  }
  EXPECT_GE(next_index, kGrantCount);
  EXPECT_GT(page_count, 1);
}

TEST_F(OperatorQueriesTest, CountOfManyFindingsIsEstimated) {
  const proto::Grant grant = acquire_grant();
  const LeasedFile file = create_leased_file("frame");
  ASSERT_EQ(write_extent(file, 0, kMiB, grant.arena_address()), kSuccess);
  const auto add_findings = [&](uint32_t first_offset, uint32_t end_offset) {
    for (uint32_t offset = first_offset; offset < end_offset; ++offset) {
      get_state().findings.put_row({grant.arena_address(), offset},
                                   {.length = 1});
    }
  };
  // No file references these bytes.
  ASSERT_EQ(
      run_mutation("set_attributes {inode_id: $ size: 6000}", file.inode_id),
      kSuccess);
  add_findings(6000, 6010);
  add_findings(0, 4096);
  EXPECT_EQ(estimate_finding_count(get_state()), 4096);
  add_findings(4096, 6000);
  EXPECT_EQ(count_findings(get_state()), 6000);
  EXPECT_EQ(estimate_finding_count(get_state()), 6010);
}

TEST_F(OperatorQueriesTest, TimesOfEventsOutlastTheirLog) {
  const LeasedFile file = create_leased_file("frame");
  ASSERT_EQ(run_command("fence {generation: $}", second_member), kSuccess);
  const uint64_t fence_index = get_index();
  for (size_t count = 0; count < kMaxEventCount; ++count) {
    ASSERT_EQ(run_mutation("report_failed_close {inode_id: $}", file.inode_id),
              kSuccess);
  }
  SnapshotReader reader(machine);
  const proto::ClusterStatus status =
      load_chunks(read_chunks(reader)).get_value().get_status();
  EXPECT_EQ(status.failed_close_count(), kMaxEventCount);
  EXPECT_EQ(status.last_fence_time().seconds(), fence_index);
  EXPECT_EQ(status.last_failed_close_time().seconds(), get_index());
}

}  // namespace
}  // namespace arenafs::metadata
