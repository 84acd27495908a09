#include "metadata/truncation.h"

#include "metadata/extent_map.h"
#include "metadata/tests/fixture.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

constexpr uint64_t kSliceCount = 3 * kMaxErasedSliceCount;
// Each slice has two bytes, and one byte of hole follows it.
constexpr uint64_t kFileSize = 3 * kSliceCount;

class TruncationTest : public StateTest {
 public:
  TruncationTest() {
    const proto::Grant grant = acquire_grant();
    for (uint64_t index = 0; index < kSliceCount;) {
      const proto::Slice extent_slice = make_slice(
          0, 2,
          grant.arena_address() + index / kMaxCommitSliceCount * kBlockSize);
      std::vector<proto::Slice> slices(kMaxCommitSliceCount, extent_slice);
      for (proto::Slice& slice : slices) slice.set_file_offset(3 * index++);
      CHECK(commit_slices(file, kFileSize, slices) == kSuccess);
    }
    get_result("commit {inode_id: $ lease_epoch: $ release_write_lease: true}",
               file.inode_id, file.lease_epoch);
  }

  proto::MutationResult resize(uint64_t size) {
    return get_result("set_attributes {inode_id: $ size: $}", file.inode_id,
                      size);
  }

  // Leaves a truncation to one byte unfinished, as a crash of its sender does.
  void abandon_truncation() {
    const uint64_t epoch = resize(1).lease_epoch();
    ASSERT_EQ(run_command("revoke_write_lease {inode_id: $ lease_epoch: $}",
                          file.inode_id, epoch),
              kSuccess);
    sender = second_member;
  }

  // Spares the first and the last byte of data.
  proto::MutationResult punch_hole() {
    return get_result(
        "commit {inode_id: $ lease_epoch: $ slices {file_offset: 1 length: $}}",
        file.inode_id, file.lease_epoch, kFileSize - 3);
  }

  void start_hole() {
    file.lease_epoch =
        get_result("acquire_write_lease {inode_id: $}", file.inode_id)
            .lease_epoch();
    ASSERT_TRUE(punch_hole().is_partial());
  }

  void write_in_steps(uint64_t offset, uint64_t length) {
    const proto::Slice slice =
        make_slice(offset, length, acquire_grant().arena_address());
    const auto& rows = get_state().slices.get_rows();
    do {
      const size_t slice_count = rows.size();
      ASSERT_EQ(commit_slices(file, offset + length, {slice}), kSuccess);
      EXPECT_LE(slice_count, rows.size() + kMaxErasedSliceCount);
    } while (response.mutation_result().is_partial());
  }

  void expect_complete_hole(uint64_t inode_id) {
    proto::Query query;
    query.mutable_get_inode()->set_inode_id(inode_id);
    const proto::ExtentMap map =
        machine.run_query(query).result.get_value().extent_map();
    ASSERT_EQ(map.slices_size(), 2);
    EXPECT_EQ(map.slices(0).length(), 1);
    EXPECT_EQ(map.slices(1).file_offset(), kFileSize - 2);
    EXPECT_THAT(machine.check_invariants(), IsEmpty());
  }

  LeasedFile file = create_leased_file("f");
};

TEST_F(TruncationTest, SizeChangesInTheFirstCommand) {
  const proto::MutationResult first = resize(1);
  EXPECT_TRUE(first.is_partial());
  EXPECT_EQ(first.attributes().size(), 1);
  EXPECT_EQ(first.attributes().device_number(), 0);
  EXPECT_THAT(machine.check_invariants(), IsEmpty());

  sender = second_member;
  EXPECT_EQ(run_mutation("acquire_write_lease {inode_id: $}", file.inode_id),
            ErrorCode::kWouldBlock);
  sender = first_member;
  while (resize(1).is_partial()) continue;
  EXPECT_EQ(get_attributes(file.inode_id).mapped_bytes(), 1);
}

