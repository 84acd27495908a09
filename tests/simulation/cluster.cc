#include "tests/simulation/cluster.h"

#include "base/counter.h"
#include "block_server/records/records.h"
#include "net/channel.h"
#include "scrubber/scrubber.h"
#include "tests/simulation/recorded_client.h"

namespace arenafs {
namespace {

constexpr const char* kMetadataPort = ":7000";
constexpr Duration kRestartDelay = 200ms;

Task<void> run_start(Node& node, Task<Result<void>> start,
                     std::function<void(const Error&)> on_failure) {
  const Result<void> result = co_await start;
  node.has_started = !result.has_error();
  if (result.has_error()) on_failure(result.get_error());
}

Task<void> accept_missing_extents(Runtime& runtime, Channel& channel,
                                  BlockServerConfig server) {
  for (const LunConfig& lun : server.luns) {
    proto::BlockRequest request;
    request.mutable_inspect_lun()->set_lun_id(to_integer(lun.id));
    request.mutable_inspect_lun()->set_accepts_missing_extents(true);
    std::ignore = co_await channel.call<proto::BlockResponse>(
        ServiceId::kBlock, request, runtime.get_time() + 1s);
  }
}

Task<void> send_request(Runtime& runtime, Channel& channel,
                        proto::MetadataRequest request,
                        std::function<void()> on_completion) {
  std::ignore = co_await channel.call<proto::MetadataResponse>(
      ServiceId::kMetadata, request, runtime.get_time() + 3s);
  on_completion();
}

Task<void> run_stop(Task<void> stop, std::function<void()> on_completion) {
  co_await stop;
  on_completion();
}

}  // namespace

Cluster::Cluster(ClusterOptions options)
    : options_(std::move(options)),
      checkers_([this](LunId lun_id) { return find_lun_file(lun_id); }),
      fences_(simulation_,
              [this](const std::string& name) {
                simulation_.schedule_after(kRestartDelay, [this, name] {
                  start_node(get_node(name));
                });
              }),
      simulation_(options_.simulation) {
  simulation_.get_random().fill_bytes(
      std::as_writable_bytes(std::span(cluster_key_)));
  options_.metadata_server.on_command_applied =
      [this, callback = options_.metadata_server.on_command_applied](
          uint64_t log_index, const proto::Command& command,
          const metadata::CommandOutcome& outcome,
          const metadata::StateMachine& state) {
        if (callback) callback(log_index, command, outcome, state);
        if (!options_.has_checkers) return;
        if (on_activity_ &&
            log_index >
                checkers_.log.get_reference_state().get_applied_index()) {
          on_activity_(get_node(get_running_process()->get_machine_name()),
                       &command);
        }
        checkers_.log.observe_command(simulation_.get_time(), log_index,
                                      command, outcome.result, state);
      };
  create_config();
  format_volume();
  if (options_.fence != FenceMethod::kNone) add_standbys();
  for (Node& node : nodes_) start_node(node);
}

void Cluster::create_config() {
  config_ = {.volume_id = "simulation",
             .arena_size = options_.arena_size,
             .timers = options_.timers,
             .mount = options_.mount};
  for (uint64_t index = 0; index < options_.replica_count; ++index) {
    const std::string name = fmt::format("meta{}", index);
    config_.metadata_servers.push_back(
        {name, name + kMetadataPort, "/data/replica"});
    nodes_.push_back({name, Role::kMetadataServer});
  }
  const uint64_t lun_size =
      block::kReservedAreaSize + options_.arenas_per_lun * options_.arena_size;
  uint32_t lun_count = 0;
  for (uint64_t index = 0; index < options_.block_server_count; ++index) {
    const std::string name = fmt::format("block{}", index);
    BlockServerConfig server{name, name + ":7100"};
    while (server.luns.size() < options_.luns_per_block_server) {
      server.luns.push_back({LunId{lun_count}, fmt::format("/lun{}", lun_count),
                             lun_size, options_.direct_io, options_.fence});
      ++lun_count;
    }
    config_.block_servers.push_back(server);
    nodes_.push_back({name, Role::kBlockServer});
  }
  for (uint64_t index = 0; index < options_.client_count; ++index) {
    nodes_.push_back({fmt::format("client{}", index), Role::kMount});
  }
  for (uint64_t index = 0; index < options_.scrubber_count; ++index) {
    nodes_.push_back({fmt::format("scrubber{}", index), Role::kScrubber});
  }
}

void Cluster::format_volume() {
  const auto run_format = [this](SimulatedProcess& process,
                                 Task<Result<void>> task) {
    const Result<void> result = simulation_.run_task(process, std::move(task));
    CHECK(!result.has_error(), "{}", result.get_error().message);
    process.crash();
  };
  for (const MetadataServerConfig& server : config_.metadata_servers) {
    SimulatedProcess& process = simulation_.start_process(server.name);
    run_format(process, format_metadata_server(process, config_, server.name));
  }
  for (const BlockServerConfig& server : config_.block_servers) {
    for (const LunConfig& lun : server.luns) {
      SimulatedProcess& process = simulation_.start_process(server.name);
      run_format(process, format_lun(process, config_, lun, /*force=*/false));
    }
    if (options_.has_checkers) observe_luns(server);
  }
}

void Cluster::add_standbys() {
  for (const BlockServerConfig& server : config_.block_servers) {
    for (BlockServerConfig& standby : config_.block_servers) {
      if (&standby == &server) continue;
      for (const LunConfig& lun : server.luns) {
        standby.standby_luns.push_back(lun);
        simulation_.get_disk(server.name)
            .share_file(lun.path, simulation_.get_disk(standby.name));
      }
    }
  }
}

void Cluster::observe_luns(const BlockServerConfig& server) {
  simulation_.get_disk(server.name).get_observer().on_write =
      [this, &server](const std::string& path, uint64_t offset, uint64_t length,
                      ByteSpan data) {
        const auto& luns =
            std::ranges::count(server.luns, path, &LunConfig::path) > 0
                ? server.luns
                : server.standby_luns;
        const auto lun = std::ranges::find(luns, path, &LunConfig::path);
        CHECK(lun != luns.end(), "path={} is not a LUN", path);
        if (on_activity_ && offset >= block::kReservedAreaSize) {
          on_activity_(get_node(server.name), nullptr);
        }
        checkers_.array.observe_write(make_address(lun->id, offset), length,
                                      data);
      };
}

SimulatedFile* Cluster::find_lun_file(LunId lun_id) {
  for (const BlockServerConfig& server : config_.block_servers) {
    const auto lun = std::ranges::find(server.luns, lun_id, &LunConfig::id);
    if (lun == server.luns.end()) continue;
    return simulation_.get_disk(server.name).find_file(lun->path);
  }
  return nullptr;
}

std::vector<Node*> Cluster::get_nodes(std::optional<Role> role) {
  std::vector<Node*> nodes;
  for (Node& node : nodes_) {
    if (!role || node.role == role) nodes.push_back(&node);
  }
  return nodes;
}

Node& Cluster::get_node(const std::string& name) {
  return *std::ranges::find(nodes_, name, &Node::name);
}

Node* Cluster::find_leader() {
  Node* leader = nullptr;
  uint64_t highest_term = 0;
  for (Node* node : get_nodes(Role::kMetadataServer)) {
    const raft::ReplicaStatus status = node->get_replica_status();
    if (status.role == raft::ReplicaRole::kLeader &&
        status.term > highest_term) {
      leader = node;
      highest_term = status.term;
    }
  }
  return leader;
}

Credentials Cluster::get_credentials(Role role, const std::string& name) const {
  return derive_credentials(cluster_key_, config_.volume_id, {role, name});
}

void Cluster::start_node(Node& node) {
  if (node.is_running()) return;
  SimulatedProcess& process = simulation_.start_process(node.name);
  node.process = &process;
  node.has_started = false;
  if (node.role == Role::kMetadataServer) {
    node.replica = &process.create_object<MetadataServer>(
        process, config_, node.name, cluster_key_, options_.metadata_server);
    supervise_start(node, node.replica->start());
  } else if (node.role == Role::kBlockServer) {
    node.block_server = &process.create_object<BlockServer>(
        process, config_, node.name, cluster_key_,
        fences_.make_factory(process));
    supervise_start(node, node.block_server->start());
  } else if (node.role == Role::kScrubber) {
    process.create_object<Scrubber>(process, config_,
                                    get_credentials(node.role, node.name));
  } else {
    node.client = &process.create_object<RecordedClient>(
        simulation_, process, config_, get_credentials(node.role, node.name),
        checkers_);
    if (on_client_started_) on_client_started_(node);
  }
}

void Cluster::supervise_start(Node& node, Task<Result<void>> start) {
  SimulatedProcess* process = node.process;
  const auto restart = [this, &node, process](const Error& error) {
    COUNT_EVENT("simulation.start_failed");
    spdlog::warn("start failed: {}", error.message);
    simulation_.schedule_after(kRestartDelay, [this, &node, process] {
      if (!process->is_alive()) return;
      process->crash();
      start_node(node);
    });
  };
  process->spawn(run_start(node, std::move(start), restart));
}

void Cluster::restart_server(Node& node) {
  if (!node.is_running() || !node.has_started) return;
  SimulatedProcess* process = node.process;
  Task<void> stop = node.role == Role::kBlockServer ? node.block_server->stop()
                                                    : node.replica->stop();
  process->spawn(run_stop(std::move(stop), [this, &node, process] {
    simulation_.schedule_after(0s, [this, &node, process] {
      if (!process->is_alive()) return;
      COUNT_EVENT("simulation.server_stopped");
      process->crash();
      start_node(node);
    });
  }));
}

void Cluster::request_fence(const std::string& member_name) {
  proto::MetadataRequest request;
  request.mutable_fence_member()->set_name(member_name);
  send_admin_request(std::move(request));
}

void Cluster::control_scrub(const proto::ControlScrub& control) {
  proto::MetadataRequest request;
  *request.mutable_scrub()->mutable_control() = control;
  send_admin_request(std::move(request));
}

void Cluster::send_admin_request(proto::MetadataRequest request) {
  // A search for the leader would return the counters, which depend on the
  // earlier runs of this operating system process.
  const Node* leader = find_leader();
  if (leader == nullptr) return;
  SimulatedProcess& process = simulation_.start_process("admin");
  auto& channel = process.create_object<Channel>(
      process, get_credentials(Role::kAdministrator, "admin"),
      leader->name + kMetadataPort);
  process.spawn(send_request(process, channel, std::move(request), [&] {
    simulation_.schedule_after(0s, [&process] { process.crash(); });
  }));
}

void Cluster::accept_data_loss(const Node& node) {
  const BlockServerConfig& server = *std::ranges::find(
      config_.block_servers, node.name, &BlockServerConfig::name);
  SimulatedProcess& process = simulation_.start_process("admin");
  auto& channel = process.create_object<Channel>(
      process, get_credentials(Role::kAdministrator, "admin"), server.address);
  process.spawn(accept_missing_extents(process, channel, server));
}

bool Cluster::wait_until(absl::FunctionRef<bool()> predicate,
                         Duration timeout) {
  const ViolationLog& violations = checkers_.violations;
  return simulation_.wait_until(
             [&] { return !violations.empty() || predicate(); }, timeout) &&
         violations.empty();
}

bool Cluster::poll_until(absl::FunctionRef<bool()> predicate) {
  constexpr Duration kPollInterval = 50ms;
  for (Duration elapsed{0}; !predicate(); elapsed += kPollInterval) {
    if (elapsed > kProgressTimeout) return false;
    simulation_.advance_clock(kPollInterval);
  }
  return true;
}

bool Cluster::wait_until_clients_live(Duration timeout) {
  return std::ranges::all_of(get_nodes(Role::kMount), [&](Node* node) {
    if (!node->is_running()) return true;
    const TimePoint deadline = node->process->get_time() + timeout;
    return !run_task(*node,
                     node->client->get_client().wait_until_live(deadline))
                .has_error();
  });
}

}  // namespace arenafs
