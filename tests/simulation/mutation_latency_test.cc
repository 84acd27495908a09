// The simulated duration of mutations, in round trips of a slow network.
#include <gtest/gtest.h>
#include <sys/stat.h>

#include "tests/simulation/cluster.h"

namespace arenafs {
namespace {

constexpr Duration kRoundTrip = 8ms;

struct LatencyOptions {
  // Added to the round trip of one follower.
  Duration follower_delay{};
  // Mutations per second of other members.
  int64_t background_rate = 0;
  // Whether another member reads each file until it is removed.
  bool has_reader = false;
};

class LatencyRun {
 public:
  explicit LatencyRun(LatencyOptions options) : options_(options) {
    simulation_.advance_clock(2s);
    for (const Node* replica : cluster_.get_nodes(Role::kMetadataServer)) {
      if (replica == cluster_.find_leader()) continue;
      simulation_.get_network().set_extra_latency(replica->name,
                                                  options.follower_delay / 2);
      break;
    }
    constexpr int kBackgroundMemberCount = 16;
    for (int index = 0;
         index < kBackgroundMemberCount && options.background_rate > 0;
         ++index) {
      Member& member = add_member();
      member.process.spawn(run_background_load(
          member,
          Duration(1s) * kBackgroundMemberCount / options.background_rate));
    }
  }

  // Returns the mean number of round trips of a removal.
  double measure_removals() {
    constexpr int kRemovalCount = 16;
    Member& writer = add_member();
    Member& reader = add_member();
    for (int index = 0; index < kRemovalCount; ++index) {
      simulation_.run_task(writer.process, create_node(writer, index))
          .get_value();
    }
    is_loaded_ = true;
    simulation_.advance_clock(200ms);
    Duration total{};
    for (int index = 0; index < kRemovalCount; ++index) {
      if (options_.has_reader) reader.process.spawn(poll_entry(reader, index));
      simulation_.advance_clock(
          simulation_.get_random().get_between(2 * kRoundTrip, 3 * kRoundTrip));
      proto::Remove request;
      request.set_parent_id(to_integer(writer.directory_id));
      request.set_name(std::to_string(index));
      const Duration start_time = simulation_.get_time();
      simulation_.run_task(writer.process, writer.client.remove_entry(request))
          .get_value();
      total += simulation_.get_time() - start_time;
    }
    return static_cast<double>(total.count()) / kRemovalCount /
           static_cast<double>(kRoundTrip.count());
  }

 private:
  struct Member {
    SimulatedProcess& process;
    Client& client;
    InodeId directory_id = kRootInodeId;
  };

  Member& add_member() {
    const std::string name = fmt::format("mount{}", members_.size());
    SimulatedProcess& process = simulation_.start_process(name);
    Client& client = process.create_object<Client>(
        process, cluster_.get_config(),
        cluster_.get_credentials(Role::kMount, name));
    simulation_.run_task(process, client.wait_until_live(kNoDeadline))
        .get_value();
    Member& member = members_.emplace_back(Member{process, client});
    member.directory_id = InodeId{
        simulation_
            .run_task(process, create_node(member, members_.size(), S_IFDIR))
            .get_value()
            .inode_id()};
    return member;
  }

  static Task<Result<proto::Attributes>> create_node(Member& member,
                                                     uint64_t number,
                                                     mode_t type = S_IFIFO) {
    proto::Create request;
    request.set_parent_id(to_integer(member.directory_id));
    request.set_name(std::to_string(number));
    request.set_mode(type | 0755);
    return member.client.create_node(request);
  }

  static Task<void> create_background_node(Member& member, uint64_t number) {
    EXPECT_FALSE((co_await create_node(member, number)).has_error());
  }

  Task<void> run_background_load(Member& member, Duration mean_interval) {
    for (uint64_t number = 0;; ++number) {
      if (is_loaded_)
        member.process.spawn(create_background_node(member, number));
      co_await member.process.sleep_for(
          simulation_.get_random().get_between(0s, 2 * mean_interval));
    }
  }

  Task<void> poll_entry(Member& reader, int number) {
    const InodeId parent_id = members_[members_.size() - 2].directory_id;
    const std::string name = std::to_string(number);
    while (true) {
      const Result<proto::Attributes> result =
          co_await reader.client.look_up(parent_id, name);
      if (result.has_error()) co_return;
      co_await reader.process.sleep_for(1ms);
    }
  }

  const LatencyOptions options_;
  std::deque<Member> members_;
  bool is_loaded_ = false;
  Cluster cluster_{
      {.simulation = {.seed = get_test_seeds(1).front(),
                      .network = {.min_latency = kRoundTrip * 7 / 16,
                                  .max_latency = kRoundTrip * 9 / 16,
                                  .fragment_probability = 0},
                      .disk = {.min_latency = 100us, .max_latency = 200us}},
       .block_server_count = 3,
       .client_count = 0,
       .has_checkers = false}};
  Simulation& simulation_ = cluster_.get_simulation();
};

// The member's round trip and the replication.
TEST(MutationLatencyTest, RecallAndOtherMutationsAddNoRoundTrip) {
  EXPECT_LT(LatencyRun({.background_rate = 10000, .has_reader = true})
                .measure_removals(),
            2.5);
}

// The raise of the watermark is a third.
TEST(MutationLatencyTest, SlowFollowerAddsOneRoundTrip) {
  for (const int64_t rate : {0, 1000}) {
    EXPECT_LT(LatencyRun({.follower_delay = 5 * kRoundTrip,
                          .background_rate = rate,
                          .has_reader = true})
                  .measure_removals(),
              3.5);
  }
}

}  // namespace
}  // namespace arenafs
