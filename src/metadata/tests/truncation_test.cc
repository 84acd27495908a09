#include "metadata/truncation.h"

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

TEST_F(TruncationTest, OldLogLowersTheSizeInSteps) {
  rules_version = 0;
  const proto::MutationResult first = resize(1);
  EXPECT_TRUE(first.is_partial());
  EXPECT_GT(first.attributes().size(), kFileSize / 2);
  EXPECT_EQ(first.lease_epoch(), 0);
}

}  // namespace
}  // namespace arenafs::metadata
