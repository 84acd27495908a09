#include "metadata_server/metadata_server.h"

#include <google/protobuf/arena.h>
#include <google/protobuf/io/coded_stream.h>
#include <spdlog/spdlog.h>

#include <array>
#include <functional>

#include "base/checksum.h"
#include "base/counter.h"
#include "base/metrics.h"
#include "base/version.h"
#include "metadata/members.h"
#include "metadata/scrub_queries.h"
#include "metadata_server/array/array_watermark_store.h"
#include "metadata_server/array/isolation_detector.h"
#include "metadata_server/array/leader_relay.h"
#include "metadata_server/array/path_requests.h"
#include "metadata_server/array/retired_name_updates.h"
#include "metadata_server/array/witness_updates.h"
#include "metadata_server/checkpoint_table.h"
#include "metadata_server/requests/requests.h"
#include "metadata_server/snapshot_adapters.h"
#include "net/server.h"
#include "raft/replica.h"

namespace arenafs {
namespace {

using metadata_server::LeaderTerm;

// Covers two attempts to transfer the leadership.
constexpr Duration kResignationTimeout = 1500ms;
constexpr Duration kChunkTimeout = 100ms;
constexpr Duration kBlockServerProbeTimeout = 1s;

Result<MetadataServerConfig> find_server_config(const Config& config,
                                                const std::string& name) {
  for (const MetadataServerConfig& server : config.metadata_servers) {
    if (server.name == name) return server;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the configuration has no metadata server with name={}",
                    name);
}

int get_first_field_number(ByteSpan message) {
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const uint8_t*>(message.data()),
      static_cast<int>(message.size()));
  constexpr int kWireTypeBitCount = 3;
  return static_cast<int>(input.ReadTag() >> kWireTypeBitCount);
}

// `entropy` is that of the first command, which the state keeps.
uint64_t compute_format_id(std::string_view entropy) {
  if (entropy.size() != metadata::kEntropySize) return 0;
  return compute_checksum(to_bytes(entropy)) | 1;
}

raft::ReplicaOptions make_replica_options(const Config& config,
                                          const MetadataServerConfig& server) {
  raft::ReplicaOptions options{.volume_id = config.volume_id,
                               .name = server.name,
                               .directory = server.directory};
  for (const MetadataServerConfig& member : config.metadata_servers) {
    options.members.push_back({member.name, member.address});
  }
  return options;
}

}  // namespace

class MetadataServer::Implementation final : public raft::Application {
 public:
  Implementation(Runtime& runtime, const Config& config, std::string name,
                 const Key& cluster_key, MetadataServerOptions options)
      : runtime_(runtime),
        config_(config),
        name_(std::move(name)),
        cluster_key_(cluster_key),
        options_(std::move(options)),
        server_(runtime, cluster_key, config.volume_id),
        credentials_(derive_credentials(cluster_key, config.volume_id,
                                        {Role::kMetadataServer, name_})),
        watermark_store_(runtime, credentials_, config) {}

  Task<Result<void>> start() {
    CO_ASSIGN_OR_RETURN(const MetadataServerConfig server_config,
                        find_server_config(config_, name_));
    watermark_store_.set_own_address(server_config.address);
    raft::ReplicaOptions replica_options =
        make_replica_options(config_, server_config);
    replica_options.min_snapshot_log_size = options_.min_snapshot_log_size;
    replica_options.segment_size = options_.segment_size;
    replica_options.log_cache_size = options_.log_cache_size;
    replica_options.state_size_limit = options_.state_size_limit;
    replica_options.witnesses = options_.witnesses;
    replica_ = std::make_unique<raft::Replica>(
        runtime_, std::move(replica_options), cluster_key_, server_,
        watermark_store_, *this);
    server_.add_service<proto::MetadataRequest, proto::MetadataResponse>(
        ServiceId::kMetadata,
        std::bind_front(&Implementation::handle_request, this));
    server_.set_filter(ServiceId::kMetadata,
                       std::bind_front(&Implementation::route_call, this));
    server_.group_connections(Role::kMount);
    CO_RETURN_IF_ERROR(co_await replica_->start());
    listen_time_ = runtime_.get_time();
    co_return server_.listen(server_config.address);
  }

  Task<void> stop() {
    return replica_->resign(runtime_.get_time() + kResignationTimeout);
  }

  raft::ReplicaStatus get_replica_status() const {
    return replica_->get_status();
  }

