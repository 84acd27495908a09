// Scripted schedules for cores without a runtime.
#include "raft/core/core.h"

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <memory>

#include "base/store_epoch.h"
#include "raft/core/membership_change.h"

namespace arenafs::raft {
namespace {

GroupMember make_member(size_t index) {
  return {std::to_string(index), fmt::format("{}:1", index)};
}

struct Member {
  const CoreState& get_state() const { return core->get_state(); }
  bool is_leader() const { return core->get_leadership() != nullptr; }

  std::unique_ptr<Core> core;
  StoredState disk;
  bool is_connected = true;
  bool is_disk_stalled = false;
  // While set, this member's watermark requests wait in `held_requests`.
  bool holds_watermark_requests = false;
  std::vector<WatermarkRequest> held_requests;
};

// Delivers every message at once. Commands are empty and never compacted, so a
// disk is a TermMap.
class CoreTest : public testing::Test {
 protected:
  void create_group(size_t member_count) {
    members_.resize(member_count);
    listed_members_.clear();
    for (size_t index = 0; index < member_count; ++index)
      listed_members_.push_back(make_member(index));
    for (size_t index = 0; index < member_count; ++index) start_member(index);
  }
  // Member 0 has the earliest timer.
  void create_led_group(size_t member_count) {
    create_group(member_count);
    advance_time(200ms);
    ASSERT_TRUE(members_[0].is_leader());
  }
  void start_member(size_t index) {
    members_[index].core =
        std::make_unique<Core>(CoreOptions{.timing = timing_,
                                           .name = make_member(index).name,
                                           .members = listed_members_,
                                           .witnesses = founding_witnesses_,
                                           .incarnation = ++incarnation_},
                               members_[index].disk, now_);
  }
  void roll_back_member(size_t index, StoredState disk) {
    members_[index].disk = std::move(disk);
    start_member(index);
  }
  // Member 0 leads, and member 1 restarts from `old_disk`.
  void isolate_leader_and_restart_followers(const StoredState& old_disk) {
    members_[0].is_connected = false;
    members_[2].is_connected = true;
    roll_back_member(1, old_disk);
    start_member(2);
  }

  uint64_t propose_command(size_t index) {
    Leadership& leadership = *members_[index].core->get_leadership();
    const uint64_t log_index = leadership.append_command("").get_value().index;
    run_until_idle();
    return log_index;
  }
  Result<void> start_change(size_t leader_index, const ChangeStep& step) {
    return members_[leader_index].core->get_leadership()->change_configuration(
        *step.get_value());
  }
  // A refused change of the voters clears the flag for two seconds.
  void clear_lag_flag() {
    if (!get_configuration(0).may_lag()) return;
    std::ignore =
        start_change(0, plan_replica_removal(get_configuration(0), "1"));
    run_until_idle();
  }
  const Configuration& get_configuration(size_t index) const {
    return members_[index].get_state().get_configuration();
  }
  // Starts the next member with an empty directory, and adds it as a learner.
  void add_learner() {
    const size_t index = members_.size();
    members_.push_back({.disk = {.is_incomplete = true}});
    listed_members_.push_back(make_member(index));
    start_member(index);
    start_change(
        0, plan_replica_addition(get_configuration(0), make_member(index)))
        .get_value();
    advance_time(200ms);
  }
  Result<void> promote_learner(size_t index) {
    clear_lag_flag();
    Result<void> result = start_change(
        0, plan_replica_addition(get_configuration(0), make_member(index)));
    advance_time(200ms);
    return result;
  }
  uint64_t get_commit_index(size_t index) const {
    return members_[index].get_state().commit_index;
  }
  std::optional<size_t> find_connected_leader() const {
    for (size_t index = 0; index < members_.size(); ++index) {
      if (members_[index].is_connected && members_[index].is_leader()) {
        return index;
      }
    }
    return std::nullopt;
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += 1ms;
      for (Member& member : members_) member.core->set_time(now_);
      run_until_idle();
    }
  }
  void run_until_idle() {
    for (bool has_work = true; has_work;) {
      has_work = false;
      for (size_t index = 0; index < members_.size(); ++index) {
        has_work |= run_member(index);
      }
    }
  }
  void release_watermark_requests(Member& member) {
    member.holds_watermark_requests = false;
    for (const auto& request : std::exchange(member.held_requests, {})) {
      serve_watermark_request(member, request);
    }
  }

