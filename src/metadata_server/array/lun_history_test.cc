#include "metadata_server/array/lun_history.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace arenafs::metadata_server {
namespace {

using testing::ElementsAre;

void add_revocation(LunHistory& history, uint64_t log_index,
                    std::optional<LunId> lun_id) {
  proto::LunChanges changes;
  changes.add_revoked_grant_epochs(log_index);
  history.add_changes(log_index, lun_id, changes);
}

// Returns {0} if the history is incomplete.
std::vector<uint64_t> list_revocations(const LunHistory& history,
                                       uint64_t after_index) {
  const auto changes = history.get_changes(LunId{1}, after_index);
  if (!changes.has_value()) return {0};
  return {changes->revoked_grant_epochs().begin(),
          changes->revoked_grant_epochs().end()};
}

TEST(LunHistoryTest, ReturnsLaterChangesOfTheLunAndOfAllLuns) {
  LunHistory history(/*start_index=*/10, /*max_byte_count=*/10'000);
  add_revocation(history, 11, LunId{1});
  add_revocation(history, 12, LunId{2});
  add_revocation(history, 13, std::nullopt);
  add_revocation(history, 14, LunId{1});
  EXPECT_THAT(list_revocations(history, 11), ElementsAre(13, 14));
  EXPECT_THAT(list_revocations(history, 14), ElementsAre());
  EXPECT_THAT(list_revocations(history, 9), ElementsAre(0));
}

TEST(LunHistoryTest, EvictionNeverYieldsAPartialList) {
  LunHistory history(/*start_index=*/0, /*max_byte_count=*/1000);
  for (uint64_t index = 1; index <= 100; ++index) {
    add_revocation(history, index, LunId{1});
  }
  EXPECT_THAT(list_revocations(history, 1), ElementsAre(0));
  EXPECT_THAT(list_revocations(history, 98), ElementsAre(99, 100));
  for (uint64_t index = 1; index < 100; ++index) {
    EXPECT_THAT(list_revocations(history, index).front(),
                testing::AnyOf(0U, index + 1));
  }
}

}  // namespace
}  // namespace arenafs::metadata_server
