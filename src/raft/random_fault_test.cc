// Runs replicas under load and a seeded schedule of faults.
#include <gmock/gmock.h>

#include "base/counter.h"
#include "raft/core/membership_change.h"
#include "raft/test_group.h"

namespace arenafs::raft {
namespace {

using Node = TestGroup::Node;

constexpr int kFaultCount = 60;

Task<void> run_writer(TestGroup& group, Node node, Duration max_interval) {
  Random& random = group.simulation.get_random();
  while (true) {
    co_await node.process->sleep_for(random.get_between(0s, max_interval));
    for (uint64_t count = random.get_between(1, 4); count > 0; --count) {
      std::string command = std::to_string(random.get_next());
      command.resize(random.get_between(20, random.get_bool(0.1) ? 3000 : 50));
      std::ignore = node.replica->propose(std::move(command));
    }
  }
}

Task<void> run_reader(TestGroup& group, Node node) {
  Random& random = group.simulation.get_random();
  TestHistory& history = group.history;
  while (true) {
    co_await node.process->sleep_for(random.get_between(0s, 100ms));
    const uint64_t acknowledged_index = history.get_last_index();
    const uint64_t newest_term = history.get_last_term();
    const Result<void> result = co_await node.replica->wait_for_read_index();
    if (result.has_error()) continue;
    COUNT_EVENT("test.read_served");
    history.check_condition(
        node.application->get_state().index >= acknowledged_index,
        "a read missed an acknowledged command");
    history.check_condition(node.application->get_leader_term() >= newest_term,
                            "a deposed leader was confirmed");
  }
}

ReplicaOptions draw_options(Random random) {
  ReplicaOptions options;
  options.min_snapshot_log_size = kKiB << random.get_between(2, 10);
  options.segment_size = kKiB << random.get_between(1, 6);
  options.log_cache_size = random.get_bool() ? 0 : 20 * kKiB;
  options.max_backlog_size = random.get_bool() ? 8 * kKiB : kMiB;
  // Safety against a minority's loss must not depend on the refresh.
  if (random.get_bool()) options.timing.watermark_interval = 1h;
  if (random.get_bool()) options.timing.long_round_trip = 0s;
  return options;
}

// Lets each leader change the replicas and the witnesses at random.
class Reconfigurer {
 public:
  // With `min_voter_count` 1, no replica may lose state.
  Reconfigurer(TestGroup& group, size_t min_voter_count, bool updates_files)
      : group_(group),
        min_voter_count_(min_voter_count),
        updates_files_(updates_files) {}

  size_t get_min_voter_count() const { return min_voter_count_; }
  void stop_changes() { is_stopped_ = true; }

  // Whether a loss of the node's state counts towards the limit. That of a
  // removed replica does, unless its configuration file lists the current
  // replicas.
  bool is_loss_counted(const Node& node) const {
    return !updates_files_ || stable_version_ == 0 ||
           possible_members_.contains(node.name);
  }

  Task<void> run_changes(Node node) {
    Random& random = group_.simulation.get_random();
    while (true) {
      co_await node.process->sleep_for(random.get_between(0s, 300ms));
      if (is_stopped_ || !node.replica->is_leader() ||
          !node.replica->is_configuration_stable())
        continue;
      record_stable_configuration(node.replica->get_configuration());
      const ChangeStep step = draw_step(node);
      if (step.has_error() || !step.get_value()) continue;
      record_members(*step.get_value());
      std::ignore =
          co_await node.replica->change_configuration(*step.get_value());
    }
  }

 private:
  void record_members(const Configuration& configuration) {
    for (const auto& replica : configuration.replicas())
      possible_members_.insert(replica.name());
  }

