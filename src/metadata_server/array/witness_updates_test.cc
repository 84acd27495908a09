#include "metadata_server/array/witness_updates.h"

#include <gmock/gmock.h>

namespace arenafs::metadata_server {
namespace {

using enum WitnessCandidate::Status;
using testing::UnorderedElementsAre;

// The uuid of a LUN is its index in `paths`.
std::vector<uint64_t> choose_uuids(
    const std::vector<std::set<std::string>>& paths,
    WitnessCandidate::Status first_status = kWorkingLun) {
  std::vector<WitnessCandidate> candidates;
  for (size_t index = 0; index < paths.size(); ++index) {
    candidates.push_back({{.uuid = index},
                          index == 0 ? first_status : kWorkingLun,
                          paths[index]});
  }
  std::vector<uint64_t> uuids;
  for (const raft::WitnessId& id : choose_witnesses(candidates))
    uuids.push_back(id.uuid);
  return uuids;
}

TEST(ChooseWitnessesTest, NoServerIsTheOnlyPathToTwoUnlessItIsAlone) {
  EXPECT_THAT(choose_uuids({{"a"}, {"a"}, {"b"}, {"b"}}),
              UnorderedElementsAre(0, 2));
  EXPECT_THAT(choose_uuids({{"a"}, {"a"}, {"a"}, {"a"}}),
              UnorderedElementsAre(0, 1, 2));
  const std::set<std::string> both = {"a", "b"};
  EXPECT_THAT(choose_uuids({both, both, both, both}),
              UnorderedElementsAre(0, 1, 2));
}

TEST(ChooseWitnessesTest, FailedWitnessStaysUntilAnotherServerCanReplaceIt) {
  EXPECT_THAT(choose_uuids({{"a"}, {"b"}, {"b"}}, kFailedWitness),
              UnorderedElementsAre(0, 1));
  EXPECT_THAT(choose_uuids({{"a"}, {"b"}, {"c"}, {"d"}}, kFailedWitness),
              UnorderedElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace arenafs::metadata_server
