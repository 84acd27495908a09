#include "metadata/members.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

using enum ErrorCode;

class MaintenanceTest : public StateTest {
 protected:
  uint64_t get_incarnation() {
    return machine.find_lun(LunId{0})->incarnation();
  }
  ErrorCode register_at(const std::string& name, const std::string& address) {
    proto::Command command;
    proto::Lun& lun = *command.mutable_register_lun()->mutable_lun();
    lun = *machine.find_lun(LunId{0});
    lun.set_server_name(name);
    lun.set_server_address(address);
    return apply_command(command);
  }
  ErrorCode move_lun(uint64_t attested_incarnation, uint64_t uuid = 0) {
    return run_command(
        "move_lun {uuid: $ server_name: 'new' server_address: 'new:1' "
        "attested_incarnation: $}",
        uuid, attested_incarnation);
  }
  ErrorCode release_lun(uint64_t incarnation) {
    return run_command("release_lun {incarnation: $}", incarnation);
  }
  ErrorCode try_join(const std::string& name) {
    return run_command("join {name: '$' join {process_id: $ join_id: 1}}", name,
                       get_index());
  }
};

TEST_F(MaintenanceTest, LunChangesItsHostOnlyAfterItsRelease) {
  ASSERT_EQ(release_lun(get_incarnation()), kSuccess);
  const uint64_t old_incarnation = get_incarnation();
  EXPECT_EQ(register_at("other", "first:1"), kFailedPrecondition);
  ASSERT_EQ(register_at("array", "first:1"), kSuccess);
  EXPECT_EQ(release_lun(old_incarnation), kFailedPrecondition);
  EXPECT_EQ(register_at("array", "second:1"), kFailedPrecondition);
  EXPECT_EQ(register_at("array", "first:2"), kSuccess);
}

TEST_F(MaintenanceTest, EqualAddressDoesNotMakeAnotherHostTheSuccessor) {
  const auto register_host = [&](const std::string& ids,
                                 bool is_superseded = false) {
    proto::Command command;
    proto::RegisterLun& request = *command.mutable_register_lun();
    request.set_require_same_address(is_superseded);
    *request.mutable_lun() = *machine.find_lun(LunId{0});
    proto::ServerHost& host = *request.mutable_lun()->mutable_host();
    host.set_machine_id(ids[0]);
    host.set_boot_id(ids[1]);
    host.set_lock_id(ids[2]);
    return apply_command(command);
  };
  // The characters are the machine, the boot and the locked device.
  ASSERT_EQ(register_host("A1x"), kSuccess);
  EXPECT_EQ(register_host("A1x"), kSuccess);
  EXPECT_EQ(register_host("A1x", /*is_superseded=*/true), kSuccess);
  EXPECT_EQ(register_host("A1y"), kFailedPrecondition);
  EXPECT_EQ(register_host("B2x"), kFailedPrecondition);
  EXPECT_EQ(register_host("A2y"), kSuccess);
  EXPECT_EQ(register_host("A1x", /*is_superseded=*/true), kFailedPrecondition);
  ASSERT_EQ(release_lun(get_incarnation()), kSuccess);
  EXPECT_EQ(register_host("A1x", /*is_superseded=*/true), kFailedPrecondition);
  EXPECT_EQ(register_host("B3x"), kSuccess);
  EXPECT_EQ(register_host("A2y"), kFailedPrecondition);
}

TEST_F(MaintenanceTest, MoveNeedsAnAttestationOfTheLatestIncarnation) {
  const uint64_t attested_incarnation = get_incarnation();
  EXPECT_EQ(move_lun(0), kFailedPrecondition);
  EXPECT_EQ(move_lun(attested_incarnation, /*uuid=*/7), kFailedPrecondition);
  EXPECT_EQ(run_command("move_lun {lun_id: 9}"), kNotFound);
  // The server restarts between the administrator's check and the command.
  ASSERT_EQ(register_at("array", ""), kSuccess);
  EXPECT_EQ(move_lun(attested_incarnation), kFailedPrecondition);

  const uint64_t old_incarnation = get_incarnation();
  ASSERT_EQ(move_lun(old_incarnation), kSuccess);
  EXPECT_EQ(run_command("confirm_lun {incarnation: $}", old_incarnation),
            kFailedPrecondition);
  EXPECT_EQ(register_at("array", ""), kFailedPrecondition);
  ASSERT_EQ(register_at("new", "new:1"), kSuccess);
  const uint64_t new_incarnation = get_incarnation();
  EXPECT_EQ(move_lun(old_incarnation), kSuccess);
  EXPECT_EQ(get_incarnation(), new_incarnation);
}

TEST_F(MaintenanceTest, GrantedArenaIsWithheldUntilTheOldServerHasDrained) {
  // The last one in which a statement ends the quarantine.
  rules_version = 3;
  for (const bool has_drained : {true, false}) {
    ASSERT_EQ(release_lun(get_incarnation()), kSuccess);
    ASSERT_EQ(
        run_command("move_lun {server_name: 'old' server_address: 'old:1'}"),
        kSuccess);
    const uint64_t free_bytes = machine.get_status().usage().free_bytes();
    const std::string request = "acquire_grant {preferred_lun_id: 0}";
    const proto::Grant grant = get_result(request).grant();
    const uint64_t old_incarnation = get_incarnation();
    ASSERT_EQ(move_lun(old_incarnation), kSuccess);
    ASSERT_EQ(release_grant(grant), kSuccess);
    ASSERT_EQ(confirm_lun(0), kSuccess);
    EXPECT_EQ(machine.get_status().usage().free_bytes(),
              free_bytes - kArenaSize);
    const proto::Grant other = get_result(request).grant();
    EXPECT_NE(other.arena_address(), grant.arena_address());
    ASSERT_EQ(release_grant(other), kSuccess);
    ASSERT_EQ(confirm_lun(0), kSuccess);

    EXPECT_EQ(has_drained
                  ? release_lun(old_incarnation)
                  : run_command("move_lun {server_name: 'new' server_address: "
                                "'new:1' reuses_withheld_space: true}"),
              kSuccess);
    EXPECT_EQ(machine.get_status().usage().free_bytes(), free_bytes);
    EXPECT_FALSE(machine.find_lun(LunId{0})->is_released());
    EXPECT_THAT(machine.check_invariants(), testing::IsEmpty());
  }
}

TEST_F(MaintenanceTest, ReleasedLunMovesWithoutAttestation) {
  ASSERT_EQ(release_lun(get_incarnation()), kSuccess);
  EXPECT_EQ(move_lun(0), kSuccess);
  EXPECT_FALSE(machine.find_lun(LunId{0})->is_released());
}

TEST_F(MaintenanceTest, RetiredNameIsNeverForgotten) {
  const auto finish_fence = [&](uint64_t generation) {
    run_command("release_member {generation: $}", generation);
    confirm_lun(0);
  };
  ASSERT_EQ(run_command("retire_member: 'first'"), kSuccess);
  EXPECT_EQ(try_create(kRoot, "f"), kFenced);
  EXPECT_EQ(machine.get_status().members_size(), 1);
  finish_fence(first_member);
  for (size_t index = 0; index < kMaxRetiredMemberCount + 10; ++index) {
    const uint64_t generation = join_member(fmt::format("node{}", index));
    fence_member(generation);
    finish_fence(generation);
  }
  EXPECT_EQ(try_join("first"), kNotPermitted);
  ASSERT_EQ(run_command("allow_member: 'first'"), kSuccess);
  EXPECT_EQ(try_join("first"), kSuccess);
}

}  // namespace
}  // namespace arenafs::metadata