  void record_stable_configuration(const Configuration& configuration) {
    if (configuration.version() <= stable_version_) return;
    stable_version_ = configuration.version();
    possible_members_.clear();
    record_members(configuration);
    if (updates_files_) group_.list_all_nodes();
    if (count_voters(configuration) == 5) COUNT_EVENT("test.group_of_five");
    if (count_voters(configuration) == 1) COUNT_EVENT("test.group_of_one");
    if (std::ranges::none_of(configuration.replicas(), [](const auto& replica) {
          return replica.name().starts_with("meta");
        })) {
      COUNT_EVENT("test.all_founders_replaced");
    }
  }

  ChangeStep draw_step(const Node& leader) {
    Random& random = group_.simulation.get_random();
    const Configuration& configuration = leader.replica->get_configuration();
    if (random.get_bool(0.2)) {
      std::vector<WitnessId> witnesses;
      for (uint64_t uuid = 1; uuid <= 6 && witnesses.size() < 3; ++uuid) {
        if (random.get_bool(0.4)) witnesses.push_back({.uuid = uuid});
      }
      return plan_witness_change(configuration, witnesses);
    }
    const std::string& name = random.pick_element(group_.nodes).name;
    const std::optional<size_t> index = find_member(configuration, name);
    const bool is_node_voter = index && is_voter(configuration, *index);
    if (!is_node_voter && count_voters(configuration) < 6 &&
        random.get_bool(0.9)) {
      return plan_replica_addition(configuration, {name, name + ":1"});
    }
    if (name == leader.name ||
        (is_node_voter && count_voters(configuration) == min_voter_count_)) {
      return std::optional<Configuration>();
    }
    return plan_replica_removal(configuration, name);
  }

  TestGroup& group_;
  size_t min_voter_count_;
  bool updates_files_;
  bool is_stopped_ = false;
  uint64_t stable_version_ = 0;
  // In the last stable configuration, or in a proposed successor.
  std::set<std::string> possible_members_;
};

class FaultRun {
 public:
  explicit FaultRun(uint64_t seed, bool changes_membership = false)
      : group_(changes_membership
                   ? 3
                   : std::array{3, 3, 5, 3, 3, 5, 3, 1}[seed % 8],
               {.seed = seed}, draw_options(Random(seed)),
               changes_membership ? 1 + seed % 3 : 0),
        simulation_(group_.simulation),
        random_(simulation_.get_random()),
        images_(group_.nodes.size()),
        has_lost_state_(group_.nodes.size()),
        write_interval_(random_.get_bool() ? 40ms : 400ms) {
    // Each run concentrates on a random subset of the faults.
    for (const Fault fault : kFaults) {
      faults_.insert(faults_.end(), random_.get_below(3), fault);
    }
    faults_.insert(faults_.end(), 2, &FaultRun::repair_node);
    if (changes_membership) {
      reconfigurer_.emplace(group_, seed % 4 == 0 ? 1 : 3, random_.get_bool());
      faults_.insert(faults_.end(), 2, &FaultRun::repair_everything);
      faults_.insert(faults_.end(), 2, &FaultRun::transfer_leadership);
    }
  }

  void run_faults() {
    for (Node& node : group_.nodes) {
      save_image(node);
      start_node(node);
    }
    for (int count = 0; count < kFaultCount; ++count) {
      wait_for_next_fault();
      Node* leader = group_.find_leader();
      Node& node = leader != nullptr && random_.get_bool(0.3)
                       ? *leader
                       : random_.pick_element(group_.nodes);
      (this->*random_.pick_element(faults_))(node);
      ASSERT_THAT(group_.history.get_violations(), testing::IsEmpty());
    }
    check_progress();
    ASSERT_THAT(group_.history.get_violations(), testing::IsEmpty());
  }

  uint64_t get_trace_hash() const { return simulation_.get_trace_hash(); }

 private:
  using Fault = void (FaultRun::*)(Node&);

  size_t get_index(const Node& node) const {
    return &node - group_.nodes.data();
  }

