#include "tests/simulation/fault_injector.h"

#include "base/counter.h"
#include "tests/simulation/path_faults.h"

namespace arenafs {

using Repair = std::function<void()>;

const std::vector<FaultInjector::FaultKind> FaultInjector::kKinds = {
    {"crash_process", &FaultInjector::crash_process},
    {"lose_power", &FaultInjector::lose_power},
    {"lose_all_power", &FaultInjector::lose_all_power},
    {"pause_process", &FaultInjector::pause_process},
    {"pause_randomly", &FaultInjector::pause_randomly},
    {"isolate_machine", &FaultInjector::isolate_machine},
    {"isolate_array", &FaultInjector::isolate_array},
    {"isolate_mounts", &FaultInjector::isolate_mounts},
    {"block_link", &FaultInjector::block_link},
    {"block_role", &FaultInjector::block_role},
    {"stall_connections", &FaultInjector::stall_connections},
    {"reset_connections", &FaultInjector::reset_connections},
    {"delay_segments", &FaultInjector::delay_segments},
    {"reset_randomly", &FaultInjector::reset_randomly},
    {"corrupt_segments", &FaultInjector::corrupt_segments},
    {"stall_disk", &FaultInjector::stall_disk},
    {"delay_disk", &FaultInjector::delay_disk},
    {"fail_disk_calls", &FaultInjector::fail_disk_calls},
    {"wipe_replica", &FaultInjector::wipe_replica},
    {"roll_back_replica", &FaultInjector::roll_back_replica},
    {"corrupt_replica", &FaultInjector::corrupt_replica},
    {"corrupt_extent", &FaultInjector::corrupt_extent},
    {"fence_client", &FaultInjector::fence_client},
    {"fence_behind_partition", &FaultInjector::fence_behind_partition}};

const std::vector<FaultInjector::FaultKind> FaultInjector::kFailoverKinds = {
    {"fail_block_server", &FaultInjector::fail_block_server},
    {"fail_path", &FaultInjector::fail_path},
    {"drop_registration", &FaultInjector::drop_registration}};

FaultInjector::FaultInjector(Cluster& cluster, FaultOptions options)
    : cluster_(cluster),
      simulation_(cluster.get_simulation()),
      options_(options),
      random_(simulation_.get_random().get_next()) {
  for (const Node* node : cluster_.get_nodes()) {
    old_images_[node->name] = simulation_.get_disk(node->name).copy_image();
  }
  cluster_.set_activity_callback(
      [this](Node& node, const proto::Command* command) {
        observe_trigger(command == nullptr        ? Trigger::kLunWrite
                        : command->has_mutation() ? Trigger::kMutation
                                                  : Trigger::kControlCommand,
                        node);
      });
  for (const FaultKind& kind : kKinds) {
    if (random_.get_bool(options_.kind_probability)) {
      enabled_kinds_.push_back(&kind);
    }
  }
  if (!cluster_.get_config().block_servers[0].standby_luns.empty()) {
    for (const FaultKind& kind : kFailoverKinds)
      enabled_kinds_.push_back(&kind);
  }
  if (!enabled_kinds_.empty()) schedule_fault();
}

void FaultInjector::schedule_fault() {
  const Duration delay = random_.get_between(0s, 2 * options_.mean_interval);
  simulation_.schedule_after(delay, [this] {
    if (is_stopped_) return;
    if (awaited_trigger_ != Trigger::kNone) inject_fault(nullptr);
    awaited_trigger_ =
        static_cast<Trigger>(random_.get_below(to_integer(Trigger::kNone)));
    schedule_fault();
  });
}

void FaultInjector::observe_trigger(Trigger trigger, Node& node) {
  if (trigger == Trigger::kCall) last_calling_client_ = &node;
  if (trigger != awaited_trigger_ ||
      random_.get_bool(trigger == Trigger::kCall ? 0.8 : 0.4)) {
    return;
  }
  awaited_trigger_ = Trigger::kNone;
  const Duration latency = simulation_.get_network().get_options().max_latency;
  const Duration delay =
      random_.get_between(0s, 2 * random_.get_below(3) * latency);
  simulation_.schedule_after(delay, [this, &node] { inject_fault(&node); });
}

Node& FaultInjector::pick_node(std::optional<Role> role) {
  const std::vector<Node*> nodes = cluster_.get_nodes(role);
  return *random_.pick_element(nodes);
}

Node& FaultInjector::pick_target(Node* active_node) {
  const std::array<Node*, 5> candidates = {active_node, active_node,
                                           last_calling_client_,
                                           cluster_.find_leader(), nullptr};
  Node* target = random_.pick_element(candidates);
  return target != nullptr ? *target : pick_node(std::nullopt);
}

Node& FaultInjector::pick_damaged_replica(Node& target) {
  bool is_whole = damaged_replica_ == nullptr;
  if (!is_whole && failing_disk_count_ == 0) {
    const raft::ReplicaStatus status = damaged_replica_->get_replica_status();
    is_whole = status.role != raft::ReplicaRole::kRecovering &&
               status.applied_index > damage_index_;
  }
  if (is_whole) {
    damaged_replica_ = target.role == Role::kMetadataServer
                           ? &target
                           : &pick_node(Role::kMetadataServer);
  }
  damage_index_ =
      cluster_.get_checkers().log.get_reference_state().get_applied_index();
  return *damaged_replica_;
}

void FaultInjector::inject_fault(Node* active_node) {
  if (is_stopped_) return;
  const FaultKind& kind = *random_.pick_element(enabled_kinds_);
  Node& target = pick_target(active_node);
  const Duration duration = random_.get_between(
      0s, options_.max_duration / (1 << (2 * random_.get_below(3))));
  const uint64_t fault_id = ++fault_count_;
  spdlog::info("fault_id={} starts: {} target={}", fault_id, kind.name,
               target.name);
  ++get_counter(fmt::format("simulation.fault.{}", kind.name));
  cluster_.get_checkers().are_faults_expected = true;
  repairs_[fault_id] = (this->*kind.inject)(target);
  simulation_.schedule_after(duration, [=, this] { end_fault(fault_id); });
}

void FaultInjector::end_fault(uint64_t fault_id) {
  const auto repair = repairs_.extract(fault_id);
  if (repair.empty() || !repair.mapped()) return;
  spdlog::info("fault_id={} ends", fault_id);
  repair.mapped()();
}

void FaultInjector::stop() {
  is_stopped_ = true;
  while (!repairs_.empty()) end_fault(repairs_.begin()->first);
}

// `option` is zero outside faults.
template <typename T>
Repair FaultInjector::override_value(T& option, T value) {
  option = value;
  return [&option] { option = {}; };
}

Repair FaultInjector::crash_process(Node& target) {
  target.process->crash();
  return [this, &target] { cluster_.start_node(target); };
}

Repair FaultInjector::lose_power(Node& target) {
  simulation_.lose_power(target.name);
  return crash_process(target);
}

Repair FaultInjector::lose_all_power(Node& /*target*/) {
  // The clients survive half of these, to verify what they were told.
  const bool includes_clients = random_.get_bool();
  for (Node* node : cluster_.get_nodes()) {
    if (node->role == Role::kMount && !includes_clients) continue;
    const uint64_t fault_id = ++fault_count_;
    repairs_[fault_id] = lose_power(*node);
    simulation_.schedule_after(
        random_.get_between(0s, options_.max_duration / 4),
        [=, this] { end_fault(fault_id); });
  }
  return nullptr;
}

Repair FaultInjector::pause_process(Node& target) {
  target.process->pause();
  return [process = target.process] { process->resume(); };
}

Repair FaultInjector::pause_randomly(Node& target) {
  ProcessOptions& options = target.process->get_options();
  options.max_pause_duration = random_.get_bool() ? 20ms : 2s;
  return override_value(options.pause_probability, 0.02);
}

Repair FaultInjector::isolate_machine(Node& target) {
  SimulatedNetwork& network = simulation_.get_network();
  network.isolate_machine(target.name);
  return [&network, &target] { network.reconnect_machine(target.name); };
}

Repair FaultInjector::block_links(const std::vector<Node*>& sources,
                                  const std::vector<Node*>& targets,
                                  bool is_two_way) {
  std::vector<std::pair<std::string, std::string>> links;
  for (const Node* source : sources) {
    for (const Node* target : targets) {
      links.emplace_back(source->name, target->name);
      if (is_two_way) links.emplace_back(target->name, source->name);
    }
  }
  SimulatedNetwork& network = simulation_.get_network();
  for (const auto& link : links) network.block_link(link.first, link.second);
  return [&network, links] {
    for (const auto& link : links)
      network.unblock_link(link.first, link.second);
  };
}

Repair FaultInjector::isolate_array(Node& /*target*/) {
  return block_links(cluster_.get_nodes(Role::kBlockServer),
                     cluster_.get_nodes(Role::kMetadataServer),
                     /*is_two_way=*/true);
}

Repair FaultInjector::isolate_mounts(Node& /*target*/) {
  return block_links(cluster_.get_nodes(Role::kMount),
                     cluster_.get_nodes(Role::kMetadataServer),
                     /*is_two_way=*/true);
}

Repair FaultInjector::block_link(Node& target) {
  std::array<Node*, 2> ends = {&target, &pick_target(nullptr)};
  if (random_.get_bool()) std::swap(ends[0], ends[1]);
  return block_links({ends[0]}, {ends[1]}, random_.get_bool());
}

Repair FaultInjector::block_role(Node& target) {
  std::vector<Node*> sources = {&target};
  Role role = pick_node(std::nullopt).role;
  // Mounts have no links to each other, so this choice silences all of them.
  if (target.role == Role::kMount && role == Role::kMount) {
    sources = cluster_.get_nodes(Role::kMount);
    role = Role::kMetadataServer;
  }
  std::vector<Node*> targets = cluster_.get_nodes(role);
  if (random_.get_bool()) std::swap(sources, targets);
  return block_links(sources, targets, random_.get_bool());
}

// A request then arrives after its retry and that retry's successors.
Repair FaultInjector::stall_connections(Node& target) {
  simulation_.get_network().stall_connections(target.name);
  return [this, &target] {
    simulation_.get_network().resume_connections(target.name);
  };
}

Repair FaultInjector::reset_connections(Node& target) {
  simulation_.get_network().reset_connections(target.name);
  return nullptr;
}

Repair FaultInjector::delay_segments(Node& /*target*/) {
  return override_value(
      simulation_.get_network().get_options().delay_probability, 0.05);
}

Repair FaultInjector::reset_randomly(Node& /*target*/) {
  return override_value(
      simulation_.get_network().get_options().reset_probability, 0.02);
}

Repair FaultInjector::corrupt_segments(Node& /*target*/) {
  return override_value(
      simulation_.get_network().get_options().bit_flip_probability, 0.01);
}

Repair FaultInjector::stall_disk(Node& target) {
  const Node& server =
      target.role == Role::kMount ? pick_node(Role::kBlockServer) : target;
  SimulatedDisk& disk = simulation_.get_disk(server.name);
  disk.stall();
  return [&disk] { disk.resume(); };
}

Repair FaultInjector::delay_disk(Node& target) {
  const Node& server =
      target.role == Role::kMount ? pick_node(Role::kBlockServer) : target;
  return override_value(
      simulation_.get_disk(server.name).get_options().delay_probability, 0.2);
}

Repair FaultInjector::fail_disk_calls(Node& target) {
  Node& server = target.role == Role::kMetadataServer
                     ? pick_damaged_replica(target)
                     : pick_node(Role::kBlockServer);
  DiskOptions& options = simulation_.get_disk(server.name).get_options();
  const std::array probabilities = {&options.read_error_probability,
                                    &options.write_error_probability,
                                    &options.sync_error_probability};
  double* probability = random_.pick_element(probabilities);
  if (server.role == Role::kBlockServer &&
      probability == &options.read_error_probability) {
    cluster_.get_checkers().are_read_errors_expected = true;
  }
  // A read or a fence's confirmation fails only if its repetitions fail too.
  const bool is_persistent = server.role == Role::kBlockServer &&
                             probability != &options.write_error_probability &&
                             random_.get_bool(0.5);
  *probability = is_persistent ? 1 : 0.2;
  ++failing_disk_count_;
  // The operator restarts a server after its disk has failed.
  return [this, probability, &server] {
    *probability = 0;
    --failing_disk_count_;
    server.process->crash();
    cluster_.start_node(server);
  };
}

Repair FaultInjector::wipe_replica(Node& target) {
  Node& replica = pick_damaged_replica(target);
  Repair repair = lose_power(replica);
  simulation_.get_disk(replica.name).wipe();
  return repair;
}

Repair FaultInjector::roll_back_replica(Node& target) {
  Node& replica = pick_damaged_replica(target);
  Repair repair = lose_power(replica);
  SimulatedDisk& disk = simulation_.get_disk(replica.name);
  disk.restore_image(
      std::exchange(old_images_[replica.name], disk.copy_image()));
  return repair;
}

Repair FaultInjector::corrupt_replica(Node& target) {
  Node& replica = pick_damaged_replica(target);
  Repair repair = crash_process(replica);
  SimulatedDisk& disk = simulation_.get_disk(replica.name);
  for (const std::string& path : disk.get_file_paths()) {
    SimulatedFile& file = *disk.find_file(path);
    if (file.get_size() == 0 || random_.get_bool()) continue;
    // Preallocated files are mostly unused.
    const uint64_t limit = random_.get_bool() ? 32 * kKiB : UINT64_MAX;
    file.flip_bit(random_.get_below(std::min(file.get_size(), limit)));
  }
  return repair;
}

Repair FaultInjector::corrupt_extent(Node& /*target*/) {
  ArrayChecker& array = cluster_.get_checkers().array;
  const std::map<uint64_t, uint64_t> extents = array.get_referenced_extents();
  if (extents.empty()) return nullptr;
  const auto& [address, data_length] = random_.pick_element(extents);
  array.allow_damage();
  // The range includes the first entry of the checksum table.
  cluster_.find_lun_file(get_lun_id(address))
      ->flip_bit(get_lun_offset(address) +
                 random_.get_below(data_length + sizeof(uint64_t)));
  return nullptr;
}

// Outlasts the timeout of a move, and often holds a write meanwhile.
Repair FaultInjector::fail_block_server(Node& target) {
  Node& server = target.role == Role::kBlockServer
                     ? target
                     : pick_node(Role::kBlockServer);
  const std::array faults = {&FaultInjector::pause_process,
                             &FaultInjector::isolate_machine,
                             &FaultInjector::crash_process};
  std::vector<Repair> repairs = {(this->*random_.pick_element(faults))(server)};
  if (random_.get_bool()) repairs.push_back(stall_disk(server));
  for (Repair& repair : repairs) {
    const uint64_t fault_id = ++fault_count_;
    repairs_[fault_id] = std::move(repair);
    simulation_.schedule_after(random_.get_between(1500ms, 8000ms),
                               [=, this] { end_fault(fault_id); });
  }
  return nullptr;
}

// The server keeps sending heartbeats, and nobody restarts it.
Repair FaultInjector::fail_path(Node& target) {
  const Node& server = target.role == Role::kBlockServer
                           ? target
                           : pick_node(Role::kBlockServer);
  std::vector<std::string> mount_names;
  for (const Node* mount : cluster_.get_nodes(Role::kMount))
    mount_names.push_back(mount->name);
  const uint64_t fault_id = ++fault_count_;
  repairs_[fault_id] = start_path_fault(
      simulation_, random_.pick_element(kPathFaults), server.name, mount_names);
  simulation_.schedule_after(random_.get_between(100ms, 8000ms),
                             [=, this] { end_fault(fault_id); });
  return nullptr;
}

Repair FaultInjector::drop_registration(Node& /*target*/) {
  const BlockServerConfig& server =
      random_.pick_element(cluster_.get_config().block_servers);
  cluster_.get_fences().drop_registration(
      pick_node(Role::kBlockServer).name,
      random_.pick_element(server.luns).path);
  return nullptr;
}

Repair FaultInjector::fence_client(Node& target) {
  cluster_.request_fence(
      (target.role == Role::kMount ? target : pick_node(Role::kMount)).name);
  return nullptr;
}

// Holds the client's writes in the network, and fences it meanwhile.
Repair FaultInjector::fence_behind_partition(Node& target) {
  Node& client = target.role == Role::kMount ? target : pick_node(Role::kMount);
  Repair unblock = block_links(
      {&client}, cluster_.get_nodes(Role::kBlockServer), /*is_two_way=*/false);
  simulation_.schedule_after(random_.get_between(0s, options_.max_duration / 4),
                             [this, &client] {
                               if (!is_stopped_)
                                 cluster_.request_fence(client.name);
                             });
  return unblock;
}

}  // namespace arenafs
