#include "net/leader_channel.h"

#include <gmock/gmock.h>

#include "net/server.h"
#include "protocol/limits.h"
#include "simulation/simulation.h"

namespace arenafs {
namespace {

using Lane = LeaderChannel::Lane;
using Response = Result<proto::MetadataResponse>;

constexpr Key kClusterKey{1, 2, 3};
constexpr Duration kLease = 6s;

struct FakeReplica {
  // Every reply carries `status`.
  Task<Result<Reply<proto::MetadataResponse>>> handle_request(
      const Principal& /*principal*/, proto::MetadataRequest request,
      Buffer /*payload*/) {
    if (request.has_get_replica_status()) {
      ++probe_count;
    } else if (!status.is_leader()) {
      co_return make_error(ErrorCode::kNotLeader, "not the leader");
    }
    if (request.has_renew()) ++renewal_count;
    if (request.has_query()) {
      ++refusal_count;
      co_return make_error(ErrorCode::kUnavailable, "too many requests");
    }
    if (request.has_poll()) co_await process->sleep_for(kMaxServerWait);
    Reply<proto::MetadataResponse> reply;
    *reply.message.mutable_replica_status() = status;
    co_return reply;
  }

  SimulatedProcess* process = nullptr;
  proto::ReplicaStatus status;
  uint64_t probe_count = 0;
  uint64_t refusal_count = 0;
  uint64_t renewal_count = 0;
};

class LeaderChannelTest : public testing::Test {
 protected:
  LeaderChannelTest() {
    for (FakeReplica& replica : replicas_) {
      const std::string name = fmt::format("meta{}", servers_.size());
      servers_.push_back({.name = name, .address = name + ":1"});
      replica.status.set_name(name);
      start_replica(replica);
    }
    renew_.mutable_renew();
    poll_.mutable_poll();
    use_cluster_key(kClusterKey);
  }

  void start_replica(FakeReplica& replica) {
    replica.process = &simulation_.start_process(replica.status.name());
    auto& server = replica.process->create_object<Server>(
        *replica.process, kClusterKey, "volume");
    server.add_service<proto::MetadataRequest, proto::MetadataResponse>(
        ServiceId::kMetadata,
        std::bind_front(&FakeReplica::handle_request, &replica));
    EXPECT_FALSE(server.listen(replica.status.name() + ":1").has_error());
  }

  void use_cluster_key(const Key& key) {
    channel_ = &member_.create_object<LeaderChannel>(
        member_, derive_credentials(key, "volume", {Role::kMount, "render1"}),
        servers_);
  }

  void elect_replica(size_t index, uint64_t term) {
    replicas_[index].status.set_is_leader(true);
    replicas_[index].status.set_term(term);
  }

  Task<Response> make_call(Duration timeout = 60s) {
    return channel_->call(renew_, member_.get_time() + timeout);
  }

  std::string get_answering_name(Duration timeout) {
    return simulation_.run_task(member_, make_call(), timeout)
        .get_value()
        .replica_status()
        .name();
  }

  // Treats a timeout as Membership::renew() does.
  Task<void> run_renewal_loop() {
    Duration timeout = kLease;
    while (true) {
      const Response response = co_await channel_->call_once(
          renew_, member_.get_time() + timeout, Lane::kLeases);
      if (response.has_error(ErrorCode::kTimeout))
        channel_->cancel_calls(Lane::kLeases);
      timeout = response.has_error() ? kLease : kLease / 2;
    }
  }

