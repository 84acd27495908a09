#include "metadata/events.h"
#include "metadata/members.h"
#include "metadata/operations/operations.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

using enum ErrorCode;

class MembershipTest : public StateTest {
 public:
  ErrorCode try_join(uint64_t process_id, uint64_t join_id) {
    return run_command("join {name: 'node' join {process_id: $ join_id: $}}",
                       process_id, join_id);
  }

  ErrorCode send_create(uint64_t sequence, uint64_t first_pending_sequence,
                        const std::string& name) {
    return run_mutation(
        "sequence: $ first_pending_sequence: $ create {parent_id: 1 name: '$' "
        "mode: 040755}",
        sequence, first_pending_sequence, name);
  }

  bool is_confirmed(const std::string& name, uint64_t generation) const {
    return machine
        .get_fence_progress(parse_message<proto::FenceMember>(
            "name: '$' generation: $", name, generation))
        .get_value()
        .is_confirmed();
  }
};

TEST_F(MembershipTest, JoinIsIdempotentAndFencesThePreviousGeneration) {
  ASSERT_EQ(try_join(10, 1), kSuccess);
  const uint64_t generation = get_index();
  ASSERT_EQ(try_join(10, 1), kSuccess);
  EXPECT_EQ(response.joined().generation(), generation);
  ASSERT_EQ(try_join(10, 2), kSuccess);
  EXPECT_THAT(effects.fenced_generations, ElementsAre(Generation{generation}));
  EXPECT_EQ(try_join(10, 1), kAborted);

  ASSERT_EQ(try_join(11, 1), kSuccess);
  const uint64_t successor = get_index();
  EXPECT_EQ(try_join(10, 3), kBusy);
  EXPECT_EQ(try_join(10, 1), kBusy);
  fence_member(successor);
  EXPECT_EQ(try_join(11, 1), kFenced);
  EXPECT_EQ(try_join(11, 2), kSuccess);
}

TEST_F(MembershipTest, FenceIsConfirmedByTheLastLun) {
  register_lun(1, 1);
  const LeasedFile file = create_leased_file("frame");
  acquire_grant();
  fence_member(first_member);
  EXPECT_EQ(effects.revoked_grants.size(), 1);
  EXPECT_EQ(commit_slices(file, 1, {}), kFenced);
  EXPECT_EQ(machine.find_live_member_name(Generation{first_member}), nullptr);
  EXPECT_EQ(machine.get_lun_state(LunId{1}).live_members_size(), 1);

  confirm_lun(0);
  register_lun(2, 1);
  EXPECT_FALSE(is_confirmed("first", 0));
  EXPECT_TRUE(machine.needs_confirmation(LunId{1}));
  EXPECT_EQ(machine.get_status().members(0).state(),
            proto::MemberStatus::FENCING);
  confirm_lun(1);
  EXPECT_TRUE(is_confirmed("first", 0));
  EXPECT_EQ(machine.get_status().fence_count(), 1);

  const proto::EventList list = machine.list_events();
  ASSERT_EQ(list.events_size(), 2);
  EXPECT_EQ(list.events(0).path(), "/frame");
  EXPECT_EQ(list.events(1).cause(), "silent");
  EXPECT_EQ(list.events(1).confirmation_time().seconds(), get_index());
  EXPECT_TRUE(machine.find_write_lease(InodeId{file.inode_id}));
  run_command("release_member {generation: $}", first_member);
  EXPECT_FALSE(machine.find_write_lease(InodeId{file.inode_id}));
}

TEST_F(MembershipTest, LeaveReleasesAtOnceAndIsNotCountedAsAFence) {
  const LeasedFile file = create_leased_file("f");
  EXPECT_EQ(run_mutation("leave {}"), kSuccess);
  EXPECT_FALSE(machine.find_write_lease(InodeId{file.inode_id}));
  EXPECT_EQ(run_mutation("leave {}"), kSuccess);
  EXPECT_EQ(try_create(kRoot, "g"), kFenced);
  confirm_lun(0);
  EXPECT_EQ(machine.get_status().members(0).state(), proto::MemberStatus::LEFT);
  EXPECT_EQ(machine.get_status().fence_count(), 0);
  EXPECT_EQ(machine.list_events().events_size(), 0);
}

