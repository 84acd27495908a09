// Shows that each checker accepts a correct trace and reports a wrong one.
#include "tests/simulation/checkers.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include "protocol/extent_format.h"

namespace arenafs {
namespace {

using testing::HasSubstr;

constexpr Generation kWriter{10};
constexpr Generation kReader{11};
constexpr InodeId kInodeId{2};
constexpr uint64_t kArenaAddress = 2 * kMiB;
constexpr uint64_t kGrantEpoch = 12;
constexpr uint64_t kWriteLength = 1000;

class CheckersTest : public testing::Test {
 protected:
  CheckersTest() {
    proto::Lun lun;
    lun.set_first_arena_offset(kArenaAddress);
    checkers_.array.register_lun(lun);
    open_grant(kGrantEpoch);
  }

  void open_grant(uint64_t epoch) {
    proto::Grant grant;
    grant.set_generation(to_integer(kWriter));
    grant.set_epoch(epoch);
    grant.add_ranges()->set_address(kArenaAddress);
    grant.mutable_ranges(0)->set_length(kMiB);
    checkers_.array.open_grant(grant);
  }

  void close_grant() {
    checkers_.array.revoke_grants(++log_index_, kWriter, 0);
    checkers_.array.confirm_lun(LunId{0}, log_index_);
  }

  Call make_call(Generation generation) {
    return {generation, history_.get_next_tick(), history_.get_next_tick()};
  }

  // Records an append, and stores it on the LUN at `address`.
  proto::Extent write_extent(uint64_t address, bool is_synced = true) {
    const Write& write = checkers_.model.add_write({.call = make_call(kWriter),
                                                    .inode_id = kInodeId,
                                                    .length = kWriteLength,
                                                    .is_append = true});
    const Buffer data = Content::encode(write.id, kWriteLength);
    const ChecksumTable table = compute_table_entries(/*nonce=*/0, {data});
    const Buffer block = Buffer::allocate_zeroed(kBlockSize);
    std::memcpy(block.data(), data.data(), kWriteLength);
    std::memcpy(block.data() + kWriteLength, table.data(), sizeof(uint64_t));
    checkers_.array.observe_write(address, kBlockSize, block.get_span());
    lun_.write(address, block);
    if (is_synced) lun_.sync(lun_.get_change_count());
    proto::Extent extent;
    extent.set_address(address);
    extent.set_data_length(kWriteLength);
    extent.set_root_checksum(compute_root_checksum(extent, table));
    return extent;
  }

  void commit_extent(const proto::Extent& extent, uint64_t file_offset = 0) {
    proto::Mutation mutation;
    mutation.set_generation(to_integer(kWriter));
    mutation.mutable_commit()->set_inode_id(to_integer(kInodeId));
    proto::Slice& slice = *mutation.mutable_commit()->add_slices();
    slice.set_file_offset(file_offset);
    slice.set_length(kWriteLength);
    *slice.mutable_extent() = extent;
    checkers_.model.apply_mutation(++log_index_, mutation, {});
  }

  void set_entry(const std::string& name, uint64_t number) {
    history_.add_version({ObjectKey::Kind::kEntry, kRootInodeId, name},
                         {.number = number, .log_index = log_index_});
  }

  void observe_entry(const std::string& name, uint64_t number) {
    history_.add_observation(
        {make_call(kReader),
         {ObjectKey::Kind::kEntry, kRootInodeId, name},
         "an entry",
         [=](const Version& version) { return version.number == number; }});
  }

  void observe_command(uint64_t log_index, uint64_t sequence,
                       const Result<proto::MetadataResponse>& result) {
    proto::Command command;
    command.mutable_mutation()->set_sequence(sequence);
    command.mutable_mutation()->mutable_barrier();
    checkers_.log.observe_command(0s, log_index, command, result,
                                  metadata::StateMachine());
  }

  std::string get_violation() {
    history_.check_observations(checkers_.violations);
    return checkers_.violations.get_first_message();
  }

