#include <tuple>

#include "metadata/extent_map.h"
#include "metadata/operations/operations.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

using enum ErrorCode;
using ::testing::FieldsAre;

class FileDataTest : public StateTest {
 public:
  // Returns the file offset, length, block within the grant and extent offset.
  std::vector<std::tuple<uint64_t, uint64_t, uint64_t, uint64_t>> get_slices(
      LeasedFile owner) const {
    std::vector<std::tuple<uint64_t, uint64_t, uint64_t, uint64_t>> slices;
    const proto::QueryResult result = get_inode(owner.inode_id);
    for (const proto::Slice& slice : result.extent_map().slices()) {
      slices.emplace_back(
          slice.file_offset(), slice.length(),
          (slice.extent().address() - get_address(0)) / kBlockSize,
          slice.extent_offset());
    }
    return slices;
  }

  uint64_t get_address(uint64_t block_index) const {
    return grant.arena_address() + block_index * kBlockSize;
  }

  // Appends one-byte slices, each with its own extent.
  void write_small_slices(uint64_t count) {
    for (uint64_t index = 0; index < count; ++index) {
      ASSERT_EQ(write_extent(file, index, 1, get_address(index)), kSuccess);
    }
  }

  ErrorCode copy_range(uint64_t source_offset, LeasedFile target,
                       uint64_t target_offset, uint64_t length) {
    return run_mutation(
        "copy_range {source_id: $ source_offset: $ target_id: $ lease_epoch: $ "
        "target_offset: $ length: $}",
        file.inode_id, source_offset, target.inode_id, target.lease_epoch,
        target_offset, length);
  }

  proto::Grant grant = acquire_grant();
  LeasedFile file = create_leased_file("f");
};

TEST_F(FileDataTest, OverwriteSplitsSlicesAndTruncateFreesWholeExtents) {
  ASSERT_EQ(write_extent(file, 0, 100, get_address(0)), kSuccess);
  ASSERT_EQ(write_extent(file, 40, 20, get_address(1)), kSuccess);
  EXPECT_THAT(get_slices(file),
              ElementsAre(FieldsAre(0, 40, 0, 0), FieldsAre(40, 20, 1, 0),
                          FieldsAre(60, 40, 0, 60)));
  EXPECT_EQ(get_attributes(file.inode_id).data_version(), get_index());

  get_result("set_attributes {inode_id: $ size: 10}", file.inode_id);
  EXPECT_EQ(effects.freed_bytes, kBlockSize);
  get_result("set_attributes {inode_id: $ size: 1000}", file.inode_id);
  EXPECT_THAT(get_slices(file), ElementsAre(FieldsAre(0, 10, 0, 0)));
  EXPECT_EQ(get_used_bytes(), kBlockSize);
}

TEST_F(FileDataTest, HolesTakeNoSpace) {
  constexpr uint64_t kOffset = 1024 * kGiB;
  ASSERT_EQ(write_extent(file, kOffset, 1, get_address(0)), kSuccess);
  EXPECT_EQ(get_attributes(file.inode_id).mapped_bytes(), 1);
  ASSERT_EQ(
      commit_slices(file, 0,
                    {parse_message<proto::Slice>("length: $", kMaxFileSize)}),
      kSuccess);
  EXPECT_EQ(get_attributes(file.inode_id).size(), kOffset + 1);
  EXPECT_EQ(get_used_bytes(), 0);
}

TEST_F(FileDataTest, ExtentOverwrittenWithinItsCommitIsFreedOnce) {
  const proto::Slice first = make_slice(0, 10, get_address(0));
  const proto::Slice second = make_slice(0, 10, get_address(1));
  ASSERT_EQ(commit_slices(file, 10, {first, second, first}), kSuccess);
  EXPECT_THAT(get_slices(file), ElementsAre(FieldsAre(0, 10, 0, 0)));
  EXPECT_EQ(get_used_bytes(), kBlockSize);
  EXPECT_EQ(write_extent(file, 0, 10, get_address(1)), kStaleGrant);
}