  ReplicaReport get_report() const {
    if (replica_ == nullptr)
      return {.replica = {.recovery_reason = "starting"}};
    return {.replica = get_replica_status(),
            .is_leader_healthy = replica_->is_leader_healthy(),
            .backlog_size = replica_->get_backlog_size(),
            .cluster = term_ == nullptr
                           ? state_.get_status()
                           : metadata_server::describe_cluster(*term_),
            .scrub = metadata::get_scrub_status(*state_.get_state(),
                                                runtime_.get_wall_time_ns())};
  }

  Task<void> prepare_to_apply() override { return readers_.wait_for_readers(); }

  Result<void> check_command(std::string_view serialized) const override {
    RETURN_IF_ERROR(state_.check_replay());
    return metadata::check_rules_version(serialized);
  }

  void apply_command(raft::LogPosition position,
                     std::string_view serialized) override {
    CHECK(!readers_.has_readers());
    google::protobuf::Arena arena(arena_block_.data(), arena_block_.size());
    proto::Command& command =
        *google::protobuf::Arena::CreateMessage<proto::Command>(&arena);
    const Result<void> parsed = parse_message(to_bytes(serialized), command);
    if (parsed.has_error()) {
      // Every replica applies the empty command, which the state rejects.
      COUNT_EVENT("metadata_server.malformed_command");
      spdlog::error("log_index={} holds a malformed command", position.index);
      command.Clear();
    }
    metadata::CommandOutcome outcome =
        state_.apply_command(position.index, command);
    checkpoints_.record_command(command);
    // Each scrub pass, fsck and backup opens one.
    if (command.has_open_checkpoint())
      replica_->request_file_verification(position.index);
    if (options_.on_command_applied) {
      options_.on_command_applied(position.index, command, outcome, state_);
    }
    if (term_ != nullptr) {
      term_->handle_applied_command(position.index, command,
                                    std::move(outcome));
    }
  }

  uint64_t get_format_id() const override {
    return compute_format_id(state_.get_state()->globals.name_hash_key);
  }

  uint64_t read_format_id(std::string_view serialized) const override {
    proto::Command command;
    if (parse_message(to_bytes(serialized), command).has_error()) return 0;
    return compute_format_id(command.entropy());
  }

  std::unique_ptr<raft::SnapshotSource> begin_snapshot() override {
    return std::make_unique<metadata_server::CheckpointSource>(
        runtime_, readers_, state_);
  }

  Task<void> discard_state() override {
    co_await readers_.wait_for_readers();
    checkpoints_.close_checkpoints();
    std::optional<metadata::StateMachine> discarded = std::exchange(state_, {});
    // A checkpoint's chunk in progress shares the state. As its last owner, it
    // would free the state under the lock.
    const std::weak_ptr<const metadata::State> owners = discarded->get_state();
    const TimePoint deadline = runtime_.get_time() + kChunkTimeout;
    while (owners.use_count() > 1 && runtime_.get_time() < deadline) {
      co_await runtime_.sleep_for(1ms);
    }
    const auto free_state = [&] { discarded.reset(); };
    co_await runtime_.run_unlocked(/*byte_count=*/kGiB, free_state);
  }

  std::unique_ptr<raft::SnapshotSink> begin_restore(
      uint64_t applied_index) override {
    return std::make_unique<metadata_server::StateSnapshotSink>(state_,
                                                                applied_index);
  }

  void on_leadership_gained(uint64_t /*term*/) override {
    COUNT_EVENT("metadata_server.term_started");
    const metadata_server::TermOptions term_options{
        .session_limits = metadata_server::compute_session_limits(
            options_.max_keys_per_session, options_.state_size_limit),
        .min_parallel_count = options_.min_parallel_query_count};
    term_ = std::make_shared<LeaderTerm>(runtime_, config_.timers, *replica_,
                                         watermark_store_, state_, readers_,
                                         term_options);
    term_->proposer.set_initial_trash_seconds(options_.initial_trash_seconds);
    // A member needs up to four round trips to renew with a process that has
    // just started, and a round trip of half a lease sustains the lease.
    term_->fences.delay_first_fences(listen_time_ +
                                     2 * config_.timers.membership_lease);
    term_->start_tasks();
    runtime_.spawn(metadata_server::run_witness_updates(term_));
    runtime_.spawn(metadata_server::run_lun_moves(term_));
    runtime_.spawn(
        metadata_server::run_retired_name_updates(term_, credentials_));
    runtime_.spawn(metadata_server::run_isolation_detector(
        term_, credentials_, AddressOverrides(config_.metadata_servers),
        reachability_));
  }

  void on_leadership_lost() override {
    COUNT_EVENT("metadata_server.term_abandoned");
    std::exchange(term_, nullptr)->abandon_term();
  }

