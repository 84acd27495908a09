#include "metadata/compaction.h"
#include "metadata/directory_snapshots/catalog.h"
#include "metadata/directory_snapshots/saved_rows.h"
#include "metadata/findings.h"
#include "metadata/size_limit.h"
#include "metadata/space.h"
#include "metadata/tests/directory_snapshot_fixture.h"

namespace arenafs::metadata {
namespace {

using enum ErrorCode;
using ::testing::Contains;
using ::testing::SizeIs;

constexpr uint64_t kLength = kMiB;
constexpr uint64_t kFootprint = get_footprint(kLength);

// The file /shot/frame has one extent, at the start of the arena.
class ShotSnapshotTest : public DirectorySnapshotTest {
 public:
  ShotSnapshotTest() { write_file(frame_id, 0, kLength); }

  void remove_frame() {
    CHECK(remove_name(shot_id, "frame") == kSuccess);
    while (machine.is_unlinked(InodeId{frame_id})) reclaim_inode(frame_id);
  }
  // Gives the frame `count` further slices of one byte, from offset kLength on.
  void append_slices(uint64_t count) {
    const LeasedFile file = acquire_lease(frame_id);
    for (uint64_t first = 0; first < count; first += 1000) {
      std::vector<proto::Slice> slices(
          1000, make_slice(0, 1000, allocate_extent(1000)));
      for (uint64_t index = 0; index < slices.size(); ++index) {
        slices[index].set_file_offset(kLength + 2 * (first + index));
        slices[index].set_length(1);
        slices[index].set_extent_offset(index);
      }
      CHECK(commit_slices(file, kLength + 2 * count, slices) == kSuccess);
    }
  }
  std::vector<std::string> list_names() {
    std::vector<std::string> names;
    const proto::DirectorySnapshotResponse list =
        list_snapshots(get_state(), {});
    for (const auto& snapshot : list.snapshots())
      names.push_back(snapshot.name());
    return names;
  }