TEST_F(FileDataTest, CommitRequiresUnusedSpaceInAnOpenGrantOfTheSender) {
  ASSERT_EQ(write_extent(file, 0, 10, get_address(1)), kSuccess);
  EXPECT_EQ(write_extent(file, 0, 10, get_address(1)), kStaleGrant);
  // The checksum table extends the footprint into block 1.
  EXPECT_EQ(write_extent(file, 0, kBlockSize, get_address(0)), kStaleGrant);
  EXPECT_EQ(write_extent(file, 0, 10, 0), kStaleGrant);
  EXPECT_EQ(write_extent(file, 0, 10, -kBlockSize), kStaleGrant);

  sender = second_member;
  const proto::Grant foreign_grant = acquire_grant();
  sender = first_member;
  EXPECT_EQ(write_extent(file, 0, 10, foreign_grant.arena_address()),
            kStaleGrant);
  ASSERT_EQ(release_grant(grant), kSuccess);
  EXPECT_EQ(write_extent(file, 0, 10, get_address(0)), kStaleGrant);
}

TEST_F(FileDataTest, CommitWithOneInvalidSliceChangesNothing) {
  const proto::Slice valid = make_slice(0, 5000, get_address(0));
  proto::Slice past_extent = valid;
  past_extent.set_extent_offset(UINT32_MAX);
  for (const proto::Slice& invalid :
       {past_extent, make_slice(0, 10, get_address(0)),
        make_slice(0, 10, get_address(1)),
        make_slice(0, 10, get_address(2) + 1), make_slice(0, 0, get_address(2)),
        make_slice(kGiB, 1, get_address(2)),
        make_slice(0, kMaxExtentDataLength + 1, get_address(2))}) {
    EXPECT_EQ(commit_slices(file, kGiB, {valid, invalid}), kInvalidArgument);
  }
  EXPECT_EQ(commit_slices(file, kGiB,
                          {valid, make_slice(kMaxUint64, 2, get_address(2))}),
            kFileTooLarge);
  EXPECT_EQ(commit_slices(file, kMaxFileSize + 1, {valid}), kFileTooLarge);
  EXPECT_EQ(
      commit_slices(file, kGiB, std::vector(kMaxCommitSliceCount + 1, valid)),
      kInvalidArgument);
  EXPECT_EQ(get_attributes(file.inode_id).size(), 0);
  EXPECT_EQ(get_used_bytes(), 0);
}

TEST_F(FileDataTest, WriteLeaseIsExclusiveAndEachAcquisitionHasANewEpoch) {
  const std::string acquire = "acquire_write_lease {inode_id: $}";
  sender = second_member;
  EXPECT_EQ(run_mutation(acquire, file.inode_id), kWouldBlock);
  EXPECT_EQ(effects.contended_inode_id, InodeId{file.inode_id});
  EXPECT_EQ(run_mutation("set_attributes {inode_id: $ size: 0}", file.inode_id),
            kWouldBlock);
  EXPECT_EQ(commit_slices(file, 1, {}), kStaleWriteLease);

  sender = first_member;
  const uint64_t epoch = get_result(acquire, file.inode_id).lease_epoch();
  const std::string release =
      "commit {inode_id: $ lease_epoch: $ release_write_lease: true}";
  EXPECT_EQ(run_mutation(release, file.inode_id, file.lease_epoch),
            kStaleWriteLease);
  EXPECT_EQ(run_mutation(release, file.inode_id, epoch), kSuccess);
  EXPECT_THAT(effects.released_lease_inode_ids,
              ElementsAre(InodeId{file.inode_id}));
  EXPECT_THAT(effects.changed_keys, IsEmpty());
  sender = second_member;
  EXPECT_EQ(run_mutation(acquire, file.inode_id), kSuccess);
}

TEST_F(FileDataTest, RevocationFailsLaterCommitsAndRecordsThePath) {
  const std::string revoke = "revoke_write_lease {inode_id: $ lease_epoch: $}";
  run_command(revoke, file.inode_id, file.lease_epoch - 1);
  EXPECT_TRUE(machine.find_write_lease(InodeId{file.inode_id}));
  run_command(revoke, file.inode_id, file.lease_epoch);
  EXPECT_EQ(write_extent(file, 0, 1, get_address(0)), kStaleWriteLease);
  ASSERT_EQ(machine.list_events().events_size(), 1);
  EXPECT_EQ(machine.list_events().events(0).path(), "/f");
}