  std::array<FakeReplica, 3> replicas_;
  std::vector<MetadataServerConfig> servers_;
  proto::MetadataRequest renew_;
  proto::MetadataRequest poll_;
  Simulation simulation_;
  SimulatedProcess& member_ = simulation_.start_process("member");
  LeaderChannel* channel_ = nullptr;
};

TEST_F(LeaderChannelTest, DoesNotWaitForDeadReplicas) {
  replicas_[0].process->pause();
  simulation_.get_network().isolate_machine("meta1");
  elect_replica(2, /*term=*/1);
  EXPECT_EQ(get_answering_name(10ms), "meta2");
}

TEST_F(LeaderChannelTest, PrefersTheHighestTerm) {
  elect_replica(0, /*term=*/1);
  elect_replica(1, /*term=*/3);
  elect_replica(2, /*term=*/2);
  get_answering_name(10ms);
  simulation_.advance_clock(10ms);
  EXPECT_EQ(get_answering_name(10ms), "meta1");
}

TEST_F(LeaderChannelTest, PacesItsSearchAndFindsTheSuccessor) {
  elect_replica(0, /*term=*/1);
  ASSERT_EQ(get_answering_name(10ms), "meta0");
  replicas_[0].process->crash();
  std::shared_ptr<std::optional<Response>> last_result;
  for (int index = 0; index < 100; ++index) {
    last_result = simulation_.start_task(member_, make_call());
  }
  simulation_.advance_clock(2s);
  EXPECT_LE(replicas_[1].probe_count, 42U);
  elect_replica(1, /*term=*/2);
  ASSERT_TRUE(
      simulation_.wait_until([&] { return last_result->has_value(); }, 105ms));
  EXPECT_EQ((*last_result)->get_value().replica_status().name(), "meta1");
}

TEST_F(LeaderChannelTest, PacesTheRetriesOfRefusedRequests) {
  elect_replica(0, /*term=*/1);
  proto::MetadataRequest query;
  query.mutable_query();
  constexpr uint64_t kCallCount = 100;
  for (uint64_t index = 0; index < kCallCount; ++index) {
    simulation_.start_task(member_,
                           channel_->call(query, member_.get_time() + 1s));
  }
  simulation_.advance_clock(2s);
  EXPECT_GE(replicas_[0].refusal_count, 5 * kCallCount);
  EXPECT_LE(replicas_[0].refusal_count, 21 * kCallCount);
}

TEST_F(LeaderChannelTest, LeavesAPausedLeaderWithAllLanes) {
  elect_replica(0, /*term=*/1);
  ASSERT_EQ(get_answering_name(10ms), "meta0");
  replicas_[0].process->pause();
  const auto poll = simulation_.start_task(
      member_, channel_->call_once(poll_, kNoDeadline, Lane::kLeases));
  const auto renewal = simulation_.start_task(member_, make_call());
  simulation_.advance_clock(1s);
  elect_replica(2, /*term=*/2);
  ASSERT_TRUE(simulation_.wait_until(
      [&] { return renewal->has_value() && poll->has_value(); }, 300ms));
  EXPECT_EQ((*renewal)->get_value().replica_status().name(), "meta2");
  EXPECT_TRUE((*poll)->has_error(ErrorCode::kUnavailable));
}

TEST_F(LeaderChannelTest, RenewalOnSlowLinkReachesSuccessorWithinOneLease) {
  elect_replica(0, /*term=*/1);
  simulation_.get_network().set_extra_latency("member", 1400ms);
  member_.spawn(run_renewal_loop());
  for (uint64_t term = 1; term <= 24; ++term) {
    // Each failure has another offset to the probes and renewals.
    simulation_.advance_clock(30s + term * 230ms);
    FakeReplica& leader = replicas_[(term - 1) % 3];
    FakeReplica& successor = replicas_[term % 3];
    if (term % 2 == 0) {
      simulation_.get_network().reset_connections(leader.status.name());
    }
    leader.process->pause();
    simulation_.advance_clock(500ms);
    elect_replica(term % 3, term + 1);
    successor.renewal_count = 0;
    EXPECT_TRUE(simulation_.wait_until(
        [&] { return successor.renewal_count > 0; }, kLease))
        << "term=" << term;
    EXPECT_TRUE(simulation_.wait_until(
        [&] { return successor.renewal_count > 1; }, kLease))
        << "term=" << term;
    leader.status.set_is_leader(false);
    leader.process->resume();
  }
}

TEST_F(LeaderChannelTest, RenewalOnSlowLinkReachesARestartedSuccessor) {
  elect_replica(0, /*term=*/1);
  simulation_.get_network().set_extra_latency("member", 1400ms);
  member_.spawn(run_renewal_loop());
  for (uint64_t term = 1; term <= 24; ++term) {
    simulation_.advance_clock(30s + term * 230ms);
    FakeReplica& leader = replicas_[(term - 1) % 3];
    FakeReplica& successor = replicas_[term % 3];
    successor.process->crash();
    simulation_.advance_clock(term * 310ms);
    start_replica(successor);
    leader.process->crash();
    leader.status.set_is_leader(false);
    elect_replica(term % 3, term + 1);
    successor.renewal_count = 0;
    // Three round trips. The simulation connects without one.
    EXPECT_TRUE(simulation_.wait_until(
        [&] { return successor.renewal_count > 0; }, 8400ms))
        << "term=" << term;
    EXPECT_TRUE(simulation_.wait_until(
        [&] { return successor.renewal_count > 1; }, kLease))
        << "term=" << term;
    start_replica(leader);
  }
}

TEST_F(LeaderChannelTest, StandbyConnectionOnSlowLinkIsNeverIdle) {
  elect_replica(0, /*term=*/1);
  simulation_.get_network().set_extra_latency("member", 1s);
  member_.spawn(run_renewal_loop());
  simulation_.advance_clock(30s);
  replicas_[1].probe_count = 0;
  simulation_.advance_clock(40s);
  // The slow probes alone make one per round trip, and the short ones none.
  EXPECT_GT(replicas_[1].probe_count, 25);
}

TEST_F(LeaderChannelTest, IdleLongPollsCauseNoProbes) {
  elect_replica(0, /*term=*/1);
  for (int index = 0; index < 10; ++index) {
    ASSERT_FALSE(
        simulation_.run_task(member_, channel_->call(poll_, kNoDeadline))
            .has_error());
  }
  for (const FakeReplica& replica : replicas_) {
    EXPECT_EQ(replica.probe_count, 1U);
  }
}

TEST_F(LeaderChannelTest, AcceptsALowerTermAfterADelay) {
  elect_replica(0, /*term=*/9);
  ASSERT_EQ(get_answering_name(10ms), "meta0");
  replicas_[0].status.set_is_leader(false);
  elect_replica(1, /*term=*/1);
  const Duration start_time = simulation_.get_time();
  EXPECT_EQ(get_answering_name(4s), "meta1");
  EXPECT_GT(simulation_.get_time() - start_time, 2s);
}

TEST_F(LeaderChannelTest, CancellationAffectsOneLane) {
  const auto cancelled = simulation_.start_task(
      member_, channel_->call_once(renew_, kNoDeadline, Lane::kRequests));
  const auto other = simulation_.start_task(
      member_, channel_->call_once(renew_, kNoDeadline, Lane::kLeases));
  simulation_.advance_clock(1s);
  channel_->cancel_calls(Lane::kRequests);
  elect_replica(0, /*term=*/1);
  simulation_.advance_clock(1s);
  EXPECT_TRUE(cancelled->value().has_error(ErrorCode::kUnavailable));
  EXPECT_FALSE(other->value().has_error());
}

TEST_F(LeaderChannelTest, TimeoutNamesTheStateOfEachReplica) {
  replicas_[1].status.set_recovery_reason("waiting for a quorum");
  const Response response = simulation_.run_task(member_, make_call(1s));
  ASSERT_TRUE(response.has_error(ErrorCode::kTimeout));
  EXPECT_THAT(response.get_error().message,
              testing::HasSubstr("meta1: waiting for a quorum"));
}

TEST_F(LeaderChannelTest, ReportsAWrongKeyAtOnce) {
  elect_replica(0, /*term=*/1);
  use_cluster_key(Key{9});
  EXPECT_TRUE(simulation_.run_task(member_, make_call(), 10ms)
                  .has_error(ErrorCode::kUnauthenticated));
}

}  // namespace
}  // namespace arenafs