  void start_node(Node& node) {
    group_.start_node(node);
    node.process->spawn(run_writer(group_, node, write_interval_));
    node.process->spawn(run_reader(group_, node));
    if (reconfigurer_) node.process->spawn(reconfigurer_->run_changes(node));
  }

  // Many faults fall within an election, whose steps take microseconds.
  void wait_for_next_fault() {
    if (random_.get_bool(0.3)) {
      const uint64_t count = election_count_.load();
      std::ignore = simulation_.wait_until(
          [&] { return election_count_.load() > count; }, 1s);
      simulation_.advance_clock(random_.get_between(0s, 4ms));
    } else {
      simulation_.advance_clock(
          random_.get_between(0s, random_.get_bool() ? 2ms : 800ms));
    }
    for (const Node& node : group_.nodes) {
      if (TestGroup::is_recovered(node)) has_lost_state_[get_index(node)] = 0;
    }
  }

  // Stops the node, unless a majority would then have lost state.
  bool prepare_state_loss(Node& node) {
    const size_t loss_count =
        std::ranges::count_if(group_.nodes, [&](const Node& other) {
          return (&other == &node || has_lost_state_[get_index(other)] == 1) &&
                 (!reconfigurer_ || reconfigurer_->is_loss_counted(other));
        });
    const size_t voter_count = reconfigurer_
                                   ? reconfigurer_->get_min_voter_count()
                                   : group_.nodes.size();
    if (loss_count > voter_count / 2) return false;
    has_lost_state_[get_index(node)] = 1;
    group_.cut_power(node);
    return true;
  }

  void save_image(Node& node) {
    images_[get_index(node)].push_back(group_.get_disk(node).copy_image());
  }
  void roll_back_disk(Node& node) {
    if (!prepare_state_loss(node)) return;
    const auto& images = images_[get_index(node)];
    group_.get_disk(node).restore_image(
        random_.get_bool() ? images.back() : random_.pick_element(images));
    start_node(node);
  }
  void wipe_disk(Node& node) {
    if (!prepare_state_loss(node)) return;
    group_.get_disk(node).wipe();
    start_node(node);
  }
  void corrupt_file(Node& node) {
    if (!prepare_state_loss(node)) return;
    SimulatedDisk& disk = group_.get_disk(node);
    const std::vector<std::string> paths = disk.get_file_paths();
    if (!paths.empty()) {
      const std::string& path = random_.pick_element(paths);
      SimulatedFile& file = *disk.find_file(path);
      if (file.get_size() > 0 && random_.get_bool(0.7)) {
        file.flip_bit(random_.get_below(file.get_size()) >>
                      random_.get_below(4));
      } else {
        SimulatedDisk::Image image = disk.copy_image();
        image.erase(path);
        disk.restore_image(image);
      }
    }
    start_node(node);
  }

  void kill_node(Node& node) { group_.kill_node(node); }
  void cut_power(Node& node) { group_.cut_power(node); }
  void restart_node(Node& node) {
    group_.kill_node(node);
    start_node(node);
  }
  void cut_all_power(Node& /*node*/) {
    for (Node& node : group_.nodes) {
      group_.cut_power(node);
      if (random_.get_bool(0.8)) start_node(node);
    }
  }
  void pause_node(Node& node) {
    if (node.process != nullptr) node.process->pause();
  }
  void isolate_node(Node& node) {
    simulation_.get_network().isolate_machine(node.name);
  }
  void block_link(Node& node) {
    simulation_.get_network().block_link(
        node.name, random_.pick_element(group_.nodes).name);
  }
  void degrade_network(Node& /*node*/) {
    NetworkOptions& options = simulation_.get_network().get_options();
    options.delay_probability = random_.get_fraction() * 0.05;
    options.reset_probability = random_.get_fraction() * 0.01;
    options.bit_flip_probability = random_.get_fraction() * 0.001;
  }
  void stall_disk(Node& node) { group_.get_disk(node).stall(); }
  void degrade_disk(Node& node) {
    DiskOptions& options = group_.get_disk(node).get_options();
    options.delay_probability = random_.get_fraction() * 0.2;
    if (random_.get_bool(0.2)) {
      options.sync_error_probability = 0.05;
      options.write_error_probability = 0.05;
    }
  }
  void degrade_array(Node& /*node*/) {
    group_.array.can_raise = random_.get_bool(0.8);
    group_.array.can_read = random_.get_bool(0.7);
    group_.array.has_only_copies = random_.get_bool(0.25);
    group_.array.delay_probability = random_.get_fraction() * 0.5;
  }
  void transfer_leadership(Node& node) {
    if (Node* leader = group_.find_leader()) {
      leader->process->spawn(run_transfer(*leader->replica, node.name));
    }
  }
  static Task<void> run_transfer(Replica& replica, std::string target_name) {
    std::ignore = replica.transfer_leadership(target_name);
    co_return;
  }

