#include "metadata_server/snapshot_adapters.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace arenafs::metadata_server {
namespace {

constexpr uint64_t kAppliedIndex = 5;

Result<void> restore_state(const metadata::StateMachine& original,
                           metadata::StateMachine& restored,
                           uint64_t snapshot_index) {
  StateSnapshotSource source(original);
  StateSnapshotSink sink(restored, snapshot_index);
  while (const std::optional<std::string> chunk = source.read_chunk()) {
    EXPECT_FALSE(sink.decode_chunk(*chunk)().has_error());
  }
  ASSIGN_OR_RETURN(const auto checks, sink.finish_loading());
  for (const auto& check : checks) RETURN_IF_ERROR(check());
  return sink.install_state();
}

TEST(StateSnapshotSinkTest, RefusesStateBeyondTheSnapshotIndex) {
  metadata::StateMachine original;
  original.apply_command(kAppliedIndex, proto::Command());
  metadata::StateMachine restored;

  EXPECT_TRUE(restore_state(original, restored, kAppliedIndex - 1)
                  .has_error(ErrorCode::kChecksumMismatch));
  EXPECT_EQ(restored.get_applied_index(), 0U);
  EXPECT_FALSE(restore_state(original, restored, kAppliedIndex).has_error());
  EXPECT_EQ(restored.get_applied_index(), kAppliedIndex);
}

TEST(StateSnapshotSinkTest, RefusesDanglingRowAndAcceptsWrongTotal) {
  const auto state = std::make_shared<metadata::State>();
  metadata::StateMachine original(state);
  proto::Command command;
  command.set_entropy(std::string(metadata::kEntropySize, 'x'));
  original.apply_command(kAppliedIndex, command);
  metadata::StateMachine restored;

  state->write_leases.put_row(InodeId{7}, {Generation{3}, LeaseEpoch{4}});
  const Result<void> result = restore_state(original, restored, kAppliedIndex);
  ASSERT_TRUE(result.has_error(ErrorCode::kChecksumMismatch));
  EXPECT_THAT(result.get_error().message, testing::HasSubstr("inode_id=7"));
  EXPECT_EQ(restored.get_applied_index(), 0U);

  state->write_leases.erase_row(InodeId{7});
  state->globals.used_bytes = 1;
  EXPECT_FALSE(restore_state(original, restored, kAppliedIndex).has_error());
}

}  // namespace
}  // namespace arenafs::metadata_server
