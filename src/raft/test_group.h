// Real replicas on simulated machines, for tests.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "raft/replica.h"
#include "raft/test_history.h"
#include "simulation/simulation.h"

namespace arenafs::raft {

// Stands for all block servers.
struct TestArray {
  // By uuid. A raise reaches only a quorum of them.
  std::map<uint64_t, Watermark> watermarks;
  bool can_raise = true;
  bool can_read = true;
  // Empty copies answer instead of the witnesses, and keep no raise.
  bool has_only_copies = false;
  // A delayed call can take effect after its deadline and its caller's crash.
  double delay_probability = 0;
};

class TestWatermarkStore final : public WatermarkStore {
 public:
  TestWatermarkStore(Simulation& simulation, Runtime& runtime, TestArray& array)
      : simulation_(simulation), runtime_(runtime), array_(array) {}

  Task<WatermarkResponse> call_witnesses(ConfigurationPointer configuration,
                                         std::optional<Watermark> raised_value,
                                         bool must_reload,
                                         TimePoint deadline) override {
    const bool is_raise = raised_value.has_value();
    const bool is_available = is_raise ? array_.can_raise : array_.can_read;
    const Duration latency = draw_latency();
    std::vector<WitnessId> witnesses =
        decode_witnesses(configuration->witnesses());
    for (const WitnessId& witness :
         decode_witnesses(configuration->previous_witnesses())) {
      witnesses.push_back(witness);
    }
    std::vector<WitnessAnswer> answers;
    WatermarkResponse response;
    if (is_available && array_.has_only_copies) {
      for (WitnessId witness : witnesses) {
        witness.storage_id = ~witness.storage_id;
        answers.push_back({witness, raised_value.value_or(Watermark())});
      }
      response = evaluate_answers(*configuration, answers, is_raise);
      answers.clear();
    }
    while (is_available && !array_.has_only_copies && !response.quorum_value) {
      const WitnessId witness =
          simulation_.get_random().pick_element(witnesses);
      answers.push_back(
          {witness, raised_value.value_or(array_.watermarks[witness.uuid])});
      response = evaluate_answers(*configuration, answers, is_raise);
    }
    simulation_.schedule_after(latency, [&array = array_, answers] {
      for (const auto& [witness, value] : answers) {
        Watermark& stored = array.watermarks[witness.uuid];
        stored = merge_watermarks(stored, value);
      }
    });
    // The margin covers the drift of the caller's clock.
    const TimePoint reply_time = runtime_.get_time() + latency * 11 / 10;
    co_await runtime_.sleep_until(std::min(reply_time, deadline));
    if (must_reload) {
      for (const WitnessAnswer& answer : answers) {
        response.highest_value = merge_watermarks(
            response.highest_value, array_.watermarks[answer.witness.uuid]);
      }
    }
    co_return reply_time <= deadline ? response : WatermarkResponse();
  }

 private:
  Duration draw_latency() {
    Random& random = simulation_.get_random();
    return random.get_between(100us, random.get_bool(array_.delay_probability)
                                         ? Duration(1500ms)
                                         : Duration(500us));
  }

  Simulation& simulation_;
  Runtime& runtime_;
  TestArray& array_;
};

class TestGroup {
 public:
  struct Node {
    std::string name;
    // The pointers are null while the node is down.
    SimulatedProcess* process = nullptr;
    TestApplication* application = nullptr;
    Replica* replica = nullptr;
  };

  static constexpr Key kClusterKey{1};

  // Formats the replicas and does not start them. `spare_count` further nodes
  // have empty directories and are not members.
  TestGroup(size_t member_count, SimulationOptions simulation_options,
            ReplicaOptions options = {}, size_t spare_count = 0)
      : simulation(simulation_options), options_(std::move(options)) {
    options_.volume_id = "volume";
    options_.directory = "/raft";
    options_.witnesses = {{.uuid = 1}};
    for (size_t index = 0; index < member_count; ++index) {
      const std::string name = fmt::format("meta{}", index);
      nodes.push_back({name});
      options_.members.push_back({name, name + ":1"});
    }
    for (const Node& node : nodes) {
      SimulatedProcess& process = simulation.start_process(node.name);
      simulation.run_task(process, format_replica(process, get_options(node)))
          .get_value();
      process.crash();
    }
    for (size_t index = 0; index < spare_count; ++index) {
      nodes.push_back({fmt::format("spare{}", index)});
    }
  }

