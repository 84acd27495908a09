// When a mount's write leases end, and whether their files can then replace
// another one.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "base/counter.h"
#include "protocol/limits.h"
#include "tests/simulation/scenario.h"

namespace arenafs {
namespace {

class WriteLeaseTest : public testing::Test {
 protected:
  static Client& get_client(Node& node) { return node.client->get_client(); }

  static Task<Result<OpenedFile>> start_create(Node& node,
                                               const std::string& name) {
    proto::Create request;
    request.set_parent_id(to_integer(kRootInodeId));
    request.set_name(name);
    request.set_mode(S_IFREG | 0644);
    return get_client(node).create_file(request, {.is_writable = true});
  }

  OpenedFile create_file(Node& node, const std::string& name) {
    return cluster_.run_task(node, start_create(node, name)).get_value();
  }

  void write_data(const OpenedFile& file, uint64_t offset, uint64_t length) {
    const std::vector<std::byte> data(length, std::byte{1});
    ASSERT_FALSE(cluster_
                     .run_task(writer_, get_client(writer_).write(
                                            file.handle, offset,
                                            Buffer::copy_from(data)))
                     .has_error());
  }

  Result<void> close_file(Node& node, const OpenedFile& file) {
    return cluster_.run_task(node, get_client(node).close_file(file.handle));
  }

  // Renames "output" over a new file.
  Result<void> replace_frame(Node& node) {
    EXPECT_FALSE(close_file(other_, create_file(other_, "frame")).has_error());
    proto::Rename request;
    request.set_source_parent_id(to_integer(kRootInodeId));
    request.set_source_name("output");
    request.set_target_parent_id(to_integer(kRootInodeId));
    request.set_target_name("frame");
    return cluster_.run_task(node, get_client(node).rename_entry(request));
  }

  void block_replies() {
    for (const Node* replica : scenario_.replicas)
      scenario_.block_links(*replica, {&writer_});
  }

  // Discards the held segments, so that no delayed reply arrives.
  void fence_and_reconnect_writer() {
    const Generation generation = get_client(writer_).get_generation();
    cluster_.request_fence(writer_.name);
    simulation_.advance_clock(1s);
    simulation_.get_network().reset_connections(writer_.name);
    simulation_.get_network().heal();
    ASSERT_TRUE(cluster_.wait_until(
        [&] { return get_client(writer_).get_generation() > generation; },
        30s));
    simulation_.advance_clock(5s);
  }

  // Leaves a write whose commit is applied, and whose reply is held.
  OpenedFile start_unanswered_commit() {
    OpenedFile file = create_file(writer_, "output");
    write_data(file, 0, kBlockSize);
    simulation_.advance_clock(2s);
    write_data(file, kBlockSize, kBlockSize);
    block_replies();
    simulation_.advance_clock(2s);
    const InodeId inode_id{file.attributes.inode_id()};
    EXPECT_EQ(
        cluster_.run_task(other_, get_client(other_).get_attributes(inode_id))
            .get_value()
            .size(),
        2 * kBlockSize);
    return file;
  }

