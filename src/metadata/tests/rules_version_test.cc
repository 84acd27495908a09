#include <gmock/gmock.h>

#include "metadata/state_machine.h"

namespace arenafs::metadata {
namespace {

Result<void> check_command_of_version(uint32_t rules_version) {
  proto::Command command;
  command.mutable_fence()->set_generation(1);
  command.set_rules_version(rules_version);
  return check_rules_version(command.SerializeAsString());
}

TEST(RulesVersionTest, OnlyCommandsOfLaterVersionsAreRefused) {
  EXPECT_FALSE(check_command_of_version(0).has_error());
  EXPECT_FALSE(check_command_of_version(kRulesVersion).has_error());
  const Result<void> result = check_command_of_version(kRulesVersion + 1);
  ASSERT_TRUE(result.has_error(ErrorCode::kNotSupported));
  EXPECT_THAT(result.get_error().message, testing::HasSubstr("upgrade"));
}

}  // namespace
}  // namespace arenafs::metadata