TEST_F(TruncationTest, GrowthDoesNotRevealTruncatedSlices) {
  abandon_truncation();
  const proto::MutationResult first = resize(kFileSize);
  EXPECT_TRUE(first.is_partial());
  EXPECT_EQ(first.attributes().size(), 1);
  while (resize(kFileSize).is_partial()) continue;
  EXPECT_EQ(get_attributes(file.inode_id).size(), kFileSize);
  EXPECT_EQ(get_attributes(file.inode_id).mapped_bytes(), 1);
}

TEST_F(TruncationTest, WriteLeaseFollowsTheLastTruncatedSlice) {
  abandon_truncation();
  proto::MutationResult result;
  do {
    result = get_result("acquire_write_lease {inode_id: $}", file.inode_id);
    EXPECT_EQ(result.is_partial(), result.lease_epoch() == 0);
  } while (result.is_partial());
  EXPECT_EQ(result.attributes().size(), 1);
  EXPECT_EQ(result.attributes().mapped_bytes(), 1);
}

TEST_F(TruncationTest, HoleTakesEffectInTheFirstCommand) {
  start_hole();
  expect_complete_hole(file.inode_id);
  const LeasedFile copy = create_leased_file("copy");
  get_result("copy_range {source_id: $ target_id: $ length: $ lease_epoch: $}",
             file.inode_id, copy.inode_id, kFileSize, copy.lease_epoch);
  expect_complete_hole(copy.inode_id);
  while (punch_hole().is_partial()) expect_complete_hole(file.inode_id);
  EXPECT_EQ(get_attributes(file.inode_id).mapped_bytes(), 2);
  EXPECT_THAT(machine.get_state()->pending_holes.get_rows(), IsEmpty());
}

TEST_F(TruncationTest, WriteLeaseFollowsTheLastHiddenSlice) {
  start_hole();
  while (get_result("acquire_write_lease {inode_id: $}", file.inode_id)
             .is_partial()) {
    expect_complete_hole(file.inode_id);
  }
  EXPECT_EQ(get_attributes(file.inode_id).mapped_bytes(), 2);
}

TEST_F(TruncationTest, WriteErasesAnAbandonedHoleInSteps) {
  start_hole();
  write_in_steps(10, 5);
  EXPECT_EQ(get_attributes(file.inode_id).mapped_bytes(), 7);
  EXPECT_THAT(machine.get_state()->pending_holes.get_rows(), IsEmpty());
}

TEST_F(TruncationTest, WriteDoesNotRevealItsSendersAbandonedTruncation) {
  file.lease_epoch = resize(1).lease_epoch();
  write_in_steps(kFileSize, 5);
  EXPECT_EQ(get_attributes(file.inode_id).mapped_bytes(), 6);
}

TEST_F(TruncationTest, CopyDoesNotRevealItsSendersAbandonedTruncation) {
  file.lease_epoch = resize(1).lease_epoch();
  while (get_result("copy_range {source_id: $ target_id: $ target_offset: $ "
                    "length: 1 lease_epoch: $}",
                    file.inode_id, file.inode_id, kFileSize, file.lease_epoch)
             .is_partial()) {
  }
  EXPECT_EQ(get_attributes(file.inode_id).mapped_bytes(), 2);
}

TEST_F(TruncationTest, AbandonedHoleHidesNoLaterWrite) {
  rules_version = 6;
  start_hole();
  ASSERT_EQ(commit_slices(file, kFileSize,
                          {make_slice(10, 5, acquire_grant().arena_address())}),
            kSuccess);
  EXPECT_EQ(get_attributes(file.inode_id).mapped_bytes(), 7);
  EXPECT_THAT(machine.get_state()->pending_holes.get_rows(), IsEmpty());
}

TEST_F(TruncationTest, ReclaimErasesThePendingHole) {
  start_hole();
  // Its row takes the place of the erased one.
  const LeasedFile next = create_leased_file("next");
  ASSERT_EQ(commit_slices(next, 5,
                          {make_slice(0, 5, acquire_grant().arena_address())}),
            kSuccess);
  get_result("remove {parent_id: 1 name: 'f'}");
  while (machine.get_state()->inodes.find_row(InodeId{file.inode_id}) !=
         nullptr) {
    ASSERT_EQ(run_command("reclaim {inode_ids: $}", file.inode_id), kSuccess);
  }
  EXPECT_THAT(machine.check_invariants(), IsEmpty());
}

