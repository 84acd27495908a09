#include "metadata_server/scrub_assignment.h"

#include <gmock/gmock.h>

namespace arenafs::metadata_server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr LunId kFirst{0};
constexpr LunId kSecond{1};
constexpr LunId kThird{2};

TEST(ScrubAssignmentTest, HealthyScrubbersAlternate) {
  const ScrubAssignment assignment =
      assign_scrub_work({kFirst, kSecond, kThird}, std::vector<LunSet>(2));
  EXPECT_EQ(assignment.coordinator_index, 0U);
  EXPECT_THAT(assignment.lun_ids,
              ElementsAre(ElementsAre(kFirst, kThird), ElementsAre(kSecond)));
}

TEST(ScrubAssignmentTest, PartitionedScrubberHasNoWorkAndNoShare) {
  const ScrubAssignment assignment = assign_scrub_work(
      {kFirst, kSecond}, {LunSet{kFirst, kSecond}, LunSet{kSecond}});
  EXPECT_EQ(assignment.coordinator_index, 1U);
  EXPECT_THAT(assignment.lun_ids,
              ElementsAre(IsEmpty(), ElementsAre(kFirst, kSecond)));
  EXPECT_THAT(assignment.is_active, ElementsAre(false, true));
}

TEST(ScrubAssignmentTest, EachLunGoesToScrubberThatReachesIt) {
  EXPECT_THAT(
      assign_scrub_work({kFirst, kSecond}, {LunSet{kFirst}, LunSet{kSecond}})
          .lun_ids,
      ElementsAre(ElementsAre(kSecond), ElementsAre(kFirst)));
}

}  // namespace
}  // namespace arenafs::metadata_server