  std::deque<Member> members_;
  // The configuration file of the members that start.
  std::vector<GroupMember> listed_members_;
  Timing timing_;
  TimePoint now_{};
  Watermark watermark_;
  bool is_array_available_ = true;
  bool is_array_slow_ = false;
  // Only the fallback value of each response is set.
  bool has_only_copies_ = false;
  std::vector<WitnessId> founding_witnesses_ = {{.uuid = 1}};
  // Returns whether a request between connected members is delivered.
  std::function<bool(size_t sender_index, const PeerRequest&)> filter_;

 private:
  bool run_member(size_t index) {
    Member& member = members_[index];
    member.core->advance_state();
    Outbox outbox = member.core->take_outbox();
    for (const WatermarkRequest& request : outbox.watermark_requests) {
      serve_watermark_request(member, request);
    }
    for (PeerRequest& request : outbox.peer_requests) {
      deliver_request(index, request);
    }
    return write_log(member) || !outbox.peer_requests.empty() ||
           !outbox.watermark_requests.empty();
  }

  static bool write_log(Member& member) {
    Core& core = *member.core;
    if (core.needs_write()) core.begin_write();
    if (member.is_disk_stalled || !core.get_state().write_start_time) {
      return false;
    }
    core.complete_write();
    member.disk.term = core.get_state().durable_term;
    member.disk.terms = core.get_state().log.get_terms();
    member.disk.configurations = core.get_state().configurations;
    member.disk.is_incomplete = core.get_state().self.is_incomplete;
    return true;
  }

  void serve_watermark_request(Member& member, WatermarkRequest request) {
    if (member.holds_watermark_requests) {
      member.held_requests.push_back(request);
      return;
    }
    WatermarkResponse response;
    if (is_array_available_) {
      if (request.raised_value && !is_array_slow_) {
        watermark_ = merge_watermarks(watermark_, *request.raised_value);
      }
      response = {watermark_, watermark_, watermark_};
      if (has_only_copies_) response.quorum_value.reset();
    }
    member.core->complete_watermark_request(request, response);
  }

  void deliver_request(size_t sender_index, PeerRequest& request) {
    Member& sender = members_[sender_index];
    Member& receiver = members_[std::stoul(request.get_member().name())];
    if (!sender.is_connected || !receiver.is_connected ||
        (filter_ && !filter_(sender_index, request))) {
      sender.core->handle_response(request, nullptr);
      return;
    }
    if (request.load_limit != 0) {
      wire::EntryBatch& batch = *request.message.mutable_append();
      batch.add_entries()->set_term(
          sender.disk.terms.get_position(batch.previous().index() + 1).term);
      sender.disk.configurations.annotate_entries(batch);
    }
    wire::Response response =
        receiver.core->handle_request(sender.get_state().name, request.message);
    write_log(receiver);
    receiver.core->refresh_response(request.message, response);
    sender.core->handle_response(request, &response);
  }