 private:
  // The first tag of a message is only a hint: each path parses all of it.
  void route_call(ServerCall call) {
    const int kind = get_first_field_number(call.get_message());
    process_metrics.metadata_requests.count_kind(kind);
    const bool is_query = kind == proto::MetadataRequest::kQuery;
    if (term_ == nullptr || !replica_->is_leader() ||
        (!is_query && kind != proto::MetadataRequest::kMutation)) {
      std::move(call).run_handler();
      return;
    }
    call.get_connection().mark_as_bulk();
    if (is_query) {
      term_->requests.add_query(std::move(call));
    } else {
      term_->requests.add_mutation(std::move(call));
    }
  }

  Task<Result<Reply<proto::MetadataResponse>>> handle_request(
      const Principal& principal, proto::MetadataRequest request,
      Buffer /*payload*/) {
    Reply<proto::MetadataResponse> reply;
    if (request.has_get_replica_status()) {
      std::vector<std::string> unreachable_names;
      if (principal.role == Role::kMount) {
        reachability_.mount_searches.record_probe(
            principal.name, runtime_.get_time(),
            request.get_replica_status().is_leader_silent());
      } else if (principal.role == Role::kBlockServer &&
                 !request.get_replica_status().block_server_address().empty()) {
        metadata_server::record_announcement(
            *state_.get_state(), principal.name,
            request.get_replica_status().block_server_address(),
            watermark_store_.get_directory());
      } else if (principal.role == Role::kAdministrator &&
                 request.get_replica_status().attests_lost_witnesses()) {
        watermark_store_.attest_lost_witnesses(replica_->get_configuration());
      } else if (principal.role == Role::kBlockServer) {
        reachability_.block_server_searches.record_probe(principal.name,
                                                         runtime_.get_time());
      } else if (principal.role == Role::kAdministrator &&
                 request.get_replica_status().must_probe_disk()) {
        co_await replica_->probe_disk();
        if (request.get_replica_status().must_probe_block_servers()) {
          co_await watermark_store_.import_servers(
              replica_->get_configuration(),
              runtime_.get_time() + kBlockServerProbeTimeout);
          unreachable_names =
              co_await watermark_store_.find_unreachable_servers(
                  runtime_.get_time() + kBlockServerProbeTimeout);
        }
      }
      proto::ReplicaStatus& status = *reply.message.mutable_replica_status();
      status = describe_replica(principal);
      status.mutable_unreachable_block_server_names()->Add(
          unreachable_names.begin(), unreachable_names.end());
      co_return std::move(reply);
    }
    if (request.has_join() && principal.role == Role::kMount) {
      reachability_.last_mount_time = runtime_.get_time();
    }
    // Joins, and the reads of a scrubber, name no generation.
    if (request.has_join() || request.has_scrub() ||
        request.has_read_checkpoint()) {
      CO_RETURN_IF_ERROR(check_not_retired(principal));
    }
    if (request.has_read_checkpoint()) {
      CO_ASSIGN_OR_RETURN(*reply.message.mutable_checkpoint_chunk(),
                          co_await checkpoints_.read_checkpoint(
                              principal.role, request.read_checkpoint()));
      reply.message.mutable_checkpoint_chunk()->set_is_leader(term_ != nullptr);
      co_return std::move(reply);
    }
    if (principal.role == Role::kMetadataServer &&
        request.has_relay_block_request()) {
      CO_ASSIGN_OR_RETURN(*reply.message.mutable_block_response(),
                          co_await watermark_store_.relay_request(
                              request.relay_block_request()));
      co_return std::move(reply);
    }
    if (principal.role == Role::kMetadataServer &&
        request.maintenance().has_get_topology()) {
      *reply.message.mutable_topology() = watermark_store_.describe_servers();
      co_return std::move(reply);
    }
    const std::shared_ptr<LeaderTerm> term = term_;
    if (term == nullptr || !replica_->is_leader()) {
      if (principal.role != Role::kBlockServer || !request.should_relay())
        co_return metadata_server::make_not_leader_error();
      co_return co_await relay_.relay_request(*replica_, principal.name,
                                              std::move(request));
    }
    // A new group has no epoch lease yet, so the first renewal would grant no
    // cache lease.
    if (request.has_join() &&
        replica_->get_configuration().witnesses().empty()) {
      std::ignore = co_await metadata_server::wait_for_epoch_lease(*term);
      if (!term->is_active())
        co_return metadata_server::make_not_leader_error();
    }
    const Principal sender = identify_sender(principal, request);
    if (sender.role == Role::kBlockServer) {
      term->block_server_request_times[sender.name] = runtime_.get_time();
    }
    CO_ASSIGN_OR_RETURN(
        reply.message,
        co_await metadata_server::dispatch_request(*term, sender, request));
    reply.message.set_group_version(replica_->get_configuration().version());
    co_return std::move(reply);
  }

