#include "fuse/table_access.h"

#include <gtest/gtest.h>

namespace arenafs::fuse {
namespace {

TEST(TableAccessTest, OnlyTheProfileOrTheTypeIsUnconfined) {
  EXPECT_TRUE(is_unconfined_label("unconfined\n"));
  EXPECT_TRUE(is_unconfined_label(
      "unconfined_u:unconfined_r:unconfined_t:s0-s0:c0.c1023"));
  EXPECT_TRUE(is_unconfined_label("system_u:system_r:unconfined_service_t:s0"));
  EXPECT_FALSE(
      is_unconfined_label("unconfined_u:unconfined_r:sandbox_t:s0:c1,c2"));
  EXPECT_FALSE(is_unconfined_label("unconfined-jobs (enforce)\n"));
  EXPECT_FALSE(is_unconfined_label(""));
}

}  // namespace
}  // namespace arenafs::fuse