  void repair_node(Node& node) {
    SimulatedDisk& disk = group_.get_disk(node);
    disk.resume();
    // A storage failure lasts until a restart.
    if (disk.get_options().sync_error_probability > 0) group_.kill_node(node);
    disk.get_options() = {};
    simulation_.get_network().reconnect_machine(node.name);
    if (node.process == nullptr) start_node(node);
    node.process->resume();
  }
  void repair_environment(Node& /*node*/) {
    simulation_.get_network().heal();
    simulation_.get_network().get_options() = {};
    group_.array = {.watermarks = group_.array.watermarks};
  }
  void repair_everything(Node& any_node) {
    repair_environment(any_node);
    for (Node& node : group_.nodes) repair_node(node);
  }

  // Stops the nodes that are not voters, and returns the others.
  std::vector<Node*> stop_other_nodes(const Configuration& configuration) {
    std::vector<Node*> voters;
    for (Node& node : group_.nodes) {
      const std::optional<size_t> index = find_member(configuration, node.name);
      if (index && is_voter(configuration, *index)) {
        voters.push_back(&node);
      } else {
        group_.kill_node(node);
      }
    }
    return voters;
  }

  // The group must recover, and then survive a restart without one member.
  void check_progress() {
    if (reconfigurer_) reconfigurer_->stop_changes();
    repair_everything(group_.nodes.front());
    ASSERT_TRUE(group_.commit_command(15s)) << group_.describe_nodes();
    // A change that has begun ends within this time.
    simulation_.advance_clock(3s);
    ASSERT_TRUE(simulation_.wait_until(
        [&] { return group_.find_leader() != nullptr; }, 5s));
    const Configuration configuration =
        group_.find_leader()->replica->get_configuration();
    ASSERT_FALSE(configuration.is_transitional());
    const std::vector<Node*> voters = stop_other_nodes(configuration);
    ASSERT_TRUE(group_.wait_until_converged(15s)) << group_.describe_nodes();
    Node* const absent_node = random_.pick_element(voters);
    // A restart without it is possible only once `may_lag` is clear.
    group_.cut_power(*absent_node);
    simulation_.advance_clock(3s);
    for (Node* node : voters) {
      group_.cut_power(*node);
      if (node != absent_node || voters.size() < 3) start_node(*node);
    }
    ASSERT_TRUE(group_.commit_command(5s)) << group_.describe_nodes();
    ASSERT_TRUE(group_.wait_until_converged(5s)) << group_.describe_nodes();
  }

  static constexpr std::array<Fault, 20> kFaults = {
      &FaultRun::save_image,          &FaultRun::roll_back_disk,
      &FaultRun::roll_back_disk,      &FaultRun::wipe_disk,
      &FaultRun::corrupt_file,        &FaultRun::kill_node,
      &FaultRun::cut_power,           &FaultRun::restart_node,
      &FaultRun::cut_all_power,       &FaultRun::pause_node,
      &FaultRun::isolate_node,        &FaultRun::block_link,
      &FaultRun::degrade_network,     &FaultRun::stall_disk,
      &FaultRun::degrade_disk,        &FaultRun::degrade_array,
      &FaultRun::transfer_leadership, &FaultRun::repair_node,
      &FaultRun::repair_environment,  &FaultRun::repair_everything};

