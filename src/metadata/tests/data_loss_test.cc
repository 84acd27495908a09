#include "metadata/tests/directory_snapshot_fixture.h"
#include "protocol/file_ranges.h"
#include "protocol/page_lease.h"

namespace arenafs::metadata {
namespace {

using enum ErrorCode;

// The first member has the lease of a file of 300 bytes, and drops [100, 200).
class DataLossTest : public DirectorySnapshotTest {
 public:
  DataLossTest() {
    write_range(0, 300);
    lost_version = file.lease_epoch;
  }

  void write_range(uint64_t offset, uint64_t length,
                   const std::string& options = "") {
    file = acquire_lease(file.inode_id);
    auto mutation = parse_message<proto::Mutation>(
        "commit {inode_id: $ lease_epoch: $ minimum_size: $ "
        "modification_time {} $}",
        file.inode_id, file.lease_epoch, offset + length, options);
    *mutation.mutable_commit()->add_slices() =
        make_slice(offset, length, allocate_extent(length));
    ASSERT_EQ(apply_mutation(mutation), kSuccess);
  }
  void report_loss(const std::string& options =
                       "dropped_ranges {address: 100 length: 100}") {
    const uint64_t writer = std::exchange(sender, first_member);
    get_result(
        "report_data_loss {inode_id: $ write_version: $ lease_epoch: $ $}",
        file.inode_id, lost_version, lost_version, options);
    sender = writer;
  }
  void switch_to_second_member() {
    sender = second_member;
    next_address = acquire_grant().arena_address();
  }
  void revoke_lease() {
    run_command("revoke_write_lease {inode_id: $ lease_epoch: $}",
                file.inode_id, file.lease_epoch);
  }
  void fence_first_member() {
    fence_member(first_member);
    run_command("release_member {generation: $}", first_member);
    first_member = join_member("first");
    switch_to_second_member();
  }
  bool can_replace_file() {
    const auto code =
        rename_entry(kRoot, "file", kRoot, "other", "exchange: true");
    if (code == kSuccess)
      rename_entry(kRoot, "file", kRoot, "other", "exchange: true");
    return code == kSuccess;
  }
  void report_intact_file(uint64_t lease_epoch) {
    const uint64_t writer = std::exchange(sender, first_member);
    get_result("report_data_loss {inode_id: $ lease_epoch: $ is_intact: true}",
               file.inode_id, lease_epoch);
    sender = writer;
  }
  bool has_data_loss() {
    const bool is_marked =
        run_query("get_inode {inode_id: $ with_data_loss: true}", file.inode_id)
            .result.get_value()
            .has_data_loss();
    EXPECT_EQ(rename_entry(kRoot, "file", kRoot, "other", "exchange: true"),
              is_marked ? kStaleWriteLease : kSuccess);
    if (!is_marked)
      rename_entry(kRoot, "file", kRoot, "other", "exchange: true");
    return is_marked;
  }