  SimulatedFile lun_;
  Checkers checkers_{[this](LunId) { return &lun_; }};
  History& history_ = checkers_.history;
  uint64_t log_index_ = 20;
};

TEST_F(CheckersTest, AcceptsCorrectTrace) {
  commit_extent(write_extent(kArenaAddress));
  commit_extent(write_extent(kArenaAddress + kBlockSize), kWriteLength);
  close_grant();
  set_entry("name", 1);
  observe_entry("name", 0);
  observe_entry("name", 1);
  EXPECT_EQ(get_violation(), "");
}

TEST_F(CheckersTest, ReportsOverwrittenExtent) {
  commit_extent(write_extent(kArenaAddress));
  write_extent(kArenaAddress);
  EXPECT_THAT(get_violation(), HasSubstr("I1"));
}

TEST_F(CheckersTest, ReportsReusedRange) {
  write_extent(kArenaAddress);
  write_extent(kArenaAddress);
  EXPECT_THAT(get_violation(), HasSubstr("I2"));
}

TEST_F(CheckersTest, ReportsCommitBeforeSync) {
  commit_extent(write_extent(kArenaAddress, /*is_synced=*/false));
  EXPECT_THAT(get_violation(), HasSubstr("before it was durable"));
}

TEST_F(CheckersTest, ReportsWriteAfterConfirmedFence) {
  close_grant();
  write_extent(kArenaAddress);
  EXPECT_THAT(get_violation(), HasSubstr("P3"));
}

TEST_F(CheckersTest, ReportsRegrantBeforeConfirmation) {
  checkers_.array.revoke_grants(log_index_, kWriter, 0);
  open_grant(kGrantEpoch + 1);
  EXPECT_THAT(get_violation(), HasSubstr("I5"));
}

TEST_F(CheckersTest, ReportsCommitInRevokedGrant) {
  const proto::Extent extent = write_extent(kArenaAddress);
  checkers_.array.revoke_grants(log_index_, kWriter, 0);
  commit_extent(extent);
  EXPECT_THAT(get_violation(), HasSubstr("I6"));
}

TEST_F(CheckersTest, ReportsAppendThatOverwrites) {
  commit_extent(write_extent(kArenaAddress));
  commit_extent(write_extent(kArenaAddress + kBlockSize));
  EXPECT_THAT(get_violation(), HasSubstr("end of the file"));
}

TEST_F(CheckersTest, ReportsReorderedWrites) {
  const proto::Extent first_extent = write_extent(kArenaAddress);
  commit_extent(write_extent(kArenaAddress + kBlockSize));
  commit_extent(first_extent, kWriteLength);
  EXPECT_THAT(get_violation(), HasSubstr("after a change"));
}

TEST_F(CheckersTest, ReportsCancelledMutation) {
  TaggedMutation& tagged = checkers_.model.add_mutation(make_call(kWriter));
  tagged.is_cancelled = true;
  proto::Mutation mutation;
  mutation.mutable_create()->set_uid(tagged.tag);
  checkers_.model.apply_mutation(log_index_, mutation, {});
  EXPECT_THAT(get_violation(), HasSubstr("had resumed"));
}

TEST_F(CheckersTest, ReportsStaleReadAfterAcknowledgement) {
  set_entry("name", 1);
  history_.add_acknowledgement(log_index_);
  observe_entry("name", 0);
  EXPECT_THAT(get_violation(), HasSubstr("I8"));
}

TEST_F(CheckersTest, ReportsHalfOfRename) {
  set_entry("source", 1);
  ++log_index_;
  set_entry("source", 0);
  set_entry("target", 1);
  observe_entry("target", 1);
  observe_entry("source", 1);
  EXPECT_THAT(get_violation(), HasSubstr("name=source"));
}

TEST_F(CheckersTest, ReportsValueFromTheFuture) {
  observe_entry("name", 1);
  set_entry("name", 1);
  EXPECT_THAT(get_violation(), HasSubstr("I8"));
}

TEST_F(CheckersTest, ReportsDivergentReplicas) {
  observe_command(5, 1, proto::MetadataResponse());
  observe_command(5, 2, proto::MetadataResponse());
  EXPECT_THAT(get_violation(), HasSubstr("different entries"));
}

TEST_F(CheckersTest, ReportsDivergentStates) {
  observe_command(64, 1, proto::MetadataResponse());
  EXPECT_THAT(get_violation(), HasSubstr("digests differ"));
}

TEST_F(CheckersTest, ReportsRetryThatAppliesTwice) {
  observe_command(5, 1, proto::MetadataResponse());
  observe_command(6, 1, Error{ErrorCode::kAlreadyExists, "exists"});
  EXPECT_THAT(get_violation(), HasSubstr("another result"));
}

TEST(ContentTest, DetectsEveryFlippedByte) {
  for (const Buffer& data :
       {Content::encode(7, 32), Buffer::allocate_zeroed(32)}) {
    const Content original = Content::decode(data.get_span());
    for (std::byte& byte : data.get_span()) {
      byte ^= std::byte{1};
      EXPECT_FALSE(Content::decode(data.get_span()).has_same_bytes(original));
      byte ^= std::byte{1};
    }
  }
}

}  // namespace
}  // namespace arenafs