  // Later starts find every node in their configuration file.
  void list_all_nodes() {
    options_.members.clear();
    for (const Node& node : nodes)
      options_.members.push_back({node.name, node.name + ":1"});
  }

  ReplicaOptions get_options(const Node& node) const {
    ReplicaOptions options = options_;
    options.name = node.name;
    if (std::ranges::count(options.members, node.name, &GroupMember::name) ==
        0) {
      options.members.push_back({node.name, node.name + ":1"});
    }
    return options;
  }
  SimulatedDisk& get_disk(const Node& node) {
    return simulation.get_disk(node.name);
  }

  void start_node(Node& node) {
    SimulatedProcess& process = simulation.start_process(node.name);
    auto& server =
        process.create_object<Server>(process, kClusterKey, options_.volume_id);
    auto& watermark_store =
        process.create_object<TestWatermarkStore>(simulation, process, array);
    node.process = &process;
    node.application = &process.create_object<TestApplication>(history);
    node.replica = &process.create_object<Replica>(
        process, get_options(node), kClusterKey, server, watermark_store,
        *node.application);
    process.spawn(run_node(node, server));
  }
  void start_stopped_nodes() {
    for (Node& node : nodes) {
      if (node.process == nullptr) start_node(node);
    }
  }
  void kill_node(Node& node) {
    if (node.process != nullptr) node.process->crash();
    node = {node.name};
  }
  void cut_power(Node& node) {
    simulation.lose_power(node.name);
    node = {node.name};
  }

  // Returns the running leader with the highest term, or null.
  Node* find_leader() {
    Node* leader = nullptr;
    for (Node& node : nodes) {
      if (node.replica != nullptr && node.replica->is_leader() &&
          !node.process->is_paused() &&
          node.application->get_leader_term() == history.get_last_term()) {
        leader = &node;
      }
    }
    return leader;
  }
  // Whether the node has recovered and its storage works.
  static bool is_recovered(const Node& node) {
    return node.replica != nullptr &&
           node.replica->get_status().role != ReplicaRole::kRecovering;
  }

  // Waits until a new command is applied. Returns false on a timeout.
  [[nodiscard]] bool commit_command(Duration timeout = 5s) {
    const uint64_t old_index = history.get_last_index();
    const Duration deadline = simulation.get_time() + timeout;
    while (simulation.get_time() < deadline) {
      if (Node* leader = find_leader()) {
        leader->process->spawn(propose_command(*leader->replica));
      }
      if (simulation.wait_until(
              [&] { return history.get_last_index() > old_index; }, 10ms)) {
        return true;
      }
    }
    return false;
  }
  // Waits until every running node has recovered and applied every command.
  [[nodiscard]] bool wait_until_converged(Duration timeout = 5s) {
    const uint64_t index = history.get_last_index();
    const auto is_converged = [index](const Node& node) {
      return node.replica == nullptr ||
             (node.application->get_state().index >= index &&
              is_recovered(node));
    };
    return simulation.wait_until(
        [&] { return std::ranges::all_of(nodes, is_converged); }, timeout);
  }

  std::string describe_nodes() const {
    std::string text;
    for (const Node& node : nodes) {
      if (node.replica == nullptr) continue;
      const ReplicaStatus status = node.replica->get_status();
      text += fmt::format("{}: term={} leader={} last={} applied={} {}\n",
                          node.name, status.term, status.leader_name,
                          status.last_index, status.applied_index,
                          status.recovery_reason);
    }
    return text;
  }

  TestHistory history;
  TestArray array;
  std::vector<Node> nodes;
  Simulation simulation;

 private:
  // The lock of a killed predecessor lasts until its disk calls end.
  static Task<void> run_node(Node node, Server& server) {
    Result<void> result = co_await node.replica->start();
    while (result.has_error(ErrorCode::kBusy)) {
      co_await node.process->sleep_for(10ms);
      result = co_await node.replica->start();
    }
    if (result.has_error(ErrorCode::kIoError)) co_return;
    result.get_value();
    server.listen(node.name + ":1").get_value();
  }

  static Task<void> propose_command(Replica& replica) {
    std::ignore = replica.propose("command");
    co_return;
  }

  ReplicaOptions options_;
};

}  // namespace arenafs::raft