  Scenario scenario_{{.has_checkers = false}};
  Cluster& cluster_ = scenario_.cluster;
  Simulation& simulation_ = scenario_.simulation;
  Node& writer_ = *scenario_.clients[0];
  Node& other_ = *scenario_.clients[1];
};

TEST_F(WriteLeaseTest, CommitAppliedBeforeFenceIsNoLoss) {
  const OpenedFile file = start_unanswered_commit();
  fence_and_reconnect_writer();
  EXPECT_TRUE(close_file(writer_, file).has_error(ErrorCode::kFenced));
  EXPECT_FALSE(replace_frame(other_).has_error());
}

TEST_F(WriteLeaseTest, CommitAppliedBeforeFenceIsNoLossOnItsMount) {
  start_unanswered_commit();
  fence_and_reconnect_writer();
  EXPECT_FALSE(replace_frame(writer_).has_error());
}

TEST_F(WriteLeaseTest, WriteAfterUnansweredCommitIsLoss) {
  write_data(start_unanswered_commit(), 0, kBlockSize);
  fence_and_reconnect_writer();
  EXPECT_TRUE(replace_frame(other_).has_error(ErrorCode::kStaleWriteLease));
}

// The file maps the same range to an earlier extent.
TEST_F(WriteLeaseTest, UndeliveredCommitIsLoss) {
  const OpenedFile file = create_file(writer_, "output");
  write_data(file, 0, kBlockSize);
  simulation_.advance_clock(2s);
  write_data(file, 0, kBlockSize);
  scenario_.block_links(writer_, scenario_.replicas);
  simulation_.advance_clock(2s);
  fence_and_reconnect_writer();
  EXPECT_TRUE(replace_frame(other_).has_error(ErrorCode::kStaleWriteLease));
}

// The first step maps the range of the last write to the commit's extent.
TEST_F(WriteLeaseTest, FirstStepOfCommitIsLoss) {
  constexpr uint64_t kSliceCount = kMaxErasedSliceCount + 100;
  const OpenedFile file = create_file(writer_, "output");
  for (uint64_t index = 0; index < kSliceCount; ++index)
    write_data(file, 2 * index, 1);
  ASSERT_FALSE(cluster_
                   .run_task(writer_, get_client(writer_).flush_file(
                                          file.handle, /*is_closing=*/false))
                   .has_error());
  write_data(file, 0, 2 * kSliceCount);
  write_data(file, 0, 1);
  const uint64_t step_count = get_counter("metadata.commit_step_applied");
  block_replies();
  simulation_.advance_clock(2s);
  ASSERT_GT(get_counter("metadata.commit_step_applied"), step_count);
  fence_and_reconnect_writer();
  EXPECT_TRUE(replace_frame(other_).has_error(ErrorCode::kStaleWriteLease));
}

TEST_F(WriteLeaseTest, CreateAppliedBeforeFenceIsNoLoss) {
  create_file(writer_, "starts the session");
  block_replies();
  EXPECT_TRUE(cluster_.run_task(writer_, start_create(writer_, "output"))
                  .has_error(ErrorCode::kSuspended));
  fence_and_reconnect_writer();
  EXPECT_FALSE(replace_frame(other_).has_error());
}

// The second report is sent after the reply to the first. The truncation keeps
// the write version of its lease, so the store could not tell their order.
TEST_F(WriteLeaseTest, TruncationWithCallerFollowsDelayedLossReports) {
  Client& client = get_client(writer_);
  client.set_kill_detector([](CallerId) { return false; });
  const OpenedFile file = create_file(writer_, "output");
  write_data(file, 0, 2 * kBlockSize);
  simulation_.advance_clock(2s);
  block_replies();
  const auto drop_pages_and_truncate =
      [&]() -> Task<Result<proto::Attributes>> {
    for (const uint64_t offset : {uint64_t{0}, uint64_t{kBlockSize}}) {
      client.record_dropped_pages(file.handle, offset, kBlockSize,
                                  {ErrorCode::kNoSpace, "the array is full"});
    }
    proto::SetAttributes request;
    request.set_inode_id(file.attributes.inode_id());
    request.set_size(0);
    co_return co_await client.set_attributes(request, file.handle,
                                             /*must_keep_size=*/false,
                                             CallerId{1});
  };
  const auto truncated =
      simulation_.start_task(*writer_.process, drop_pages_and_truncate());
  simulation_.advance_clock(kKilledCallerTimeout + 500ms);
  simulation_.get_network().heal();
  simulation_.advance_clock(1s);
  ASSERT_TRUE(truncated->has_value() && !(*truncated)->has_error());
  std::ignore = close_file(writer_, file);
  EXPECT_FALSE(replace_frame(other_).has_error());
}

// docs/performance.md states these counts.
TEST_F(WriteLeaseTest, WriteAfterIdleTimeoutTakesThreeMutations) {
  constexpr uint64_t kFileCount = 100;
  std::vector<OpenedFile> files;
  for (uint64_t index = 0; index < kFileCount; ++index)
    files.push_back(create_file(writer_, std::to_string(index)));
  // Rounds down, which leaves out the few requests for grants.
  const auto count_mutations_per_write = [&](Duration period) {
    const uint64_t start_count = get_counter("client.mutation");
    for (const OpenedFile& file : files) write_data(file, 0, 1);
    simulation_.advance_clock(period);
    return (get_counter("client.mutation") - start_count) / kFileCount;
  };
  EXPECT_EQ(count_mutations_per_write(5s), 1);
  EXPECT_EQ(count_mutations_per_write(5s), 1);
  EXPECT_EQ(count_mutations_per_write(7s), 2);
  EXPECT_EQ(count_mutations_per_write(7s), 3);
}

}  // namespace
}  // namespace arenafs
