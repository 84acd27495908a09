#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

class LunRoutesTest : public StateTest {
 protected:
  auto register_path(const std::string& name) {
    proto::Command command;
    proto::Lun& lun = *command.mutable_register_lun()->mutable_lun();
    lun = *machine.find_lun(LunId{0});
    lun.set_server_name(name);
    lun.clear_paths();
    lun.add_paths()->set_server_name(name);
    lun.mutable_paths(0)->set_identity(name);
    return apply_command(command);
  }
};

TEST_F(LunRoutesTest, OldOwnerHoldsArenasAndFencesUntilItIsFenced) {
  ASSERT_EQ(register_path("array"), kSuccess);
  const uint64_t incarnation = get_index();
  ASSERT_EQ(register_path("standby"), kSuccess);
  acquire_grant();
  ASSERT_EQ(
      run_command("change_lun_route {incarnation: $ new_owner: 'standby'}",
                  incarnation),
      kSuccess);
  ASSERT_EQ(register_path("standby"), kSuccess);
  fence_member(first_member);
  ASSERT_EQ(confirm_lun(0), kSuccess);
  EXPECT_EQ(machine.get_status().usage().withheld_bytes(), kArenaSize);
  EXPECT_EQ(machine.get_status().fence_count(), 0);

  ASSERT_EQ(run_command("release_lun {incarnation: $}", incarnation), kSuccess);
  EXPECT_EQ(machine.get_status().usage().withheld_bytes(), 0);
  EXPECT_EQ(machine.get_status().fence_count(), 1);
}

TEST_F(LunRoutesTest, WriterHoldsOnlyTheArenasThatItCanWrite) {
  for (const char* name : {"array", "standby"})
    ASSERT_EQ(register_path(name), kSuccess);
  // Each registration of the owner supersedes its previous incarnation.
  std::vector<uint64_t> incarnations;
  for (int index = 0; index < 2; ++index) {
    incarnations.push_back(machine.find_lun(LunId{0})->incarnation());
    acquire_grant();
    ASSERT_EQ(register_path("array"), kSuccess);
  }
  fence_member(first_member);
  ASSERT_EQ(confirm_lun(0), kSuccess);
  EXPECT_EQ(machine.get_status().usage().withheld_bytes(), 2 * kArenaSize);

  ASSERT_EQ(run_command("release_lun {incarnation: $}", incarnations[1]),
            kSuccess);
  EXPECT_EQ(machine.get_status().usage().withheld_bytes(), kArenaSize);
  ASSERT_EQ(run_command("release_lun {incarnation: $}", incarnations[0]),
            kSuccess);
  EXPECT_EQ(machine.get_status().usage().withheld_bytes(), 0);
}

TEST_F(LunRoutesTest, StatementReturnsNoArena) {
  acquire_grant();
  const std::string move =
      "move_lun {server_name: 'new' server_address: 'new:1' "
      "attested_incarnation: $ reuses_withheld_space: true}";
  ASSERT_EQ(run_command(move, machine.find_lun(LunId{0})->incarnation()),
            kSuccess);
  fence_member(first_member);
  ASSERT_EQ(confirm_lun(0), kSuccess);
  EXPECT_EQ(run_command("change_lun_route {fences_unregistered_writers: true}"),
            ErrorCode::kFailedPrecondition);
  EXPECT_EQ(machine.get_status().usage().withheld_bytes(), kArenaSize);
}

}  // namespace
}  // namespace arenafs::metadata
