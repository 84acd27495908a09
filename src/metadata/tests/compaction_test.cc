#include "metadata/compaction.h"

#include "metadata/extent_map.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

using enum ErrorCode;
using ::testing::SizeIs;

class CompactionTest : public StateTest {
 public:
  uint64_t allocate_extent(uint64_t length) {
    return std::exchange(next_address, next_address + get_footprint(length));
  }

  // Writes `count` slices, each with its own extent, `stride` bytes apart.
  void write_slices(uint64_t offset, uint64_t length, uint64_t count = 1,
                    uint64_t stride = 0) {
    for (uint64_t index = 0; index < count; ++index) {
      ASSERT_EQ(write_extent(file, offset + index * std::max(stride, length),
                             length, allocate_extent(length)),
                kSuccess);
    }
  }

  void punch_hole(uint64_t offset, uint64_t length) {
    get_result(
        "commit {inode_id: $ lease_epoch: $ slices {file_offset: $ length: $}}",
        file.inode_id, file.lease_epoch, offset, length);
  }

  void copy_range(LeasedFile target, uint64_t target_offset, uint64_t length) {
    get_result(
        "copy_range {source_id: $ target_id: $ lease_epoch: $ target_offset: $ "
        "length: $}",
        file.inode_id, target.inode_id, target.lease_epoch, target_offset,
        length);
  }

  proto::ExtentMap make_plan(uint64_t offset = 0) {
    proto::ExtentMap plan;
    plan_compaction(get_state(), InodeId{file.inode_id}, offset, plan);
    return plan;
  }

  // Plans as if only `free_bytes` of the array were free.
  proto::ExtentMap make_plan_with_free_bytes(uint64_t free_bytes) {
    Globals& globals = get_state().globals;
    const uint64_t used_bytes =
        std::exchange(globals.used_bytes, globals.capacity_bytes - free_bytes);
    proto::ExtentMap plan = make_plan();
    globals.used_bytes = used_bytes;
    return plan;
  }

  // Returns the compaction that moves `plan` to one new extent.
  proto::Mutation make_compaction(const proto::ExtentMap& plan) {
    uint64_t length = 0;
    for (const proto::Slice& slice : plan.slices()) length += slice.length();
    const proto::Slice whole = make_slice(0, length, allocate_extent(length));
    proto::Mutation mutation;
    proto::Commit& commit = *mutation.mutable_commit();
    commit.set_inode_id(file.inode_id);
    *commit.mutable_replaced_slices() = plan.slices();
    *commit.mutable_slices() = plan.slices();
    for (uint64_t offset = 0; proto::Slice & slice : *commit.mutable_slices()) {
      *slice.mutable_extent() = whole.extent();
      slice.set_extent_offset(std::exchange(offset, offset + slice.length()));
    }
    return mutation;
  }

  int get_slice_count() const {
    return get_inode(file.inode_id).extent_map().slices_size();
  }

  uint64_t next_address = acquire_grant().arena_address();
  LeasedFile file = create_leased_file("f");
};

TEST_F(CompactionTest, BackupWithOnlyATimeProtectsUnchangedFiles) {
  write_slices(0, 100, 32);
  Time& backup_time = get_state().globals.event_summary.last_backup_time;
  backup_time = get_state().inodes.get_row(InodeId{file.inode_id}).change_time;
  EXPECT_THAT(make_plan().slices(), SizeIs(0));
  --backup_time.seconds;
  EXPECT_THAT(make_plan().slices(), SizeIs(32));
}

TEST_F(CompactionTest, BackupWithOnlyATimeDoesNotSkipALoggedCompaction) {
  write_slices(0, 100, 32);
  const proto::Mutation compaction = make_compaction(make_plan());
  get_state().globals.event_summary.last_backup_time =
      get_state().inodes.get_row(InodeId{file.inode_id}).change_time;
  ASSERT_EQ(apply_mutation(compaction), kSuccess);
  EXPECT_EQ(get_slice_count(), 1);
}

TEST_F(CompactionTest, RunNeeds32AdjacentSlices) {
  write_slices(0, 100, 31);
  write_slices(3101, 100);
  EXPECT_THAT(make_plan().slices(), IsEmpty());
  write_slices(3100, 1);
  EXPECT_THAT(make_plan().slices(), SizeIs(33));
  EXPECT_EQ(make_plan().end_offset(), kMaxFileSize);
}

TEST_F(CompactionTest, RunCopiesAtMost64KiBPerSlice) {
  write_slices(0, 64 * kKiB + 1, 40);
  EXPECT_THAT(make_plan().slices(), IsEmpty());
  write_slices(8 * kMiB, 64 * kKiB, 40);
  EXPECT_THAT(make_plan().slices(), SizeIs(40));
}

TEST_F(CompactionTest, ShortSlicesAfterLongOnesAreARun) {
  write_slices(0, 512 * kKiB, 32);
  write_slices(16 * kMiB, 100, 40);
  const proto::ExtentMap plan = make_plan();
  ASSERT_THAT(plan.slices(), SizeIs(40));
  EXPECT_EQ(plan.slices(0).file_offset(), 16 * kMiB);
}

TEST_F(CompactionTest, ExtentIsVacatedWhenMoreThanHalfIsUnused) {
  write_slices(0, 2 * kMiB);
  punch_hole(0, kMiB);
  EXPECT_FALSE(response.mutation_result().has_sparse_range());
  EXPECT_THAT(make_plan().slices(), IsEmpty());
  punch_hole(kMiB, 1);
  EXPECT_EQ(response.mutation_result().sparse_range().address(), kMiB + 1);
  EXPECT_THAT(make_plan().slices(), SizeIs(1));
}