TEST_F(TruncationTest, LeaderFinishesAnAbandonedTruncation) {
  abandon_truncation();
  for (int step = 0; step < 2; ++step) {
    ASSERT_EQ(run_command("revoke_write_lease {inode_id: $}", file.inode_id),
              kSuccess);
  }
  EXPECT_EQ(get_attributes(file.inode_id).mapped_bytes(), 1);
  EXPECT_THAT(machine.check_invariants(), IsEmpty());
}

TEST_F(TruncationTest, LeaderFinishesATruncationUnderALeaseFromRulesVersion7) {
  resize(1);
  for (const uint32_t version : {6, 7}) {
    rules_version = version;
    for (int step = 0; step < 2; ++step)
      run_command("revoke_write_lease {inode_id: $}", file.inode_id);
    EXPECT_EQ(get_attributes(file.inode_id).mapped_bytes() == 1, version == 7);
  }
  EXPECT_THAT(get_state().write_leases.get_rows(), testing::SizeIs(1));
}

class CommitStepTest : public TruncationTest {
 public:
  CommitStepTest() {
    file.lease_epoch =
        get_result("acquire_write_lease {inode_id: $}", file.inode_id)
            .lease_epoch();
  }

  // Returns whether the commit must be repeated.
  bool send_commit() {
    EXPECT_EQ(commit_slices(file, kFileSize + 10, slices), kSuccess);
    EXPECT_THAT(machine.check_invariants(), IsEmpty());
    return response.mutation_result().is_partial();
  }

  size_t count_slices() { return get_state().slices.get_rows().size(); }

  const uint64_t address = acquire_grant().arena_address();
  std::vector<proto::Slice> slices{
      make_slice(0, kFileSize, address), make_slice(5, 10, address + kMiB),
      make_slice(kFileSize, 10, address + 2 * kMiB)};
};

TEST_F(CommitStepTest, EachCommandAppliesABoundedPrefix) {
  size_t slice_count = count_slices();
  while (send_commit()) {
    EXPECT_LE(slice_count, count_slices() + kMaxErasedSliceCount);
    EXPECT_EQ(get_attributes(file.inode_id).size(), kFileSize);
    slice_count = count_slices();
  }
  EXPECT_LE(slice_count, count_slices() + kMaxErasedSliceCount);
  EXPECT_EQ(get_attributes(file.inode_id).mapped_bytes(), kFileSize + 10);
  for (const auto& [key, slice] : get_state().slices.get_rows()) {
    const proto::Slice& source =
        slices[(slice.extent_address - address) / kMiB];
    EXPECT_EQ(key.file_offset, source.file_offset() + slice.extent_offset);
  }
}

TEST_F(CommitStepTest, StepOverwritesEveryEarlierSliceOfItsExtent) {
  constexpr uint64_t kOffset = 3 * kMaxErasedSliceCount;
  slices = {make_slice(3, kOffset, address), make_slice(0, kOffset, address)};
  slices[0].mutable_extent()->set_data_length(2 * kOffset);
  *slices[1].mutable_extent() = slices[0].extent();
  slices[1].set_length(kOffset + 3);
  ASSERT_TRUE(send_commit());
  EXPECT_FALSE(send_commit());
}

TEST_F(CommitStepTest, CompactionKeepsTheExtentOfAnUnfinishedCommit) {
  ASSERT_TRUE(send_commit());
  proto::Slice replaced = slices[0];
  replaced.set_length(3 * kMaxErasedSliceCount);
  const proto::MutationResult result = get_result(
      "commit {inode_id: $ slices {$} replaced_slices {$}}", file.inode_id,
      make_slice(0, replaced.length(), address + 3 * kMiB).ShortDebugString(),
      replaced.ShortDebugString());
  EXPECT_THAT(result.skipped_slice_indexes(), ElementsAre(0));
  while (send_commit()) continue;
}

