#include "metadata/compaction.h"
#include "metadata/directory_totals.h"
#include "metadata/findings.h"
#include "metadata/scrub_queries.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

constexpr uint64_t kLength = 4 * kChecksumBlockSize;
constexpr uint64_t kFootprint = get_footprint(kLength);

// The file "/f" has two adjacent extents at the start of an arena.
class ScrubStateTest : public StateTest {
 public:
  ScrubStateTest() {
    for (uint64_t index = 0; index < 2; ++index) {
      slices.push_back(
          make_slice(index * kLength, kLength, address + index * kFootprint));
      CHECK(commit_slices(file, 2 * kLength, {slices.back()}) == kSuccess);
    }
  }

  void close_grant(const proto::Grant& open_grant) {
    CHECK(release_grant(open_grant) == kSuccess);
    CHECK(confirm_lun(0) == kSuccess);
  }
  ErrorCode claim_range(uint64_t epoch, uint64_t start, uint64_t length) {
    return run_mutation(
        "scrub {claim_orphans {arena_epoch: $ ranges {address: $ length: $}}}",
        epoch, start, length);
  }
  ErrorCode record_damage(uint64_t log_index, const std::string& damages) {
    return run_mutation(
        "scrub {record_verification {extent {$} log_index: $ $}}",
        slices[1].extent().ShortDebugString(), log_index, damages);
  }
  ErrorCode report_damage() {
    return run_mutation("report_damage {extent {$} length: $}",
                        slices[1].extent().ShortDebugString(), kLength);
  }
  std::vector<std::string> describe_findings() {
    std::vector<std::string> descriptions;
    const proto::FindingPage page = list_findings(get_state(), {});
    for (const proto::Finding& finding : page.findings()) {
      descriptions.push_back(fmt::format("{} {} {}", finding.path(),
                                         finding.offset(), finding.length()));
    }
    return descriptions;
  }
  // Verifies one batch of one extent, and returns its address or zero.
  uint64_t advance_cursor() {
    proto::ScrubRequest::ListPassExtents request;
    request.set_pass_id(get_state().globals.scrub.pass_id);
    const proto::ExtentBatch batch = list_pass_extents(get_state(), request);
    run_mutation(
        "scrub {advance_cursor {pass_id: $ position: $ next_position: $}}",
        request.pass_id(), batch.position(), batch.next_position());
    return batch.entries().empty() ? 0 : batch.entries(0).extent().address();
  }

  LeasedFile file = create_leased_file("f");
  proto::Grant grant = acquire_grant();
  uint64_t address = grant.arena_address();
  uint64_t free_address = address + 2 * kFootprint;
  std::vector<proto::Slice> slices;
};

TEST_F(ScrubStateTest, ClaimRequiresUnreferencedSpaceAndUnchangedArena) {
  constexpr ErrorCode kRefused = ErrorCode::kFailedPrecondition;
  EXPECT_EQ(claim_range(grant.epoch(), free_address, kBlockSize), kRefused);
  ASSERT_EQ(release_grant(grant), kSuccess);
  EXPECT_EQ(claim_range(grant.epoch(), free_address, kBlockSize), kRefused);
  ASSERT_EQ(confirm_lun(0), kSuccess);
  EXPECT_EQ(claim_range(grant.epoch() - 1, free_address, kBlockSize), kRefused);
  EXPECT_EQ(claim_range(grant.epoch(), address, kBlockSize), kRefused);
  EXPECT_EQ(claim_range(grant.epoch(), free_address - kBlockSize, kLength),
            kRefused);
  for (const uint64_t length : {uint64_t{0}, uint64_t{1}, kArenaSize}) {
    EXPECT_EQ(claim_range(grant.epoch(), free_address, length),
              ErrorCode::kInvalidArgument);
  }
  ASSERT_EQ(claim_range(grant.epoch(), free_address, kBlockSize), kSuccess);
  EXPECT_EQ(response.mutation_result().grant().ranges(0).length(), kBlockSize);
}

TEST_F(ScrubStateTest, ClaimRecoversLeakedSpace) {
  close_grant(grant);
  State& state = get_state();
  state.free_ranges.erase_row(free_address);
  const SliceKey key{InodeId{file.inode_id}, kLength};
  state.slices.erase_row(key);
  state.extent_owners.erase_row({address + kFootprint, key});
  state.inodes.edit_row(key.inode_id).mapped_bytes -= kLength;
  add_file_bytes(state, key.inode_id, -kLength);
  ASSERT_FALSE(machine.check_invariants().empty());

  ASSERT_EQ(
      claim_range(grant.epoch(), address + kFootprint, kArenaSize - kFootprint),
      kSuccess);
  close_grant(proto::Grant(response.mutation_result().grant()));
  EXPECT_EQ(get_used_bytes(), kFootprint);
}