TEST_F(CompactionTest, ExtentWithLessThan256KiBUnusedStays) {
  write_slices(0, 256 * kKiB);
  punch_hole(1, kMiB);
  EXPECT_THAT(make_plan().slices(), IsEmpty());
}

TEST_F(CompactionTest, SparseRangeReachesSlicesFarFromTheChange) {
  proto::Slice near = make_slice(0, kMiB, allocate_extent(kMiB));
  proto::Slice far = near;
  far.set_file_offset(kGiB);
  far.set_length(100);
  ASSERT_EQ(commit_slices(file, 2 * kGiB, {near, far}), kSuccess);
  punch_hole(0, kMiB);
  EXPECT_EQ(response.mutation_result().sparse_range().address(), kGiB);
}

TEST_F(CompactionTest, SharedExtentsStay) {
  write_slices(0, kMiB);
  write_slices(kMiB, 100, 40);
  const LeasedFile copy = create_leased_file("copy");
  punch_hole(100, kMiB - 100);
  EXPECT_THAT(make_plan().slices(), SizeIs(41));
  copy_range(copy, 0, 2 * kMiB);
  EXPECT_THAT(make_plan().slices(), IsEmpty());
  ASSERT_EQ(remove_name(kRoot, "copy"), kSuccess);
  ASSERT_EQ(reclaim_inode(copy.inode_id), kSuccess);
  EXPECT_THAT(make_plan().slices(), SizeIs(41));
}

TEST_F(CompactionTest, RunThatIsCopiedWithinItsFileStays) {
  write_slices(0, 100, 40);
  copy_range(file, kMiB, 4000);
  EXPECT_THAT(make_plan().slices(), IsEmpty());
}

TEST_F(CompactionTest, PlanHoldsAtMostOneExtentOfData) {
  write_slices(0, 64 * kKiB, 300);
  EXPECT_THAT(make_plan().slices(), SizeIs(256));
  EXPECT_EQ(make_plan().end_offset(), 16 * kMiB);
  EXPECT_THAT(make_plan(16 * kMiB).slices(), SizeIs(44));
}

TEST_F(CompactionTest, PlanExaminesAtMost4096Slices) {
  write_slices(0, 1, 4200);
  EXPECT_THAT(make_plan().slices(), SizeIs(4096));
  EXPECT_EQ(make_plan().end_offset(), 4096);
  EXPECT_THAT(make_plan(4096).slices(), SizeIs(104));
}

TEST_F(CompactionTest, PlanUsesAtMostHalfOfTheFreeSpace) {
  write_slices(0, 32 * kKiB, 64);
  EXPECT_THAT(make_plan_with_free_bytes(kMiB).slices(), SizeIs(16));
  EXPECT_THAT(make_plan_with_free_bytes(0).slices(), IsEmpty());
  EXPECT_EQ(make_plan_with_free_bytes(0).end_offset(), kMaxFileSize);
}

TEST_F(CompactionTest, NearlyFullArrayRewritesOnlyExtentsThatItFrees) {
  write_slices(0, 8 * kMiB);
  write_slices(0, 100, 20, /*stride=*/200);
  EXPECT_THAT(make_plan().slices(), SizeIs(39));
  EXPECT_THAT(make_plan_with_free_bytes(4 * kMiB).slices(), SizeIs(20));
}

TEST_F(CompactionTest, CommitMergesSlicesWithoutALeaseOrTimestampChange) {
  write_slices(0, 100, 40);
  const proto::Attributes before = get_attributes(file.inode_id);
  sender = second_member;
  next_address = acquire_grant().arena_address();
  ASSERT_EQ(apply_mutation(make_compaction(make_plan())), kSuccess);
  EXPECT_EQ(get_slice_count(), 1);
  EXPECT_EQ(get_used_bytes(), kBlockSize);
  const proto::Attributes after = get_attributes(file.inode_id);
  EXPECT_EQ(after.change_time().seconds(), before.change_time().seconds());
  EXPECT_EQ(after.modification_time().seconds(),
            before.modification_time().seconds());
}

TEST_F(CompactionTest, CommitSkipsSlicesThatHaveChanged) {
  write_slices(0, 100, 40);
  proto::Mutation compaction = make_compaction(make_plan());
  // Another nonce at the same address means that the space was reused.
  compaction.mutable_commit()
      ->mutable_replaced_slices(0)
      ->mutable_extent()
      ->set_nonce(kUnknownId);
  write_slices(1050, 10);
  get_result("set_attributes {inode_id: $ size: 3850}", file.inode_id);
  ASSERT_EQ(apply_mutation(compaction), kSuccess);
  EXPECT_THAT(response.mutation_result().skipped_slice_indexes(),
              ElementsAre(0, 10, 38, 39));
  EXPECT_EQ(get_slice_count(), 7);
  EXPECT_EQ(get_attributes(file.inode_id).size(), 3850);
}

TEST_F(CompactionTest, CommitMayChangeNothingButTheLocation) {
  write_slices(0, 100, 40);
  const proto::Mutation valid = make_compaction(make_plan());
  std::vector<proto::Mutation> invalid(5, valid);
  invalid[0].mutable_commit()->set_minimum_size(kMiB);
  invalid[1].mutable_commit()->set_release_write_lease(true);
  invalid[2].mutable_commit()->mutable_replaced_slices()->RemoveLast();
  invalid[3].mutable_commit()->mutable_slices(0)->set_length(101);
  invalid[4].mutable_commit()->mutable_slices(0)->clear_extent();
  for (const proto::Mutation& mutation : invalid) {
    EXPECT_EQ(apply_mutation(mutation), kInvalidArgument);
  }
  EXPECT_EQ(get_slice_count(), 40);
}

}  // namespace
}  // namespace arenafs::metadata