TEST_F(CommitStepTest, OtherCommitIsRefusedBetweenSteps) {
  ASSERT_TRUE(send_commit());
  for (const uint64_t length : {uint64_t{1}, kFileSize}) {
    EXPECT_EQ(write_extent(file, 0, length, address + 3 * kMiB),
              ErrorCode::kInvalidArgument);
  }
}

TEST_F(CommitStepTest, OldLogAppliesTheWholeCommit) {
  rules_version = 1;
  EXPECT_FALSE(send_commit());
}

TEST_F(TruncationTest, OldLogLowersTheSizeInSteps) {
  rules_version = 0;
  const proto::MutationResult first = resize(1);
  EXPECT_TRUE(first.is_partial());
  EXPECT_GT(first.attributes().size(), kFileSize / 2);
  EXPECT_EQ(first.lease_epoch(), 0);
}

class TrashedTruncationTest : public TruncationTest {
 public:
  TrashedTruncationTest() {
    run_command("trash {set_policy {directory_id: 1 keep_seconds: 1000}}");
  }

  // As a string of each slice's offset, length and address.
  std::string describe_slices(uint64_t inode_id) {
    std::string text;
    for (const FileSlice& slice : list_visible_slices(
             get_state(), InodeId{inode_id}, 0, kMaxFileSize, SIZE_MAX)) {
      text += fmt::format("{} {} {},", slice.file_offset, slice.row.length,
                          slice.row.extent_address);
    }
    return text;
  }
  ErrorCode restore_first_entry() {
    const auto& [id, row] = *get_state().trash_entries.get_rows().begin();
    return run_command(
        "trash {restore {id: $ inode_id: $ parent_id: 1 name: 'restored'}}",
        to_integer(id), row.inode_id);
  }
  void expect_restored_slices(const std::string& expected) {
    ASSERT_EQ(restore_first_entry(), kSuccess);
    const uint64_t restored_id = look_up_name(kRoot, "restored");
    EXPECT_EQ(get_attributes(restored_id).size(), kFileSize);
    EXPECT_TRUE(describe_slices(restored_id) == expected);
  }
};

TEST_F(TrashedTruncationTest, EachStepMovesItsSlicesToTheTrash) {
  const std::string expected = describe_slices(file.inode_id);
  ASSERT_TRUE(resize(0).is_partial());
  ASSERT_EQ(get_state().trash_entries.get_rows().size(), 1);
  EXPECT_EQ(restore_first_entry(), ErrorCode::kBusy);
  SnapshotReader reader(machine);
  machine = load_chunks(read_chunks(reader)).get_value();
  while (resize(0).is_partial()) continue;
  EXPECT_GE(get_state().indexes.trash_bytes, kSliceCount);
  expect_restored_slices(expected);
}

TEST_F(TrashedTruncationTest, ReclaimFinishesTheEntry) {
  const std::string expected = describe_slices(file.inode_id);
  ASSERT_TRUE(resize(0).is_partial());
  ASSERT_EQ(remove_name(kRoot, "f"), kSuccess);
  while (machine.is_unlinked(InodeId{file.inode_id}))
    ASSERT_EQ(reclaim_inode(file.inode_id), kSuccess);
  expect_restored_slices(expected);
}

TEST_F(TrashedTruncationTest, PendingHoleGivesOneEntry) {
  start_hole();
  const std::string expected = describe_slices(file.inode_id);
  while (resize(0).is_partial()) continue;
  ASSERT_EQ(get_state().trash_entries.get_rows().size(), 1);
  expect_restored_slices(expected);
}

TEST_F(TrashedTruncationTest, PurgeBetweenTheStepsFreesEverything) {
  ASSERT_TRUE(resize(0).is_partial());
  const uint64_t id = get_index();
  while (!get_state().trash_entries.get_rows().empty()) {
    ASSERT_EQ(run_command("trash {purge {ids: $}}", id), kSuccess);
    resize(0);
  }
  EXPECT_EQ(get_state().globals.used_bytes, 0);
}

}  // namespace
}  // namespace arenafs::metadata
