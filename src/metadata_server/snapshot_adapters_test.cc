#include "metadata_server/snapshot_adapters.h"

#include <gtest/gtest.h>

namespace arenafs::metadata_server {
namespace {

TEST(StateSnapshotSinkTest, RefusesStateBeyondTheSnapshotIndex) {
  constexpr uint64_t kAppliedIndex = 5;
  metadata::StateMachine original;
  original.apply_command(kAppliedIndex, proto::Command());
  metadata::StateMachine restored;
  const auto restore_state = [&](uint64_t snapshot_index) {
    StateSnapshotSource source(original);
    StateSnapshotSink sink(restored, snapshot_index);
    while (const std::optional<std::string> chunk = source.read_chunk()) {
      EXPECT_FALSE(sink.decode_chunk(*chunk)().has_error());
    }
    return sink.install_state();
  };

  EXPECT_TRUE(
      restore_state(kAppliedIndex - 1).has_error(ErrorCode::kChecksumMismatch));
  EXPECT_EQ(restored.get_applied_index(), 0U);
  EXPECT_FALSE(restore_state(kAppliedIndex).has_error());
  EXPECT_EQ(restored.get_applied_index(), kAppliedIndex);
}

}  // namespace
}  // namespace arenafs::metadata_server