TEST_F(FileDataTest, CopySharesExtentsUntilTheLastOwnerIsReclaimed) {
  ASSERT_EQ(write_extent(file, 50, 100, get_address(0)), kSuccess);
  const LeasedFile copy = create_leased_file("copy");
  ASSERT_EQ(copy_range(70, copy, 5, kMaxUint64), kSuccess);
  EXPECT_EQ(response.mutation_result().copied_length(), 80);
  EXPECT_THAT(get_slices(copy), ElementsAre(FieldsAre(5, 80, 0, 20)));
  std::vector<std::string> paths;
  for (const auto& [owner, empty] :
       get_extent_owners(get_state(), get_address(0))) {
    paths.push_back(*machine.find_path(owner.slice.inode_id));
  }
  EXPECT_THAT(paths, ElementsAre("/f", "/copy"));
  EXPECT_EQ(copy_range(0, file, 10, 20), kInvalidArgument);
  EXPECT_EQ(copy_range(0, copy, kMaxFileSize, 1), kFileTooLarge);

  remove_name(kRoot, "f");
  reclaim_inode(file.inode_id);
  reclaim_inode(copy.inode_id);
  EXPECT_EQ(get_used_bytes(), kBlockSize);
  remove_name(kRoot, "copy");
  reclaim_inode(copy.inode_id);
  EXPECT_EQ(get_used_bytes(), 0);
}

TEST_F(FileDataTest, FragmentedFileIsReadCopiedAndReclaimedInBoundedSteps) {
  write_small_slices(kMaxCommitSliceCount + 10);
  const proto::ExtentMap page =
      run_query("get_inode {inode_id: $ extent_map_offset: 100}", file.inode_id)
          .result.get_value()
          .extent_map();
  EXPECT_EQ(page.slices(0).file_offset(), 100);
  EXPECT_EQ(page.end_offset(), 100 + page.slices_size());
  const auto copy = create_leased_file("copy");
  // Only the logs of release 0.1.0 share slices of one byte.
  ASSERT_EQ(copy_range(0, copy, 0, kGiB), ErrorCode::kNotSupported);
  rules_version = 0;
  ASSERT_EQ(copy_range(0, copy, 0, kGiB), kSuccess);
  rules_version = kRulesVersion;
  EXPECT_EQ(response.mutation_result().copied_length(), kMaxCommitSliceCount);

  remove_name(kRoot, "f");
  for (size_t step = 0; step < kMaxCommitSliceCount / kReclaimRowLimit;
       ++step) {
    reclaim_inode(file.inode_id);
    EXPECT_TRUE(machine.is_unlinked(InodeId{file.inode_id}));
    // Its missing slices must not read as holes.
    EXPECT_EQ(
        get_code(run_query("get_inode {inode_id: $}", file.inode_id).result),
        kStaleInode);
    EXPECT_THAT(machine.check_invariants(), IsEmpty());
  }
  reclaim_inode(file.inode_id);
  EXPECT_THAT(effects.reclaimed_inode_ids, ElementsAre(InodeId{file.inode_id}));
}

TEST_F(FileDataTest, FindingLastsAsLongAsItsExtent) {
  ASSERT_EQ(write_extent(file, 0, 100, get_address(0)), kSuccess);
  const uint64_t nonce = get_index();
  const std::string report =
      "report_damage {extent {address: $ nonce: $} length: $}";
  const auto& findings = get_state().findings.get_rows();
  EXPECT_EQ(run_mutation(report, get_address(0), nonce + 1, 100), kSuccess);
  EXPECT_EQ(run_mutation(report, get_address(0), nonce, 101), kInvalidArgument);
  EXPECT_EQ(findings.size(), 0);
  EXPECT_EQ(run_mutation(report, get_address(0), nonce, 100), kSuccess);
  EXPECT_EQ(findings.size(), 1);
  ASSERT_EQ(write_extent(file, 0, 100, get_address(1)), kSuccess);
  EXPECT_EQ(findings.size(), 0);
}

}  // namespace
}  // namespace arenafs::metadata