  LeasedFile file = create_leased_file("file");
  uint64_t other_id = create_inode(kRoot, "other");
  uint64_t lost_version = 0;
};

TEST_F(DataLossTest, MarkLastsUntilEveryDroppedByteIsWritten) {
  fence_first_member();
  report_loss();
  write_range(0, 100);
  write_range(120, 180);
  write_range(100, 20, "has_writeback: true");
  SnapshotReader reader(machine);
  machine = load_chunks(read_chunks(reader)).get_value();
  write_range(101, 19);
  EXPECT_TRUE(has_data_loss());
  get_result(
      "copy_range {source_id: $ target_id: $ target_offset: 100 length: 1 "
      "lease_epoch: $}",
      file.inode_id, file.inode_id, file.lease_epoch);
  EXPECT_FALSE(has_data_loss());
}

TEST_F(DataLossTest, LateReportOmitsOnlyTheRewrittenRanges) {
  revoke_lease();
  switch_to_second_member();
  write_range(0, 150);
  report_loss();
  EXPECT_TRUE(has_data_loss());
  write_range(150, 50);
  EXPECT_FALSE(has_data_loss());
  report_loss();
  EXPECT_FALSE(has_data_loss());
}

TEST_F(DataLossTest, LateReportOfDroppedPagesMarksTheFile) {
  revoke_lease();
  get_result("set_attributes {inode_id: $ size: 300}", file.inode_id);
  lost_version = get_attributes(file.inode_id).write_version();
  proto::Mutation mutation;
  *mutation.mutable_set_lock() =
      make_page_lease(InodeId{file.inode_id}, proto::FileLock::EXCLUSIVE);
  ASSERT_EQ(apply_mutation(mutation), kSuccess);
  fence_first_member();
  write_range(0, 1);
  report_loss();
  EXPECT_TRUE(has_data_loss());
}

TEST_F(DataLossTest, LateReportSparesAReplacedFile) {
  fence_first_member();
  get_result("set_attributes {inode_id: $ size: 0}", file.inode_id);
  EXPECT_TRUE(get_state().data_losses.get_rows().empty());
  write_range(0, 1);
  report_loss();
  EXPECT_FALSE(has_data_loss());
  revoke_lease();
  report_intact_file(file.lease_epoch);
  report_loss();
  EXPECT_FALSE(has_data_loss());
}

TEST_F(DataLossTest, AppendRepairsTheFile) {
  report_loss();
  write_range(300, 1, "has_append: true");
  EXPECT_FALSE(has_data_loss());
}

TEST_F(DataLossTest, AnyWriteAfterTheNotificationRepairsTheFile) {
  report_loss();
  write_range(0, 1);
  report_loss("is_writer_notified: true");
  EXPECT_TRUE(has_data_loss());
  write_range(0, 1);
  EXPECT_FALSE(has_data_loss());
}

TEST_F(DataLossTest, NotificationCoversOnlyItsOwnMountsLoss) {
  fence_first_member();
  report_loss();
  write_range(0, 1);
  for (const std::string options : {"dropped_ranges {address: 250 length: 1}",
                                    "is_writer_notified: true"}) {
    get_result("report_data_loss {inode_id: $ write_version: $ $}",
               file.inode_id, file.lease_epoch, options);
  }
  write_range(250, 1);
  EXPECT_TRUE(has_data_loss());
  report_loss("is_writer_notified: true");
  write_range(0, 1);
  EXPECT_FALSE(has_data_loss());
}

TEST_F(DataLossTest, FileOfFencedWriterReplacesNoFileUntilItsReport) {
  fence_first_member();
  write_range(1, 299);
  SnapshotReader reader(machine);
  machine = load_chunks(read_chunks(reader)).get_value();
  report_intact_file(lost_version + 1);
  EXPECT_FALSE(can_replace_file());
  EXPECT_EQ(rename_entry(kRoot, "file", kRoot, "new"), kSuccess);
  EXPECT_EQ(rename_entry(kRoot, "new", kRoot, "file"), kSuccess);
  report_intact_file(lost_version);
  EXPECT_TRUE(can_replace_file());
}

TEST_F(DataLossTest, ReportCanPrecedeTheReleaseOfItsGeneration) {
  const uint64_t fenced_member = first_member;
  fence_member(fenced_member);
  sender = first_member = join_member("first");
  report_intact_file(lost_version);
  run_command("release_member {generation: $}", fenced_member);
  EXPECT_TRUE(can_replace_file());
}

TEST_F(DataLossTest, RewriteOfTheWholeFileNeedsNoReport) {
  revoke_lease();
  write_range(100, 200);
  EXPECT_FALSE(can_replace_file());
  write_range(0, 100);
  EXPECT_TRUE(can_replace_file());
}

TEST_F(DataLossTest, EarlierRulesAwaitNoReportAndTrackFewerRanges) {
  rules_version = 7;
  revoke_lease();
  EXPECT_TRUE(can_replace_file());
  // The last two writes would make a 129th range.
  for (uint64_t index = 0; index < 129; ++index) write_range(2 * index + 1, 1);
  report_loss("dropped_ranges {address: 253 length: 1}");
  EXPECT_FALSE(has_data_loss());
  report_loss("dropped_ranges {address: 255 length: 1}");
  EXPECT_TRUE(has_data_loss());
}

TEST_F(DataLossTest, RangesAreBoundedAndEndWithTheInode) {
  auto mutation = parse_message<proto::Mutation>(
      "report_data_loss {inode_id: $ write_version: $}", file.inode_id,
      lost_version);
  FileRangeList& ranges =
      *mutation.mutable_report_data_loss()->mutable_dropped_ranges();
  for (uint64_t offset = 0; offset < 8 * kMaxLostRangeCount; offset += 2) {
    *ranges.Add() = parse_message<proto::Range>("address: $ length: 1", offset);
    if (ranges.size() < kMaxLostRangeCount) continue;
    ASSERT_EQ(apply_mutation(mutation), kSuccess);
    ranges.Clear();
  }
  EXPECT_LT(get_state().data_losses.get_memory_size(), 10 * kMaxLostRangeCount);
  ranges.Add()->set_length(kMaxFileSize + 1);
  EXPECT_EQ(apply_mutation(mutation), kFileTooLarge);
  ASSERT_EQ(remove_name(kRoot, "file"), kSuccess);
  ASSERT_EQ(reclaim_inode(file.inode_id), kSuccess);
  EXPECT_TRUE(get_state().data_losses.get_rows().empty());
}

TEST_F(DataLossTest, EarlierRulesTrackNoWrite) {
  rules_version = 6;
  fence_first_member();
  report_loss("");
  EXPECT_TRUE(get_state().data_losses.get_rows().empty());
  EXPECT_TRUE(has_data_loss());
  write_range(0, 1);
  EXPECT_FALSE(has_data_loss());
}

}  // namespace
}  // namespace arenafs::metadata