TEST_F(MembershipTest, RetryReturnsTheFirstOutcomeAndItsKeys) {
  ASSERT_EQ(send_create(1, 1, "d"), kSuccess);
  const std::string first_response = response.SerializeAsString();
  const CacheKeyList changed_keys = effects.changed_keys;
  ASSERT_EQ(send_create(2, 1, "d"), kAlreadyExists);
  get_result("sequence: 3 remove {parent_id: 1 name: 'd' is_directory: true}");

  EXPECT_EQ(send_create(2, 1, "d"), kAlreadyExists);
  EXPECT_EQ(send_create(1, 1, "d"), kSuccess);
  EXPECT_EQ(response.SerializeAsString(), first_response);
  EXPECT_TRUE(effects.is_retry);
  EXPECT_EQ(effects.read_keys, changed_keys);
  EXPECT_EQ(look_up_name(kRoot, "d"), 0);

  EXPECT_EQ(send_create(4, 2, "e"), kSuccess);
  EXPECT_EQ(send_create(1, 1, "d"), kAborted);
  EXPECT_EQ(send_create(5, 6, "d"), kInvalidArgument);
}

TEST_F(MembershipTest, BarrierRefusesOnlyUnappliedSequences) {
  ASSERT_EQ(send_create(1, 1, "applied"), kSuccess);
  get_result("sequence: 3 first_pending_sequence: 1 barrier {}");
  EXPECT_EQ(send_create(2, 1, "delayed"), kAborted);
  EXPECT_EQ(send_create(1, 1, "applied"), kSuccess);
  EXPECT_EQ(send_create(4, 1, "later"), kSuccess);
}

TEST_F(MembershipTest, RetryRecordsAreBounded) {
  uint64_t sequence = 2;
  for (; sequence < 2 + kMaxRetryRecordsPerMember; ++sequence) {
    ASSERT_EQ(send_create(sequence, 1, ""), kInvalidArgument);
  }
  EXPECT_EQ(send_create(sequence, 1, "late"), kUnavailable);
  EXPECT_EQ(send_create(1, 1, "first"), kSuccess);
  EXPECT_EQ(send_create(sequence, sequence, "late"), kSuccess);
  EXPECT_EQ(get_state().retry_records.get_rows().size(), 1);
}

TEST_F(MembershipTest, FencedMembersAndEventsAreBounded) {
  const auto retire_member = [&](const std::string& name) {
    const uint64_t generation = join_member(name);
    fence_member(generation);
    run_command("release_member {generation: $}", generation);
    confirm_lun(0);
    return generation;
  };
  const uint64_t forgotten = retire_member("node");
  retire_member("node");
  EXPECT_EQ(get_state().members.get_rows().size(), 3);
  EXPECT_TRUE(is_confirmed("node", forgotten));
  for (size_t index = 0; index < kMaxRetiredMemberCount + 10; ++index) {
    retire_member(fmt::format("node{}", index));
  }
  EXPECT_EQ(get_state().members.get_rows().size(), 2 + kMaxRetiredMemberCount);
  EXPECT_EQ(machine.list_events().events_size(), kMaxEventCount);
  sender = forgotten;
  EXPECT_EQ(try_create(kRoot, "f"), kFenced);

  // The members of commands do not evict a node.
  const Generation node{retire_member("last-node")};
  for (size_t index = 0; index < kMaxRetiredMemberCount + 10; ++index)
    retire_member(fmt::format("sync-{:010x}", index));
  EXPECT_EQ(get_state().members.get_rows().size(), 2 + kMaxRetiredMemberCount);
  EXPECT_NE(get_state().members.find_row(node), nullptr);
}

TEST_F(MembershipTest, LongCauseIsCutBetweenCharacters) {
  const std::string prefix(kMaxEventCauseLength - 1, 'c');
  get_result("report_failed_close {inode_id: $ cause: '$'}", kUnknownId,
             prefix + "\xc3\xa9");
  EXPECT_EQ(machine.list_events().events(0).cause(), prefix);
}

TEST_F(MembershipTest, CommandsWithoutAKindOrEntropyAreRejected) {
  EXPECT_EQ(run_command(""), kNotSupported);
  EXPECT_EQ(run_mutation(""), kNotSupported);
  EXPECT_EQ(get_code(run_query("").result), kNotSupported);
  StateMachine empty;
  EXPECT_EQ(
      get_code(empty.apply_command(1, parse_message<proto::Command>("fence {}"))
                   .result),
      kUnavailable);
  EXPECT_FALSE(empty.is_initialized());
}

}  // namespace
}  // namespace arenafs::metadata