  uint64_t incarnation_ = 0;
};

TEST_F(CoreTest, FullGroupElectsAndCommitsWithoutWatermark) {
  founding_witnesses_.clear();
  is_array_available_ = false;
  for (const size_t member_count : {1, 3, 5}) {
    members_.clear();
    create_led_group(member_count);
    const uint64_t index = propose_command(0);
    EXPECT_EQ(get_commit_index(0), index);
  }
}

TEST_F(CoreTest, LaggingMemberDelaysCommitByTwoMilliseconds) {
  create_led_group(3);
  members_[2].is_disk_stalled = true;
  for (int count = 0; count < 2; ++count) {
    const uint64_t index = propose_command(0);
    advance_time(2ms);
    EXPECT_EQ(get_commit_index(0), index);
    EXPECT_EQ(watermark_.position.index, index);
  }
}

TEST_F(CoreTest, RollbackOfMajorityRightAfterCommitWaitsForTheThirdCopy) {
  for (const bool is_array_slow : {false, true}) {
    members_.clear();
    watermark_ = {};
    is_array_slow_ = false;
    create_led_group(3);
    is_array_slow_ = is_array_slow;
    const std::array old_disks = {members_[0].disk, members_[1].disk};
    const uint64_t index = propose_command(0);
    ASSERT_EQ(get_commit_index(0), index);
    members_[2].is_connected = false;
    for (const size_t member : {0, 1})
      roll_back_member(member, old_disks[member]);
    is_array_slow_ = false;
    advance_time(10s);
    EXPECT_FALSE(find_connected_leader());
    members_[2].is_connected = true;
    advance_time(2s);
    EXPECT_EQ(find_connected_leader(), 2);
  }
}

TEST_F(CoreTest, SilentWitnessesDoNotDelayFullGroup) {
  create_led_group(3);
  is_array_available_ = false;
  // No transition starts, since it could not end.
  members_[2].is_connected = false;
  advance_time(1s);
  members_[2].is_connected = true;
  advance_time(100ms);
  const uint64_t index = propose_command(0);
  EXPECT_EQ(get_commit_index(0), index);
}

TEST_F(CoreTest, GroupOfOneDoesNotCommitWithoutWatermark) {
  create_led_group(1);
  is_array_available_ = false;
  const uint64_t index = propose_command(0);
  advance_time(2s);
  EXPECT_LT(get_commit_index(0), index);
}

TEST_F(CoreTest, GroupWithoutWitnessesNeedsEveryVoter) {
  founding_witnesses_.clear();
  create_led_group(3);
  members_[0].is_connected = false;
  advance_time(10s);
  EXPECT_FALSE(find_connected_leader());
}

TEST_F(CoreTest, RestartAfterTotalPowerLossAcceptsAnEmptyThirdReplica) {
  create_led_group(3);
  members_[2].is_connected = false;
  roll_back_member(2, {.is_incomplete = true});
  for (const size_t member : {0, 1}) start_member(member);
  advance_time(10s);
  EXPECT_FALSE(find_connected_leader());
  members_[2].is_connected = true;
  advance_time(2s);
  EXPECT_TRUE(find_connected_leader());
}

TEST_F(CoreTest, FlagIsClearWhileAVoterIsDown) {
  create_led_group(3);
  members_[2].is_connected = false;
  advance_time(100ms);
  EXPECT_FALSE(watermark_.may_lag);
  for (const size_t member : {0, 1}) start_member(member);
  advance_time(1s);
  EXPECT_TRUE(find_connected_leader());
  members_[2].is_connected = true;
  advance_time(1s);
  EXPECT_TRUE(watermark_.may_lag);
}

TEST_F(CoreTest, FlagReachesTheWatermarkBeforeACommitOmitsTheRaise) {
  create_led_group(3);
  members_[2].is_connected = false;
  advance_time(100ms);
  members_[2].is_connected = true;
  filter_ = [this](size_t, const PeerRequest& request) {
    is_array_available_ &= !request.configuration->is_transitional();
    return true;
  };
  advance_time(1s);
  ASSERT_TRUE(get_configuration(0).may_lag());
  ASSERT_FALSE(watermark_.may_lag);
  const uint64_t index = propose_command(0);
  advance_time(1s);
  EXPECT_LT(get_commit_index(0), index);
}

TEST_F(CoreTest, ChangeOfWitnessesDelaysCommitsOnlyIfTheFlagIsClear) {
  for (const bool has_flag : {false, true}) {
    members_.clear();
    watermark_ = {};
    create_led_group(3);
    if (!has_flag) clear_lag_flag();
    is_array_available_ = false;
    start_change(0, plan_witness_change(get_configuration(0), {{.uuid = 2}}))
        .get_value();
    const uint64_t index = propose_command(0);
    advance_time(1s);
    EXPECT_EQ(get_commit_index(0) == index, has_flag);
    EXPECT_TRUE(get_configuration(0).is_transitional());
    is_array_available_ = true;
    advance_time(200ms);
    EXPECT_FALSE(get_configuration(0).is_transitional());
  }
}

TEST_F(CoreTest, CommitDuringChangeOfWitnessesSurvivesMajorityRollback) {
  create_led_group(3);
  const StoredState old_disk = members_[1].disk;
  is_array_available_ = false;
  start_change(0, plan_witness_change(get_configuration(0), {{.uuid = 2}}))
      .get_value();
  const uint64_t index = propose_command(0);
  ASSERT_EQ(get_commit_index(0), index);
  members_[0].is_connected = false;
  for (const size_t member : {1, 2}) roll_back_member(member, old_disk);
  start_member(0);
  is_array_available_ = true;
  advance_time(10s);
  EXPECT_FALSE(find_connected_leader());
  members_[0].is_connected = true;
  advance_time(5s);
  EXPECT_GT(get_commit_index(1), index);
}

TEST_F(CoreTest, ChangeOfWitnessesDelaysElectionsOnlyIfTheFlagIsClear) {
  for (const bool has_flag : {false, true}) {
    members_.clear();
    watermark_ = {};
    is_array_available_ = true;
    create_led_group(3);
    if (!has_flag) clear_lag_flag();
    is_array_available_ = false;
    start_change(0, plan_witness_change(get_configuration(0), {{.uuid = 2}}))
        .get_value();
    const uint64_t index = propose_command(0);
    ASSERT_FALSE(
        members_[0].core->get_leadership()->begin_transfer(1).has_error());
    advance_time(1s);
    EXPECT_EQ(members_[1].is_leader(), has_flag);
    EXPECT_EQ(get_commit_index(1) > index, has_flag);
    EXPECT_TRUE(get_configuration(1).is_transitional());
    is_array_available_ = true;
    advance_time(2s);
    EXPECT_FALSE(get_configuration(1).is_transitional());
  }
}

TEST_F(CoreTest, UnclaimedTermDuringChangeOfWitnessesSurvivesMajorityRollback) {
  for (const bool has_old_disk_change : {false, true}) {
    members_.clear();
    watermark_ = {};
    create_led_group(3);
    StoredState old_disk = members_[2].disk;
    is_array_available_ = false;
    start_change(0, plan_witness_change(get_configuration(0), {{.uuid = 2}}))
        .get_value();
    run_until_idle();
    if (has_old_disk_change) old_disk = members_[2].disk;
    ASSERT_FALSE(
        members_[0].core->get_leadership()->begin_transfer(1).has_error());
    advance_time(1s);
    ASSERT_TRUE(members_[1].is_leader());
    const uint64_t index = propose_command(1);
    ASSERT_EQ(get_commit_index(1), index);
    members_[1].is_connected = false;
    for (const size_t member : {0, 2}) roll_back_member(member, old_disk);
    start_member(1);
    is_array_available_ = true;
    advance_time(10s);
    EXPECT_FALSE(find_connected_leader());
    members_[1].is_connected = true;
    advance_time(5s);
    EXPECT_EQ(find_connected_leader(), 1);
    EXPECT_GT(get_commit_index(0), index);
  }
}

TEST_F(CoreTest, CopiesOfWitnessesCountOnlyWithEveryVoter) {
  has_only_copies_ = true;
  create_led_group(3);
  const uint64_t index = propose_command(0);
  advance_time(100ms);
  members_[2].is_connected = false;
  propose_command(0);
  advance_time(1s);
  EXPECT_EQ(get_commit_index(0), index);
  for (const size_t member : {0, 1}) start_member(member);
  advance_time(10s);
  EXPECT_FALSE(find_connected_leader());
}

TEST_F(CoreTest, VotersChangeOnlyWhileTheFlagIsClear) {
  create_led_group(3);
  EXPECT_TRUE(start_change(0, plan_replica_removal(get_configuration(0), "2"))
                  .has_error(ErrorCode::kBusy));
  advance_time(100ms);
  EXPECT_FALSE(watermark_.may_lag);
}

TEST_F(CoreTest, PendingRaiseNeitherElectsNorCommitsForMajority) {
  create_led_group(3);
  is_array_slow_ = true;
  members_[2].is_connected = false;
  const uint64_t index = propose_command(0);
  advance_time(2s);
  EXPECT_LT(get_commit_index(0), index);

  members_[2].is_connected = true;
  members_[0].is_connected = false;
  advance_time(2s);
  const uint64_t term = members_[1].get_state().term;
  advance_time(10s);
  EXPECT_FALSE(find_connected_leader());
  is_array_slow_ = false;
  advance_time(60ms);
  ASSERT_TRUE(find_connected_leader());
  EXPECT_EQ(watermark_.position.term, term);
}

TEST_F(CoreTest, VoteOfEveryMemberDoesNotOverrideOneWitness) {
  create_led_group(3);
  const StoredState old_disk = members_[0].disk;
  propose_command(0);
  advance_time(100ms);
  has_only_copies_ = true;
  for (const size_t member : {0, 1, 2}) roll_back_member(member, old_disk);
  advance_time(10s);
  EXPECT_FALSE(find_connected_leader());
}

TEST_F(CoreTest, RestartedGroupWaitsForTheWitnesses) {
  for (const bool rolls_back : {false, true}) {
    members_.clear();
    watermark_ = {};
    create_led_group(3);
    const StoredState old_disk = members_[0].disk;
    propose_command(0);
    advance_time(100ms);
    is_array_available_ = false;
    for (const size_t member : {0, 1, 2}) {
      roll_back_member(member, rolls_back ? old_disk : members_[member].disk);
    }
    advance_time(10s);
    EXPECT_FALSE(find_connected_leader());
    is_array_available_ = true;
    advance_time(10s);
    EXPECT_EQ(find_connected_leader().has_value(), !rolls_back);
    EXPECT_EQ(members_[1].core->get_recovery_reason().empty(), !rolls_back);
  }
}

TEST_F(CoreTest, RestoreEndsIdleGroupForGood) {
  create_led_group(3);
  const uint64_t base = get_epoch_base(1);
  watermark_ = {base, {base, base}};
  advance_time(110ms);
  EXPECT_FALSE(find_connected_leader());
  advance_time(2s);
  is_array_available_ = false;
  for (const size_t member : {0, 1, 2}) start_member(member);
  advance_time(10s);
  EXPECT_FALSE(find_connected_leader());
  EXPECT_NE(members_[1].core->get_recovery_reason().find("restore"),
            std::string::npos);
}

TEST_F(CoreTest, MajorityDoesNotCommitWithoutWatermark) {
  create_led_group(3);
  clear_lag_flag();
  members_[2].is_connected = false;
  is_array_available_ = false;
  const uint64_t index = propose_command(0);
  advance_time(2s);
  EXPECT_LT(get_commit_index(0), index);
  EXPECT_FALSE(members_[0].core->get_leadership()->is_healthy());
  is_array_available_ = true;
  advance_time(60ms);
  EXPECT_EQ(get_commit_index(0), index);
}

TEST_F(CoreTest, RolledBackMajorityWaitsForTheOnlyCopy) {
  create_led_group(3);
  clear_lag_flag();
  const StoredState old_disk = members_[1].disk;
  members_[2].is_connected = false;
  const uint64_t index = propose_command(0);
  advance_time(5ms);
  ASSERT_EQ(get_commit_index(0), index);

  members_[0].is_connected = false;
  members_[2].is_connected = true;
  roll_back_member(1, old_disk);
  advance_time(10s);
  EXPECT_FALSE(find_connected_leader());
  EXPECT_NE(members_[1].core->get_recovery_reason().find("watermark"),
            std::string::npos);

  members_[0].is_connected = true;
  advance_time(2s);
  EXPECT_TRUE(members_[0].is_leader());
  EXPECT_GT(get_commit_index(1), index);
}

TEST_F(CoreTest, LateRaiseDoesNotCommitForDeposedLeader) {
  create_led_group(3);
  clear_lag_flag();
  const StoredState old_disk = members_[1].disk;
  members_[2].is_connected = false;
  members_[0].holds_watermark_requests = true;
  const uint64_t index = propose_command(0);
  advance_time(5ms);
  ASSERT_EQ(members_[0].held_requests.size(), 1);

  // Both followers restart, so they elect a leader before member 0 steps down.
  isolate_leader_and_restart_followers(old_disk);
  advance_time(200ms);
  ASSERT_TRUE(find_connected_leader());
  ASSERT_TRUE(members_[0].is_leader());
  release_watermark_requests(members_[0]);
  advance_time(100ms);
  EXPECT_LT(get_commit_index(0), index);
}

TEST_F(CoreTest, ReloadReplacesTheRoundWithAnOddNumberOfWitnesses) {
  timing_.long_round_trip = 0s;
  for (const uint64_t witness_count : {1, 2, 3}) {
    members_.clear();
    watermark_ = {};
    filter_ = nullptr;
    founding_witnesses_.resize(witness_count, {.uuid = witness_count});
    create_led_group(3);
    clear_lag_flag();
    filter_ = [](size_t, const PeerRequest& request) {
      return request.member_index == 1 && request.message.has_append();
    };
    const uint64_t index = propose_command(0);
    EXPECT_EQ(get_commit_index(0) == index, witness_count != 2);
  }
}

TEST_F(CoreTest, LateRaiseThatReloadsFindsTheClaim) {
  timing_.long_round_trip = 0s;
  create_led_group(3);
  clear_lag_flag();
  const StoredState old_disk = members_[1].disk;
  members_[2].is_connected = false;
  members_[0].holds_watermark_requests = true;
  const uint64_t index = propose_command(0);
  ASSERT_TRUE(members_[0].held_requests.at(0).must_reload);

  isolate_leader_and_restart_followers(old_disk);
  advance_time(200ms);
  ASSERT_TRUE(find_connected_leader());
  release_watermark_requests(members_[0]);
  run_until_idle();
  EXPECT_LT(get_commit_index(0), index);
}

TEST_F(CoreTest, ClaimAfterAReadReloadsAndFindsTheRaise) {
  create_led_group(3);
  clear_lag_flag();
  const StoredState old_disk = members_[1].disk;
  members_[2].is_connected = false;
  members_[0].holds_watermark_requests = true;
  propose_command(0);

  isolate_leader_and_restart_followers(old_disk);
  filter_ = [](size_t sender_index, const PeerRequest&) {
    return sender_index == 1;
  };
  Member& candidate = members_[1];
  candidate.holds_watermark_requests = true;
  while (candidate.held_requests.empty()) advance_time(1ms);
  release_watermark_requests(candidate);
  candidate.holds_watermark_requests = true;
  run_until_idle();
  ASSERT_TRUE(candidate.held_requests.at(0).raised_value);
  EXPECT_TRUE(candidate.held_requests.at(0).must_reload);

  release_watermark_requests(members_[0]);
  release_watermark_requests(candidate);
  advance_time(200ms);
  EXPECT_FALSE(find_connected_leader());
}

TEST_F(CoreTest, RaisesOverlapUpToALimit) {
  create_led_group(3);
  members_[2].is_disk_stalled = true;
  members_[0].holds_watermark_requests = true;
  uint64_t index = 0;
  for (int count = 0; count < 30; ++count) {
    index = propose_command(0);
    advance_time(1ms);
  }
  std::vector<WatermarkRequest>& requests = members_[0].held_requests;
  EXPECT_EQ(requests.size(), 8);
  std::ranges::reverse(requests);
  release_watermark_requests(members_[0]);
  run_until_idle();
  EXPECT_EQ(get_commit_index(0), index);
}

TEST_F(CoreTest, ForgottenVoteDoesNotElectLeaderInLowerTerm) {
  create_led_group(3);
  clear_lag_flag();
  const StoredState old_disk = members_[1].disk;
  // Member 2 wins the vote of member 1 and replicates nothing.
  members_[0].is_connected = false;
  filter_ = [](size_t sender_index, const PeerRequest& request) {
    return sender_index == 2 && !request.message.has_append();
  };
  while (!members_[2].is_leader()) advance_time(1ms);
  const uint64_t absent_term = members_[2].get_state().term;

  members_[2].is_connected = false;
  members_[0].is_connected = true;
  start_member(0);
  roll_back_member(1, old_disk);
  filter_ = [](size_t sender_index, const PeerRequest&) {
    return sender_index == 1;
  };
  advance_time(2s);
  ASSERT_TRUE(members_[1].is_leader());
  EXPECT_GT(members_[1].get_state().term, absent_term);
}

TEST_F(CoreTest, VoteOfRestartedMemberIsNotConfirmed) {
  create_led_group(3);
  members_[0].is_connected = false;
  members_[2].holds_watermark_requests = true;
  const StoredState old_disk = members_[1].disk;
  filter_ = [](size_t sender_index, const PeerRequest&) {
    return sender_index == 2;
  };
  while (members_[2].held_requests.empty()) advance_time(1ms);
  roll_back_member(1, old_disk);
  release_watermark_requests(members_[2]);
  run_until_idle();
  const CoreState& candidate = members_[2].get_state();
  EXPECT_LT(candidate.log.get_last().term, candidate.term);
}

TEST_F(CoreTest, LeaderForgetsMatchIndexOfRestartedFollower) {
  create_led_group(3);
  const StoredState old_disk = members_[1].disk;
  const uint64_t index = propose_command(0);
  roll_back_member(1, old_disk);
  members_[1].is_disk_stalled = true;
  advance_time(100ms);
  const Followers& followers =
      members_[0].core->get_leadership()->get_followers();
  EXPECT_LT(followers.get_progress(1).match_index, index);
  EXPECT_TRUE(members_[1].get_state().self.is_recovering);

  members_[1].is_disk_stalled = false;
  advance_time(100ms);
  EXPECT_EQ(followers.get_progress(1).match_index, index);
  EXPECT_FALSE(members_[1].get_state().self.is_recovering);
}

TEST_F(CoreTest, RestartedFollowerDoesNotConfirmLeaderAlone) {
  create_led_group(3);
  members_[2].is_connected = false;
  start_member(1);
  Followers& followers = members_[0].core->get_leadership()->get_followers();
  const uint64_t round = followers.request_round();
  advance_time(300ms);
  EXPECT_LT(followers.get_confirmed_round(), round);
  EXPECT_TRUE(members_[1].get_state().self.is_recovering);

  // An election through the watermark admits it.
  advance_time(700ms);
  EXPECT_TRUE(find_connected_leader());
  EXPECT_FALSE(members_[1].get_state().self.is_recovering);
}

TEST_F(CoreTest, EmptyDirectoriesNeverElectLeader) {
  create_group(3);
  for (size_t index = 0; index < 3; ++index) {
    roll_back_member(index, {.is_incomplete = true});
  }
  advance_time(10s);
  EXPECT_FALSE(find_connected_leader());
  EXPECT_EQ(members_[0].get_state().term, 0);
}

TEST_F(CoreTest, RoundIsConfirmedAtOnceWithStalledDisks) {
  create_led_group(3);
  for (Member& member : members_) member.is_disk_stalled = true;
  propose_command(0);
  advance_time(30s);
  ASSERT_TRUE(members_[0].is_leader());
  Followers& followers = members_[0].core->get_leadership()->get_followers();
  const uint64_t round = followers.request_round();
  ASSERT_LT(followers.get_confirmed_round(), round);
  run_until_idle();
  EXPECT_GE(followers.get_confirmed_round(), round);
}

TEST_F(CoreTest, StalledLeaderHandsOverOnlyToWorkingMajority) {
  create_led_group(3);
  members_[0].is_disk_stalled = members_[1].is_disk_stalled = true;
  propose_command(0);
  advance_time(5s);
  EXPECT_EQ(find_connected_leader(), 0);
  members_[1].is_disk_stalled = false;
  advance_time(300ms);
  ASSERT_TRUE(find_connected_leader());
  EXPECT_NE(find_connected_leader(), 0);
}

TEST_F(CoreTest, IsolatedMemberDoesNotDisturbLeader) {
  create_led_group(3);
  const uint64_t term = members_[0].get_state().term;
  filter_ = [](size_t sender_index, const PeerRequest& request) {
    return sender_index != 0 || request.member_index != 2;
  };
  advance_time(10s);
  filter_ = nullptr;
  advance_time(1s);
  EXPECT_TRUE(members_[0].is_leader());
  EXPECT_EQ(members_[2].get_state().term, term);
}

TEST_F(CoreTest, LeaderWithoutMajorityStepsDown) {
  create_led_group(5);
  for (size_t index = 2; index < 5; ++index) {
    members_[index].is_connected = false;
  }
  advance_time(1s);
  EXPECT_FALSE(members_[0].is_leader());
}

TEST_F(CoreTest, LeaderStepsDownIfOnlyItsAppendsAreAnswered) {
  create_led_group(3);
  const uint64_t term = members_[0].get_state().term;
  filter_ = [](size_t, const PeerRequest& request) {
    return request.message.has_append();
  };
  for (int count = 0; count < 10 && members_[0].is_leader(); ++count) {
    propose_command(0);
    advance_time(100ms);
  }
  EXPECT_FALSE(members_[0].is_leader());
  EXPECT_EQ(members_[0].get_state().term, term);
}

TEST_F(CoreTest, LearnerCountsInNoQuorumAndIsPromotedOnlyAfterCatchingUp) {
  create_led_group(3);
  add_learner();
  EXPECT_EQ(get_commit_index(3), get_commit_index(0));
  members_[3].is_connected = false;
  advance_time(100ms);
  EXPECT_TRUE(promote_learner(3).has_error(ErrorCode::kBusy));

  members_[3].is_connected = true;
  members_[1].is_connected = members_[2].is_connected = false;
  const uint64_t index = propose_command(0);
  advance_time(5s);
  EXPECT_LT(get_commit_index(0), index);
  EXPECT_FALSE(find_connected_leader());
}

TEST_F(CoreTest, ChangeIsRefusedWithoutAvailableMajorityAndDuringAnother) {
  create_led_group(3);
  members_[2].is_connected = false;
  advance_time(100ms);
  EXPECT_TRUE(start_change(0, plan_replica_removal(get_configuration(0), "1"))
                  .has_error(ErrorCode::kWouldBlock));
  ASSERT_FALSE(start_change(0, plan_replica_removal(get_configuration(0), "2"))
                   .has_error());
  EXPECT_TRUE(start_change(0, plan_replica_removal(get_configuration(0), "1"))
                  .has_error(ErrorCode::kBusy));
}

// Member 1 could roll back, and elect a leader with the removed member.
TEST_F(CoreTest, ChangeDoesNotCommitWithoutWatermark) {
  create_led_group(3);
  clear_lag_flag();
  is_array_available_ = false;
  start_change(0, plan_replica_removal(get_configuration(0), "2")).get_value();
  const uint64_t index = propose_command(0);
  advance_time(200ms);
  EXPECT_LT(get_commit_index(0), index - 1);
  is_array_available_ = true;
  advance_time(200ms);
  EXPECT_GT(get_commit_index(0), index);
  EXPECT_FALSE(get_configuration(0).is_transitional());
}

TEST_F(CoreTest, UncommittedRemovalAllowsNoElectionWithoutWatermark) {
  create_led_group(3);
  clear_lag_flag();
  const StoredState old_disk = members_[1].disk;
  members_[0].is_connected = false;
  start_change(0, plan_replica_removal(get_configuration(0), "2")).get_value();
  advance_time(2s);
  ASSERT_TRUE(find_connected_leader());

  // Members 0 and 1 are all voters in the log of member 0, and lack a term.
  members_[0].is_connected = true;
  members_[2].is_connected = false;
  has_only_copies_ = true;
  watermark_ = {};
  listed_members_.pop_back();
  start_member(0);
  roll_back_member(1, old_disk);
  advance_time(10s);
  EXPECT_FALSE(find_connected_leader());
}

TEST_F(CoreTest, FounderThatRollsBackDoesNotLeadAlone) {
  create_led_group(1);
  const StoredState old_disk = members_[0].disk;
  for (const size_t index : {1, 2}) {
    add_learner();
    ASSERT_FALSE(promote_learner(index).has_error());
  }
  ASSERT_EQ(members_[0].get_state().voter_count, 3);
  members_[0].is_connected = false;
  for (const bool is_array_available : {false, true}) {
    is_array_available_ = is_array_available;
    roll_back_member(0, old_disk);
    for (int count = 0; count < 100; ++count) {
      advance_time(50ms);
      ASSERT_FALSE(members_[0].is_leader());
    }
  }
}

TEST_F(CoreTest, WitnessTransitionKeepsBothSetsUntilItIsRaised) {
  create_led_group(3);
  is_array_available_ = false;
  start_change(0, plan_witness_change(get_configuration(0), {{.uuid = 2}}))
      .get_value();
  advance_time(1s);
  EXPECT_EQ(decode_witnesses(get_configuration(0).previous_witnesses()),
            founding_witnesses_);
  for (const size_t member_index : {0, 1, 2}) start_member(member_index);
  is_array_available_ = true;
  advance_time(1s);
  EXPECT_FALSE(get_configuration(0).is_transitional());
  EXPECT_EQ(get_configuration(0).previous_witnesses_size(), 0);
}

TEST_F(CoreTest, AppendsInFlightAreBounded) {
  create_led_group(3);
  Core& leader = *members_[0].core;
  size_t request_count = 0;
  for (int count = 0; count < 100; ++count) {
    leader.get_leadership()->append_command("command").get_value();
    leader.advance_state();
    request_count += std::ranges::count_if(
        leader.take_outbox().peer_requests, [](const PeerRequest& request) {
          return request.message.has_append() && request.member_index == 1;
        });
  }
  EXPECT_EQ(request_count, 4);
}

TEST_F(CoreTest, PacedAppendsAreBoundedInNumberAndSize) {
  for (const auto& [command_size, expected_count] :
       {std::pair<size_t, size_t>(1, 64), {kMiB / 2, 6}}) {
    members_.clear();
    watermark_ = {};
    create_led_group(3);
    Core& leader = *members_[0].core;
    size_t request_count = 0;
    for (int count = 0; count < 100; ++count) {
      leader.set_time(now_ += 1ms);
      leader.get_leadership()
          ->append_command(std::string(command_size, 'x'))
          .get_value();
      leader.advance_state();
      request_count += std::ranges::count_if(
          leader.take_outbox().peer_requests, [](const PeerRequest& request) {
            return request.message.has_append() && request.member_index == 1;
          });
    }
    EXPECT_EQ(request_count, expected_count);
  }
}

}  // namespace
}  // namespace arenafs::raft
