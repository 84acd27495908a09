#include "metadata_server/array/quarantine_extensions.h"

#include <gtest/gtest.h>

namespace arenafs::metadata_server {
namespace {

class QuarantineExtensionsTest : public testing::Test {
 protected:
  QuarantineExtensionsTest() {
    lun_.set_incarnation(30);
    for (const uint64_t incarnation : {10, 20}) {
      proto::UnfencedWriter& writer = *lun_.add_unfenced_writers();
      writer.set_incarnation(incarnation);
      writer.mutable_path()->set_server_name("block0");
    }
  }

  QuarantineExtensions::Plan plan_changes() {
    return extensions_.plan_changes({lun_}, /*is_space_short=*/false, now_);
  }

  proto::Lun lun_;
  TimePoint now_;
  QuarantineExtensions extensions_;
};

TEST_F(QuarantineExtensionsTest, AttestationWaitsForEachWriterOfTheServer) {
  extensions_.record_fence(lun_, 10, now_);
  EXPECT_TRUE(plan_changes().attestations.empty());
  extensions_.record_fence(lun_, 20, now_);
  const QuarantineExtensions::Plan plan = plan_changes();
  ASSERT_FALSE(plan.attestations.empty());
  EXPECT_EQ(plan.attestations[0].incarnation(), 30);
  EXPECT_TRUE(plan.releases.empty());
}

TEST_F(QuarantineExtensionsTest, WaiverReleasesOnlyFencedWriters) {
  extensions_.waive_extensions(lun_);
  EXPECT_TRUE(plan_changes().releases.empty());
  extensions_.record_fence(lun_, 20, now_);
  const QuarantineExtensions::Plan plan = plan_changes();
  ASSERT_EQ(plan.releases.size(), 1);
  EXPECT_EQ(plan.releases[0].second, 20);

  lun_.mutable_unfenced_writers()->RemoveLast();
  EXPECT_TRUE(plan_changes().releases.empty());
  EXPECT_TRUE(extensions_.list_luns().none());
}

}  // namespace
}  // namespace arenafs::metadata_server