  uint64_t shot_id = create_directory(kRoot, "shot");
  uint64_t frame_id = create_inode(shot_id, "frame");
};

TEST_F(ShotSnapshotTest, RepairKeepsExtentThatOnlySnapshotReferences) {
  const uint64_t snapshot_id = create_snapshot(shot_id, "a");
  const TreeCopy expected = copy_tree(0, shot_id);
  remove_frame();
  ASSERT_EQ(release_grant(grant), kSuccess);
  ASSERT_EQ(confirm_lun(0), kSuccess);
  ASSERT_EQ(run_mutation("scrub {claim_orphans {arena_epoch: $ ranges "
                         "{address: $ length: $}}}",
                         grant.epoch(), grant.arena_address(), kFootprint),
            kFailedPrecondition);
  EXPECT_EQ(copy_tree(snapshot_id, shot_id), expected);
  EXPECT_EQ(get_used_bytes(), kFootprint);
  EXPECT_EQ(get_usage(get_state()).snapshot_bytes(), kFootprint);
  EXPECT_EQ(get_directory_usage(shot_id).used_bytes(), 0);
  EXPECT_EQ(get_directory_usage(shot_id).snapshot_bytes(), kLength);

  delete_snapshot(snapshot_id);
  prune_snapshots();
  EXPECT_EQ(get_used_bytes(), 0);
  expect_no_saved_rows();
}

TEST_F(ShotSnapshotTest, FullArrayWaitsForDeletedSnapshot) {
  const LeasedFile file = acquire_lease(frame_id);
  const auto fill_range = [&](uint64_t address, uint64_t end) {
    while (address < end) {
      const uint64_t footprint = std::min(end - address, 4 * kMiB);
      ASSERT_EQ(
          write_extent(file, address, get_data_capacity(footprint), address),
          kSuccess);
      address += footprint;
    }
  };
  fill_range(next_address, grant.arena_address() + kArenaSize);
  const uint64_t second_address = acquire_grant().arena_address();
  fill_range(second_address, second_address + kArenaSize);
  const uint64_t snapshot_id = create_snapshot(shot_id, "a");
  remove_frame();
  EXPECT_EQ(run_mutation("acquire_grant {}"), kNoSpace);
  delete_snapshot(snapshot_id);
  EXPECT_EQ(run_mutation("acquire_grant {}"), kWouldBlock);
}

TEST_F(ShotSnapshotTest, CompactionLeavesExtentsOfSnapshot) {
  ASSERT_EQ(run_mutation("set_attributes {inode_id: $ size: 1000}", frame_id),
            kSuccess);
  proto::ExtentMap plan;
  plan_compaction(get_state(), InodeId{frame_id}, 0, plan);
  ASSERT_THAT(plan.slices(), SizeIs(1));
  const uint64_t snapshot_id = create_snapshot(shot_id, "a");
  const TreeCopy expected = copy_tree(0, shot_id);

  proto::ExtentMap later_plan;
  plan_compaction(get_state(), InodeId{frame_id}, 0, later_plan);
  EXPECT_THAT(later_plan.slices(), IsEmpty());
  const proto::MutationResult result = get_result(
      "commit {inode_id: $ slices {$} replaced_slices {$}}", frame_id,
      make_slice(0, 1000, allocate_extent(1000)).ShortDebugString(),
      plan.slices(0).ShortDebugString());
  EXPECT_THAT(result.skipped_slice_indexes(), ElementsAre(0));
  EXPECT_EQ(copy_tree(snapshot_id, shot_id), expected);
  EXPECT_EQ(get_used_bytes(), kFootprint);
}

TEST_F(ShotSnapshotTest, FindingNamesFileInSnapshot) {
  const proto::Extent extent =
      get_inode(frame_id).extent_map().slices(0).extent();
  create_snapshot(shot_id, "a");
  delete_snapshot(create_snapshot(shot_id, "b"));
  remove_frame();
  ASSERT_EQ(run_mutation("report_damage {extent {$} length: 65536}",
                         extent.ShortDebugString()),
            kSuccess);
  const proto::FindingPage page = list_findings(get_state(), {});
  ASSERT_THAT(page.findings(), SizeIs(1));
  EXPECT_EQ(page.findings(0).path(), "/shot/.snapshots/a/frame");
}

TEST_F(ShotSnapshotTest, PagesAdvanceOverLaterKeysAndPruningIsBounded) {
  const TreeCopy expected = copy_tree(0, shot_id);
  const uint64_t old_id = create_snapshot(shot_id, "old");
  const uint64_t middle_id = create_snapshot(shot_id, "middle");
  for (int index = 0; index < 9000; ++index)
    create_inode(shot_id, std::to_string(index));
  append_slices(9000);
  const uint64_t new_id = create_snapshot(shot_id, "new");
  EXPECT_EQ(copy_tree(old_id, shot_id), expected);
  EXPECT_EQ(copy_tree(new_id, shot_id), copy_tree(0, shot_id));

  // The rows move to the old snapshot while the diff reads them.
  delete_snapshot(middle_id);
  EXPECT_THAT(
      list_changed_paths(old_id, new_id,
                         [&] { run_command("directory_snapshot {prune {}}"); }),
      SizeIs(9002));
  prune_snapshots();
  EXPECT_EQ(copy_tree(old_id, shot_id), expected);
  delete_snapshot(old_id);
  EXPECT_GE(prune_snapshots(), 18000 / kPruneRowLimit);
}

TEST_F(ShotSnapshotTest, PendingHoleStaysHidden) {
  append_slices(kMaxErasedSliceCount / 1000 * 1000 + 2000);
  const LeasedFile file = acquire_lease(frame_id);
  const auto punch_hole = [&] {
    return get_result(
               "commit {inode_id: $ lease_epoch: $ slices {file_offset: $ "
               "length: $}}",
               frame_id, file.lease_epoch, kLength, kLength)
        .is_partial();
  };
  ASSERT_TRUE(punch_hole());
  const TreeCopy expected = copy_tree(0, shot_id);
  const uint64_t snapshot_id = create_snapshot(shot_id, "a");
  EXPECT_EQ(copy_tree(snapshot_id, shot_id), expected);
  ASSERT_FALSE(punch_hole());
  EXPECT_EQ(copy_tree(snapshot_id, shot_id), expected);
}

TEST_F(ShotSnapshotTest, ExtentMapStartsWithSpanningSlice) {
  const uint64_t snapshot_id = create_snapshot(shot_id, "a");
  for (const uint64_t offset : {1000, 5000}) write_file(frame_id, offset, 1000);
  const proto::QueryResult result =
      run_query(
          "snapshot_id: $ get_inode {inode_id: $ extent_map_offset: 9000}",
          snapshot_id, frame_id)
          .result.get_value();
  ASSERT_THAT(result.extent_map().slices(), SizeIs(1));
  EXPECT_EQ(result.extent_map().slices(0).length(), kLength);
}

TEST_F(ShotSnapshotTest, TemporaryFileLeavesOnlyItsDirectory) {
  create_snapshot(shot_id, "a");
  const uint64_t inode_id = create_inode(shot_id, "temporary");
  write_file(inode_id, 0, kLength);
  ASSERT_EQ(remove_name(shot_id, "temporary"), kSuccess);
  ASSERT_EQ(reclaim_inode(inode_id), kSuccess);
  EXPECT_EQ(get_state().snapshot_changes.get_rows().size(), 1);
  EXPECT_EQ(get_used_bytes(), kFootprint);
}

TEST_F(ShotSnapshotTest, BadRequestsAreRefused) {
  for (const std::string& name :
       {std::string(), std::string("."), std::string(".."), std::string("a/b"),
        std::string(256, 'x'), std::string(1, '\0')}) {
    EXPECT_EQ(try_create_snapshot(shot_id, name), kInvalidArgument);
  }
  EXPECT_EQ(try_create_snapshot(frame_id, "a"), kNotDirectory);
  EXPECT_EQ(try_create_snapshot(kUnknownId, "a"), kStaleInode);
  create_inode(kRoot, kSnapshotListName);
  EXPECT_EQ(try_create_snapshot(kRoot, "a"), kAlreadyExists);

  const std::string create =
      "state_size_limit: $ directory_snapshot {create {root_id: $ name: 'a' "
      "request_id: 7}}";
  EXPECT_EQ(run_command(create, compute_state_size(get_state()) + 1, shot_id),
            kNoSpace);
  ASSERT_EQ(run_command(create, 0, shot_id), kSuccess);
  const uint64_t snapshot_id = get_index();
  ASSERT_EQ(run_command(create, 0, shot_id), kSuccess);
  EXPECT_EQ(response.directory_snapshot().snapshots(0).id(), snapshot_id);
  EXPECT_EQ(try_create_snapshot(shot_id, "a"), kAlreadyExists);

  EXPECT_EQ(try_create(shot_id, kSnapshotListName), kReadOnly);
  remove_frame();
  EXPECT_EQ(remove_name(kRoot, "shot", /*is_directory=*/true), kNotEmpty);
  delete_snapshot(snapshot_id);
  EXPECT_THAT(effects.changed_keys,
              Contains(make_key(snapshot_id, kSnapshotKeyName)));
  EXPECT_EQ(get_code(run_query("snapshot_id: $ get_inode {inode_id: $}",
                               snapshot_id, frame_id)
                         .result),
            kStaleInode);
  EXPECT_EQ(remove_name(kRoot, "shot", /*is_directory=*/true), kSuccess);
}

TEST_F(ShotSnapshotTest, ScheduleKeepsOnePerPeriodAndExpiresOnlyItsOwn) {
  create_snapshot(shot_id, "manual");
  ASSERT_EQ(run_command("directory_snapshot {set_schedule {root_id: $ "
                        "period_seconds: 60 keep_count: 2}}",
                        shot_id),
            kSuccess);
  while (get_index() < 200) {
    ASSERT_EQ(
        run_command(
            "directory_snapshot {run_schedule {root_id: $ period_seconds: 60}}",
            shot_id),
        kSuccess);
  }
  EXPECT_THAT(list_names(), ElementsAre("manual", "1m-19700101T000200Z",
                                        "1m-19700101T000300Z"));
}

TEST_F(DirectorySnapshotTest, ExtentMapStartsWithTheSliceThatSpansItsOffset) {
  constexpr uint64_t kFileSize = 200;
  std::mt19937 random;
  const uint64_t file_id = create_inode(kRoot, "file");
  const auto list_first_slices = [&](uint64_t snapshot_id) {
    std::vector<std::string> slices;
    for (uint64_t offset = 0; offset < kFileSize; ++offset) {
      const proto::ExtentMap map =
          run_query(
              "snapshot_id: $ get_inode {inode_id: $ extent_map_offset: $}",
              snapshot_id, file_id, offset)
              .result.get_value()
              .extent_map();
      slices.push_back(
          map.slices().empty() ? "" : map.slices(0).SerializeAsString());
    }
    return slices;
  };
  std::map<uint64_t, std::vector<std::string>> expected_slices;
  for (int step = 0; step < 40; ++step) {
    for (int count = 0; count < 3; ++count)
      write_file(file_id, random() % kFileSize, 1 + random() % 40);
    for (const auto& [snapshot_id, slices] : expected_slices)
      ASSERT_EQ(list_first_slices(snapshot_id), slices) << "step=" << step;
    expected_slices[create_snapshot(kRoot, std::to_string(step))] =
        list_first_slices(0);
    if (expected_slices.size() < 5) continue;
    const auto deleted = std::next(expected_slices.begin(), random() % 5);
    delete_snapshot(deleted->first);
    expected_slices.erase(deleted);
    if (random() % 2 == 0) prune_snapshots();
  }
}

}  // namespace
}  // namespace arenafs::metadata