  // Returns the block server whose request a follower relays, or `principal`.
  Principal identify_sender(const Principal& principal,
                            const proto::MetadataRequest& request) {
    const std::string& name = request.relayed_sender_name();
    if (principal.role != Role::kMetadataServer || name.empty())
      return principal;
    watermark_store_.record_relay(
        name, relay_.find_address(*replica_, principal.name));
    return {Role::kBlockServer, name};
  }

  Result<void> check_not_retired(const Principal& principal) const {
    if (principal.role == Role::kAdministrator) return {};
    return metadata::check_name_not_retired(*state_.get_state(),
                                            principal.name);
  }

  proto::ReplicaStatus describe_replica(const Principal& principal) const {
    const raft::ReplicaStatus replica_status = get_replica_status();
    proto::ReplicaStatus status;
    status.set_name(name_);
    status.set_term(replica_status.term);
    status.set_is_leader(replica_->is_leader());
    status.set_recovery_reason(replica_status.recovery_reason);
    status.set_log_problem(replica_status.log_problem);
    status.set_file_damage(replica_status.file_damage);
    status.set_pending_verification_index(
        replica_status.pending_verification_index);
    status.set_applied_index(replica_status.applied_index);
    *status.mutable_group() = replica_->get_configuration();
    if (principal.role == Role::kMetadataServer) {
      reachability_.describe_searches(runtime_.get_time(), status);
    }
    status.set_can_relay(
        principal.role == Role::kBlockServer &&
        metadata_server::LeaderRelay::can_relay(replica_status));
    // Every search for the leader sends this request.
    if (principal.role != Role::kAdministrator) return status;
    status.set_metrics_address(process_metrics.address);
    status.set_version(get_program_version());
    for (const auto& [name, value] : get_counter_values()) {
      (*status.mutable_counters())[name] = value;
    }
    return status;
  }

  Runtime& runtime_;
  const Config config_;
  const std::string name_;
  const Key cluster_key_;
  const MetadataServerOptions options_;
  metadata::StateMachine state_;
  metadata_server::StateReaders readers_{runtime_};
  metadata_server::CheckpointTable checkpoints_{runtime_, readers_, state_};
  metadata_server::Reachability reachability_;
  Server server_;
  const Credentials credentials_;
  metadata_server::LeaderRelay relay_{runtime_, credentials_, config_};
  metadata_server::ArrayWatermarkStore watermark_store_;
  std::unique_ptr<raft::Replica> replica_;
  TimePoint listen_time_{};
  // Null unless the replica leads.
  std::shared_ptr<LeaderTerm> term_;
  // Lets a typical command be parsed without an allocation.
  alignas(std::max_align_t) std::array<char, 8 * kKiB> arena_block_{};
};

Result<raft::ReplicaOptions> find_replica_options(const Config& config,
                                                  const std::string& name) {
  ASSIGN_OR_RETURN(const MetadataServerConfig server,
                   find_server_config(config, name));
  return make_replica_options(config, server);
}

Task<Result<void>> check_metadata_server_formattable(Runtime& runtime,
                                                     const Config& config,
                                                     std::string name,
                                                     bool force) {
  CO_ASSIGN_OR_RETURN(raft::ReplicaOptions options,
                      find_replica_options(config, name));
  co_return co_await raft::check_replica_formattable(runtime,
                                                     std::move(options), force);
}

Task<Result<void>> format_metadata_server(Runtime& runtime,
                                          const Config& config,
                                          std::string name, bool force) {
  CO_ASSIGN_OR_RETURN(raft::ReplicaOptions options,
                      find_replica_options(config, name));
  co_return co_await raft::format_replica(runtime, std::move(options), force);
}

MetadataServer::MetadataServer(Runtime& runtime, const Config& config,
                               std::string name, const Key& cluster_key,
                               MetadataServerOptions options)
    : implementation_(std::make_unique<Implementation>(
          runtime, config, std::move(name), cluster_key, std::move(options))) {}

MetadataServer::~MetadataServer() = default;

Task<Result<void>> MetadataServer::start() { return implementation_->start(); }

ReplicaReport MetadataServer::get_report() const {
  return implementation_->get_report();
}
Task<void> MetadataServer::stop() { return implementation_->stop(); }

raft::ReplicaStatus MetadataServer::get_replica_status() const {
  return implementation_->get_replica_status();
}

}  // namespace arenafs
