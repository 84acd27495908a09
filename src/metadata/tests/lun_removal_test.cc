#include "metadata/lun_removal.h"

#include "metadata/tests/directory_snapshot_fixture.h"

namespace arenafs::metadata {
namespace {

constexpr uint64_t kLength = 8192;

// LUN 0 has the fixture's grant, and LUN 1 takes its extents.
class LunRemovalTest : public DirectorySnapshotTest {
 public:
  LunRemovalTest() { CHECK(register_lun(1, 2, /*uuid=*/1) == kSuccess); }

  ErrorCode run_step(const std::string& step, uint32_t lun_id = 0) {
    return run_command("remove_luns {step: $ lun_ids: $}", step, lun_id);
  }

  proto::Mutation make_move(uint64_t target_address) {
    proto::Mutation mutation;
    proto::MoveExtent& move = *mutation.mutable_move_extent();
    *move.mutable_source() =
        run_query("list_extents_address: 0").result.get_value().extents(0);
    *move.mutable_target() = move.source();
    move.mutable_target()->set_address(target_address);
    move.mutable_target()->set_nonce(get_index());
    return mutation;
  }
};

TEST_F(LunRemovalTest, MovesLiveAndSavedSlices) {
  const uint64_t file_id = create_inode(1, "file");
  write_file(file_id, 0, kLength);
  const uint64_t snapshot_id = create_snapshot(1, "before");
  write_file(file_id, 0, kLength);
  const uint64_t unchanged_id = create_snapshot(1, "after");
  const uint64_t snapshot_bytes = get_state().indexes.snapshot_bytes;
  ASSERT_EQ(run_step("DRAIN"), kSuccess);
  EXPECT_EQ(run_step("FINISH"), ErrorCode::kBusy);
  ASSERT_EQ(release_grant(grant), kSuccess);
  EXPECT_EQ(run_step("FINISH"), ErrorCode::kBusy);

  const uint64_t first = acquire_grant().arena_address();
  const uint64_t second = first + get_footprint(kLength);
  ASSERT_EQ(get_lun_id(first), LunId{1});
  ASSERT_EQ(apply_mutation(make_move(first)), kSuccess);
  ASSERT_EQ(apply_mutation(make_move(second)), kSuccess);
  EXPECT_THAT(effects.changed_keys,
              testing::ElementsAre(CacheKey{InodeId{file_id}}));
  EXPECT_THAT(copy_inode(snapshot_id, file_id).contents,
              testing::HasSubstr(std::to_string(first)));
  EXPECT_THAT(copy_inode(0, file_id).contents,
              testing::HasSubstr(std::to_string(second)));
  EXPECT_THAT(list_changed_paths(unchanged_id, create_snapshot(1, "moved")),
              IsEmpty());
  EXPECT_EQ(get_state().indexes.snapshot_bytes, snapshot_bytes);

  ASSERT_EQ(run_step("FINISH"), kSuccess);
  EXPECT_EQ(run_step("FINISH"), kSuccess);
  EXPECT_EQ(register_lun(0, 2), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(register_lun(0, 2, /*uuid=*/2), kSuccess);
}

TEST_F(LunRemovalTest, MovesManySlicesInSteps) {
  constexpr uint64_t kSliceCount = 700;
  const LeasedFile file = create_leased_file("file");
  std::vector<proto::Slice> slices(
      kSliceCount, make_slice(0, kSliceCount, allocate_extent(kSliceCount)));
  for (uint64_t index = 0; index < kSliceCount; ++index) {
    slices[index].set_file_offset(2 * index);
    slices[index].set_extent_offset(index);
    slices[index].set_length(1);
  }
  ASSERT_EQ(commit_slices(file, 2 * kSliceCount, slices), kSuccess);
  ASSERT_EQ(run_step("DRAIN"), kSuccess);
  const proto::Mutation move = make_move(acquire_grant().arena_address());
  for (const bool is_partial : {true, false}) {
    ASSERT_EQ(apply_mutation(move), kSuccess);
    EXPECT_EQ(response.mutation_result().is_partial(), is_partial);
    EXPECT_THAT(machine.check_invariants(), IsEmpty());
  }
  EXPECT_EQ(apply_mutation(move), ErrorCode::kNotFound);
}

TEST_F(LunRemovalTest, RefusesInvalidMoves) {
  write_file(create_inode(1, "file"), 0, kLength);
  EXPECT_EQ(apply_mutation(make_move(next_address)),
            ErrorCode::kFailedPrecondition);
  ASSERT_EQ(run_step("DRAIN"), kSuccess);
  EXPECT_EQ(apply_mutation(make_move(make_address(LunId{1}, 4096))),
            ErrorCode::kStaleGrant);
  proto::Mutation shorter = make_move(acquire_grant().arena_address());
  shorter.mutable_move_extent()->mutable_target()->set_data_length(1);
  EXPECT_EQ(apply_mutation(shorter), ErrorCode::kInvalidArgument);
}

TEST_F(LunRemovalTest, KeepsOneLunAndCanBeCancelled) {
  EXPECT_EQ(run_step("DRAIN", 7), ErrorCode::kNotFound);
  ASSERT_EQ(run_step("DRAIN"), kSuccess);
  EXPECT_EQ(run_step("DRAIN", 1), ErrorCode::kNoSpace);
  ASSERT_EQ(run_step("CANCEL"), kSuccess);
  EXPECT_EQ(run_step("FINISH"), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(run_step("DRAIN", 1), kSuccess);
}

TEST_F(LunRemovalTest, NeedsTheRoomOfReachableLuns) {
  const auto drain_lun = [&] {
    return run_command("remove_luns {lun_ids: 0 unreachable_lun_ids: 1}");
  };
  EXPECT_EQ(drain_lun(), ErrorCode::kWouldBlock);
  ASSERT_EQ(register_lun(2, 2, /*uuid=*/2), kSuccess);
  EXPECT_EQ(drain_lun(), kSuccess);
}

TEST_F(LunRemovalTest, WithholdsMovedBlocksUntilTheirBackupsAreSuperseded) {
  const auto create_backup = [&] {
    run_command("open_checkpoint {is_backup: true}");
    run_command("record_backup {}");
  };
  const auto get_withheld_bytes = [&] {
    return machine.get_status().usage().withheld_bytes();
  };
  write_file(create_inode(1, "file"), 0, kLength);
  const uint64_t snapshot_id = create_snapshot(1, "metadata-0.backup");
  create_backup();
  ASSERT_EQ(run_step("DRAIN"), kSuccess);
  ASSERT_EQ(apply_mutation(make_move(acquire_grant().arena_address())),
            kSuccess);
  EXPECT_EQ(get_withheld_bytes(), 0);
  ASSERT_EQ(run_step("CANCEL"), kSuccess);
  EXPECT_EQ(get_withheld_bytes(), kArenaSize);
  create_backup();
  EXPECT_EQ(get_withheld_bytes(), kArenaSize);
  delete_snapshot(snapshot_id);
  EXPECT_EQ(get_withheld_bytes(), 0);
}

TEST_F(LunRemovalTest, BackupThatEndsDuringALaterOneKeepsItsMovedBlocks) {
  write_file(create_inode(1, "file"), 0, kLength);
  run_command("open_checkpoint {is_backup: true}");
  const uint64_t first_index = get_index();
  ASSERT_EQ(run_step("DRAIN"), kSuccess);
  ASSERT_EQ(apply_mutation(make_move(acquire_grant().arena_address())),
            kSuccess);
  ASSERT_EQ(run_step("CANCEL"), kSuccess);
  run_command("open_checkpoint {is_backup: true}");
  const uint64_t second_index = get_index();
  run_command("record_backup {log_index: $}", first_index);
  EXPECT_EQ(machine.get_status().usage().withheld_bytes(), kArenaSize);
  run_command("record_backup {log_index: $}", second_index);
  EXPECT_EQ(machine.get_status().usage().withheld_bytes(), 0);
}

TEST_F(LunRemovalTest, ConfirmsFenceThatOnlyTheRemovedLunDelayed) {
  ASSERT_EQ(run_step("DRAIN"), kSuccess);
  ASSERT_EQ(fence_member(first_member), kSuccess);
  ASSERT_EQ(confirm_lun(1), kSuccess);
  EXPECT_THAT(effects.confirmed_generations, IsEmpty());
  ASSERT_EQ(run_step("FINISH"), kSuccess);
  EXPECT_THAT(effects.confirmed_generations,
              testing::ElementsAre(Generation{first_member}));
}

}  // namespace
}  // namespace arenafs::metadata