TEST_F(ScrubStateTest, VerificationNarrowsAndClosesFindingOfReader) {
  const uint64_t index_before_report = get_index();
  ASSERT_EQ(report_damage(), kSuccess);
  const int64_t report_seconds = static_cast<int64_t>(get_index());
  EXPECT_EQ(record_damage(index_before_report, ""), kSuccess);
  EXPECT_THAT(describe_findings(), ElementsAre("/f 262144 262144"));

  EXPECT_EQ(record_damage(get_index(), "damages {length: 65536}"), kSuccess);
  EXPECT_EQ(report_damage(), kSuccess);
  EXPECT_THAT(describe_findings(), ElementsAre("/f 262144 65536"));
  EXPECT_EQ(list_findings(get_state(), {}).findings(0).time().seconds(),
            report_seconds);

  EXPECT_EQ(record_damage(get_index(), "damages {length: 262145}"),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(record_damage(get_index(), ""), kSuccess);
  EXPECT_THAT(describe_findings(), IsEmpty());
}

TEST_F(ScrubStateTest, FindingsOfSharedExtentSpanPages) {
  constexpr int kSliceCount = 8000;
  std::vector<proto::Slice> parts(kSliceCount,
                                  make_slice(0, kLength, free_address));
  for (int index = 0; index < kSliceCount; ++index) {
    parts[index].set_file_offset(2 * index);
    parts[index].set_length(1);
  }
  ASSERT_EQ(
      commit_slices(create_leased_file(std::string(200, 'n')), kLength, parts),
      kSuccess);
  slices[1] = parts[0];
  ASSERT_EQ(report_damage(), kSuccess);

  proto::FindingPage page = list_findings(get_state(), {});
  ASSERT_TRUE(page.has_next_cursor());
  int finding_count = page.findings_size();
  while (page.has_next_cursor()) {
    page = list_findings(get_state(), page.next_cursor());
    EXPECT_EQ(page.findings(0).offset(), 2U * finding_count);
    finding_count += page.findings_size();
  }
  EXPECT_EQ(finding_count, kSliceCount);
}

TEST_F(ScrubStateTest, RestartedPassWrapsAroundAndSkipsNewerExtents) {
  ASSERT_EQ(run_command("control_scrub {start_pass: true}"), kSuccess);
  EXPECT_EQ(advance_cursor(), address);
  ASSERT_EQ(run_command("control_scrub {start_pass: true}"), kSuccess);
  const uint64_t pass_id = get_index();
  ASSERT_EQ(write_extent(file, 2 * kLength, kLength, free_address), kSuccess);
  EXPECT_EQ(advance_cursor(), address + kFootprint);
  EXPECT_EQ(advance_cursor(), 0U);
  EXPECT_EQ(advance_cursor(), address);
  EXPECT_THAT(get_state().scrub_cursors.get_rows(), IsEmpty());

  const ScrubRow& scrub = get_state().globals.scrub;
  run_mutation("scrub {finish_check {pass_id: $}}", pass_id - 1);
  EXPECT_EQ(scrub.completed_pass_id, 0U);
  run_mutation("scrub {finish_check {pass_id: $}}", pass_id);
  EXPECT_EQ(scrub.completed_pass_id, pass_id);
}

TEST_F(ScrubStateTest, RoundRepeatsFinishedLunAndDoesNotDelayPass) {
  constexpr int64_t kLateTimeNs = int64_t{1} << 60;
  ASSERT_EQ(run_command("control_scrub {start_pass: true}"), kSuccess);
  const ScrubRow& scrub = get_state().globals.scrub;
  const uint64_t pass_id = scrub.pass_id;
  EXPECT_FALSE(is_round_due(get_state(), kLateTimeNs));
  while (!list_pending_luns(get_state()).empty()) advance_cursor();
  EXPECT_FALSE(is_round_due(get_state(), get_index() * 1'000'000'000));
  EXPECT_TRUE(is_round_due(get_state(), kLateTimeNs));

  ASSERT_EQ(write_extent(file, 2 * kLength, kLength, free_address), kSuccess);
  run_mutation("scrub {start_round {previous_round_id: $}}", pass_id);
  EXPECT_EQ(scrub.pass_id, pass_id);
  EXPECT_EQ(advance_cursor(), address);
  EXPECT_EQ(advance_cursor(), address + kFootprint);
  EXPECT_EQ(advance_cursor(), free_address);

  run_mutation("scrub {start_round {previous_round_id: $}}",
               get_round_id(scrub));
  EXPECT_EQ(advance_cursor(), address);
  run_mutation("scrub {finish_check {pass_id: $}}", pass_id);
  EXPECT_EQ(scrub.completed_pass_id, pass_id);
  EXPECT_THAT(get_state().scrub_cursors.get_rows(), IsEmpty());
}

TEST_F(ScrubStateTest, ClaimTouchesArenaThatWasNeverGranted) {
  const uint64_t untouched_address = address + kArenaSize;
  EXPECT_EQ(claim_range(/*epoch=*/1, untouched_address, kBlockSize),
            ErrorCode::kFailedPrecondition);
  EXPECT_EQ(get_state().arenas.get_rows().size(), 1U);
  ASSERT_EQ(claim_range(/*epoch=*/0, untouched_address, kBlockSize), kSuccess);
  close_grant(proto::Grant(response.mutation_result().grant()));
  EXPECT_EQ(get_state().arenas.get_rows().size(), 2U);
  EXPECT_THAT(machine.check_invariants(), IsEmpty());
}

TEST_F(ScrubStateTest, CompactionSkipsFileThatIsUnchangedSinceBackup) {
  const auto count_skipped_slices = [&] {
    proto::Commit request;
    request.set_inode_id(file.inode_id);
    *request.add_slices() = make_slice(0, kLength, free_address);
    *request.add_replaced_slices() = slices[0];
    proto::MutationResult result;
    const Context context{.state = get_state(),
                          .effects = effects,
                          .rules_version = kRulesVersion};
    EXPECT_FALSE(resolve_compaction(context, request, result).has_error());
    return result.skipped_slice_indexes_size();
  };
  ASSERT_EQ(run_command("open_checkpoint {}"), kSuccess);
  EXPECT_EQ(count_skipped_slices(), 0);
  ASSERT_EQ(run_command("open_checkpoint {is_backup: true}"), kSuccess);
  EXPECT_EQ(count_skipped_slices(), 1);
  ASSERT_EQ(write_extent(file, 2 * kLength, kLength, free_address), kSuccess);
  EXPECT_EQ(count_skipped_slices(), 0);
}

}  // namespace
}  // namespace arenafs::metadata