  TestGroup group_;
  std::optional<Reconfigurer> reconfigurer_;
  Simulation& simulation_;
  Random& random_;
  std::vector<Fault> faults_;
  std::vector<std::vector<SimulatedDisk::Image>> images_;
  // From the loss until the replica has recovered.
  std::vector<int> has_lost_state_;
  Duration write_interval_;
  std::atomic<uint64_t>& election_count_ = get_counter("raft.election_started");
};

TEST(RandomFaultTest, KeepsEveryAcknowledgedCommandAndRecovers) {
  const std::vector<uint64_t> seeds = get_test_seeds(300);
  for (const uint64_t seed : seeds) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    ASSERT_NO_FATAL_FAILURE(FaultRun(seed).run_faults());
  }
  EXPECT_EQ(get_counter("raft.committed_entry_conflicted"), 0);
  if (seeds.size() < 300) return;
  for (const char* name : {"test.read_served",
                           "raft.append_refused",
                           "raft.backlog_full",
                           "raft.election_behind_watermark",
                           "raft.election_awaited_every_voter",
                           "raft.committed_without_watermark",
                           "raft.lag_flag_changed",
                           "raft.election_validated_by_all_votes",
                           "raft.election_validated_by_watermark",
                           "raft.follower_admitted",
                           "raft.log_corruption_found",
                           "raft.log_gap_found",
                           "raft.log_truncated",
                           "raft.log_write_retried",
                           "raft.raise_confirmed_by_reload",
                           "raft.snapshot_write_failed",
                           "raft.snapshot_corruption_found",
                           "raft.snapshot_installed",
                           "raft.stalled_leader_handed_over",
                           "raft.storage_failed",
                           "raft.stored_entries_sent",
                           "raft.watermark_raised_for_commit"}) {
    EXPECT_GT(get_counter(name), 0) << "counter=" << name;
  }
}

TEST(RandomFaultTest, KeepsEveryAcknowledgedCommandWhileMembershipChanges) {
  const std::vector<uint64_t> seeds = get_test_seeds(150);
  for (const uint64_t seed : seeds) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    ASSERT_NO_FATAL_FAILURE(
        FaultRun(seed, /*changes_membership=*/true).run_faults());
  }
  EXPECT_EQ(get_counter("raft.committed_entry_conflicted"), 0);
  if (seeds.size() < 150) return;
  for (const char* name :
       {"raft.configuration_changed", "raft.non_member_refused",
        "test.all_founders_replaced", "test.group_of_five",
        "test.group_of_one"}) {
    EXPECT_GT(get_counter(name), 0) << "counter=" << name;
  }
}

TEST(RandomFaultTest, SeedReproducesRun) {
  const auto get_trace_hash = [] {
    FaultRun run(1);
    run.run_faults();
    return run.get_trace_hash();
  };
  EXPECT_EQ(get_trace_hash(), get_trace_hash());
}

TEST(TestHistoryTest, ReportsDivergenceLossAndSecondLeader) {
  TestHistory history;
  TestApplication first(history);
  TestApplication second(history);
  TestApplication third(history);
  first.on_leadership_gained(1);
  first.apply_command({1, 2}, "a");
  ASSERT_THAT(history.get_violations(), testing::IsEmpty());
  second.on_leadership_gained(1);
  second.apply_command({1, 2}, "b");
  third.apply_command({2, 3}, "c");
  EXPECT_THAT(
      history.get_violations(),
      testing::ElementsAre("two leaders in a term", "diverged at index=2",
                           "lost an acknowledged command"));
}

}  // namespace
}  // namespace arenafs::raft
