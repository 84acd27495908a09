#include "metadata_server/array/array_watermark_store.h"

#include <absl/strings/match.h>

#include "base/counter.h"
#include "base/store_epoch.h"
#include "protocol/limits.h"
#include "raft/witness/watermark_message.h"
#include "runtime/synchronization.h"

namespace arenafs::metadata_server {
namespace {

// Bounds the calls that accumulate on a block server that does not answer.
constexpr size_t kMaxPendingWitnessCallCount = 48;
constexpr size_t kRaisePathCount = 2;
// Just below raft::Timing::watermark_interval, so that no refresh is skipped.
constexpr Duration kProgressInterval = 90ms;
constexpr Duration kMaxListingAge = 300ms;
// Also the timeout of an import, so that they do not accumulate.
constexpr Duration kImportInterval = 1s;

std::set<raft::WitnessId> list_all_witnesses(
    const raft::Configuration& configuration) {
  std::set<raft::WitnessId> witnesses;
  for (const raft::WitnessList* list :
       {&configuration.witnesses(), &configuration.previous_witnesses()}) {
    for (const raft::WitnessId& witness : raft::decode_witnesses(*list))
      witnesses.insert(witness);
  }
  return witnesses;
}

raft::WitnessId get_witness_id(const proto::WitnessState& state) {
  return {state.lun_id(), state.uuid(), state.storage_id()};
}

// Whether the call has reached no block server of this volume: the address is
// unreachable, or belongs to another program, volume or role.
bool is_connection_failure(const Error& error) {
  return error.code == ErrorCode::kUnauthenticated ||
         absl::StrContains(error.message, "cannot connect") ||
         absl::StrContains(error.message, "has no service_id");
}

}  // namespace

struct ArrayWatermarkStore::Call {
  Call(Scheduler& scheduler, TimePoint deadline)
      : deadline(deadline), answered(scheduler) {}

  const TimePoint deadline;
  size_t pending_count = 0;
  std::vector<raft::WitnessAnswer> answers;
  Condition answered;
};

ArrayWatermarkStore::ArrayWatermarkStore(Runtime& runtime,
                                         Credentials credentials,
                                         const Config& config)
    : runtime_(runtime),
      credentials_(std::move(credentials)),
      epoch_lease_(config.timers.store_epoch_lease),
      replica_overrides_(config.metadata_servers),
      directory_(config.block_servers) {
  for (const MetadataServerConfig& replica : config.metadata_servers)
    replica_addresses_.insert(replica.address);
}

// This replica's raises record only `epoch_lease_` for a restore.
void ArrayWatermarkStore::inherit_epoch_expiry(TimePoint expiry) {
  epoch_expiry_ = std::min(expiry, runtime_.get_time() + epoch_lease_);
}

void ArrayWatermarkStore::record_watermark(const raft::Watermark& watermark) {
  highest_value_ = raft::merge_watermarks(highest_value_, watermark);
}

void ArrayWatermarkStore::attest_lost_witnesses(
    const raft::Configuration& configuration) {
  for (const raft::WitnessId& witness : list_all_witnesses(configuration)) {
    lost_uuids_.insert(witness.uuid);
  }
}

void ArrayWatermarkStore::record_relay(const std::string& server_name,
                                       std::string relay_address) {
  if (relay_address.empty()) return;
  // A block server repeats its long polls sooner.
  relays_[server_name] = {std::move(relay_address),
                          runtime_.get_time() + 2 * kMaxServerWait};
}

std::string ArrayWatermarkStore::find_relay_address(
    const std::string& server_name) const {
  const auto relay = relays_.find(server_name);
  return relay != relays_.end() && runtime_.get_time() < relay->second.expiry
             ? relay->second.address
             : "";
}

Task<Result<std::string>> ArrayWatermarkStore::relay_request(
    const proto::RelayBlockRequest& relayed) {
  proto::BlockRequest request;
  CO_RETURN_IF_ERROR(parse_message(to_bytes(relayed.request()), request));
  // The block server would take it for the address of this replica.
  request.clear_sender_address();
  const auto addresses = directory_.list_addresses();
  const auto address = addresses.find(relayed.server_name());
  if (address == addresses.end()) {
    co_return make_error(ErrorCode::kUnavailable, "unknown server_name={}",
                         relayed.server_name());
  }
  BlockServer& server =
      get_server(address->first, address->second, /*is_relayed=*/false);
  CO_ASSIGN_OR_RETURN(
      const proto::BlockResponse response,
      co_await call_server(server, request,
                           runtime_.get_time() + kMaxServerWait));
  co_return response.SerializeAsString();
}

ArrayWatermarkStore::BlockServer& ArrayWatermarkStore::get_server(
    const std::string& name, const std::string& address, bool is_relayed) {
  BlockServer& server = servers_[{name, address, is_relayed}];
  if (server.channel == nullptr) {
    server = {name, address,
              std::make_unique<Channel>(runtime_, credentials_, address),
              is_relayed};
  }
  return server;
}

// A renamed server can have the address of its predecessor, and is listed once.
std::vector<ArrayWatermarkStore::BlockServer*>
ArrayWatermarkStore::list_servers() {
  std::vector<BlockServer*> servers;
  for (const auto& [name, address] : directory_.list_addresses()) {
    if (std::ranges::count(servers, address, &BlockServer::address) > 0)
      continue;
    servers.push_back(&get_server(name, address, /*is_relayed=*/false));
  }
  for (const auto& [name, relay] : relays_) {
    if (runtime_.get_time() < relay.expiry)
      servers.push_back(&get_server(name, relay.address, /*is_relayed=*/true));
  }
  return servers;
}

std::vector<std::string> ArrayWatermarkStore::list_peer_addresses(
    const raft::Configuration& configuration) {
  std::vector<std::string> addresses;
  for (const auto& replica : configuration.replicas()) {
    if (!replica.name().empty() &&
        replica.name() != credentials_.principal.name)
      addresses.push_back(replica_overrides_.resolve_replica_address(replica));
  }
  return addresses;
}

Task<void> ArrayWatermarkStore::import_servers(
    raft::Configuration configuration, TimePoint deadline) {
  std::vector<Task<void>> imports;
  for (std::string& address : list_peer_addresses(configuration))
    imports.push_back(import_peer_servers(std::move(address), deadline));
  co_await run_all(runtime_, std::move(imports));
}

Task<void> ArrayWatermarkStore::import_peer_servers(std::string peer_address,
                                                    TimePoint deadline) {
  proto::MetadataRequest request;
  request.mutable_maintenance()->mutable_get_topology();
  Channel& channel =
      *get_server(/*name=*/"", peer_address, /*is_relayed=*/true).channel;
  const auto reply = co_await channel.call<proto::MetadataResponse>(
      ServiceId::kMetadata, request, deadline);
  if (reply.has_error()) co_return;
  for (const proto::Lun& lun : reply.get_value().message.topology().luns())
    directory_.record_report(lun.server_name(), lun.server_address());
}

proto::Topology ArrayWatermarkStore::describe_servers() const {
  proto::Topology topology;
  for (const auto& [name, address] : directory_.list_own_addresses()) {
    proto::Lun& lun = *topology.add_luns();
    lun.set_server_name(name);
    lun.set_server_address(address);
  }
  return topology;
}

// Returns a path through each other replica to each of `servers` that has
// failed, except the paths in `servers`. Only the longest log can win an
// election, so its replica must reach the witnesses if any voter does.
std::vector<ArrayWatermarkStore::BlockServer*>
ArrayWatermarkStore::list_fallback_relays(
    const raft::Configuration& configuration,
    const std::vector<BlockServer*>& servers) {
  std::vector<BlockServer*> relays;
  for (const BlockServer* server : servers) {
    if (server->is_relayed ||
        server->last_listing_result != ListingResult::kFailed)
      continue;
    for (const std::string& address : list_peer_addresses(configuration)) {
      BlockServer& relay =
          get_server(server->name, address, /*is_relayed=*/true);
      if (std::ranges::count(servers, &relay) == 0) relays.push_back(&relay);
    }
  }
  return relays;
}

Task<std::vector<std::string>> ArrayWatermarkStore::find_unreachable_servers(
    TimePoint deadline) {
  std::vector<BlockServer*> servers = list_servers();
  std::erase_if(servers, std::mem_fn(&BlockServer::is_relayed));
  proto::BlockRequest request;
  request.mutable_raise_watermark();
  std::vector<Task<Result<proto::BlockResponse>>> calls;
  calls.reserve(servers.size());
  for (BlockServer* server : servers)
    calls.push_back(call_server(*server, request, deadline));
  const auto responses = co_await collect_all(runtime_, std::move(calls));
  std::vector<std::string> names;
  for (size_t index = 0; index < servers.size(); ++index) {
    if (responses[index].has_error()) names.push_back(servers[index]->name);
  }
  co_return names;
}

// Unless a server is known to have a working path, returns all of `servers`
// that may have one.
std::vector<ArrayWatermarkStore::BlockServer*>
ArrayWatermarkStore::choose_paths(
    const raft::WitnessId& witness,
    const std::vector<BlockServer*>& servers) const {
  const TimePoint min_listing_time = runtime_.get_time() - kMaxListingAge;
  std::vector<BlockServer*> paths;
  for (BlockServer* server : servers) {
    if (paths.size() < kRaisePathCount &&
        server->listing_time > min_listing_time &&
        server->writable_luns.contains(witness)) {
      paths.push_back(server);
    }
  }
  if (!paths.empty()) return paths;
  for (BlockServer* server : servers) {
    if (server->listing_time <= min_listing_time ||
        server->listed_uuids.contains(witness.uuid)) {
      paths.push_back(server);
    }
  }
  return paths;
}

proto::BlockRequest ArrayWatermarkStore::make_request(
    const raft::Configuration& configuration,
    const std::optional<raft::Watermark>& raised_value) const {
  proto::BlockRequest request;
  if (!raised_value) return request;
  proto::RaiseWitness& raise = *request.mutable_raise_witness();
  *raise.mutable_watermark() = raft::encode_watermark(*raised_value);
  proto::EpochLease& lease = *raise.mutable_epoch_lease();
  lease.set_duration_ms(
      std::chrono::ceil<std::chrono::milliseconds>(epoch_lease_).count());
  std::set<std::string> addresses = replica_addresses_;
  for (const auto& replica : configuration.replicas()) {
    if (!replica.name().empty()) addresses.insert(replica.address());
  }
  lease.mutable_replica_addresses()->Add(addresses.begin(), addresses.end());
  return request;
}

Task<raft::WatermarkResponse> ArrayWatermarkStore::call_witnesses(
    raft::ConfigurationPointer configuration,
    std::optional<raft::Watermark> raised_value, bool must_reload,
    TimePoint deadline) {
  std::vector<BlockServer*> servers = list_servers();
  // A call does not wait for a fallback relay until that has answered.
  std::vector<BlockServer*> probed_relays;
  for (BlockServer* relay : list_fallback_relays(*configuration, servers)) {
    if (relay->last_listing_result == ListingResult::kSucceeded) {
      servers.push_back(relay);
    } else if (relay->pending_call_count == 0) {
      probed_relays.push_back(relay);
    }
  }
  const std::set<raft::WitnessId> witnesses =
      list_all_witnesses(*configuration);
  const raft::Watermark value = raised_value.value_or(raft::Watermark());
  if (runtime_.get_time() >= next_progress_time_) {
    next_progress_time_ = runtime_.get_time() + kProgressInterval;
    // Until the group has witnesses, the progress can still refute its log.
    const raft::Watermark progress =
        witnesses.empty() ? raft::Watermark() : value;
    for (const auto* list : {&servers, &probed_relays}) {
      for (BlockServer* server : *list)
        runtime_.spawn(raise_progress(*server, progress, deadline));
    }
  }

  const auto call = std::make_shared<Call>(runtime_, deadline);
  proto::BlockRequest request = make_request(*configuration, raised_value);
  for (const raft::WitnessId& witness : witnesses) {
    if (raised_value) {
      request.mutable_raise_witness()->set_uuid(witness.uuid);
      request.mutable_raise_witness()->set_must_reload(must_reload);
    } else {
      request.set_read_witness_uuid(witness.uuid);
    }
    for (BlockServer* server : choose_paths(witness, servers)) {
      ++call->pending_count;
      runtime_.spawn(call_witness(*server, request, call));
    }
    if (is_attested_lost(witness.uuid)) {
      call->answers.push_back(
          {{witness.lun_id, witness.uuid, ~witness.storage_id}, value});
    }
  }
  while (true) {
    raft::WatermarkResponse response = raft::evaluate_answers(
        *configuration, call->answers, raised_value.has_value());
    response.highest_value = highest_value_;
    if (call->pending_count == 0 ||
        (response.quorum_value &&
         raft::covers_watermark(*response.quorum_value, value))) {
      if (!response.quorum_value && runtime_.get_time() >= next_import_time_) {
        next_import_time_ = runtime_.get_time() + kImportInterval;
        runtime_.spawn(import_servers(*configuration, next_import_time_));
      }
      co_return response;
    }
    co_await call->answered.wait();
  }
}

Task<Result<proto::BlockResponse>> ArrayWatermarkStore::call_server(
    BlockServer& server, const proto::BlockRequest& request,
    TimePoint deadline) {
  if (server.pending_call_count == kMaxPendingWitnessCallCount) {
    co_return make_error(ErrorCode::kBusy, "{} does not answer", server.name);
  }
  ++server.pending_call_count;
  Task<Result<Reply<proto::BlockResponse>>> call =
      server.is_relayed
          ? call_relay(*server.channel, server.name, request, deadline)
          : server.channel->call<proto::BlockResponse>(ServiceId::kBlock,
                                                       request, deadline);
  auto reply = co_await call;
  --server.pending_call_count;
  if (!reply.has_error()) co_return std::move(reply.get_value().message);
  if (!reply.has_error(ErrorCode::kNotFound)) {
    COUNT_EVENT("metadata_server.watermark_raise_failed");
    server.writable_luns.clear();
  }
  if (!server.is_relayed && is_connection_failure(reply.get_error()))
    directory_.record_connection_failure(server.name, server.address);
  co_return reply.get_error();
}

Task<Result<Reply<proto::BlockResponse>>> ArrayWatermarkStore::call_relay(
    Channel& channel, const std::string& server_name,
    const proto::BlockRequest& request, TimePoint deadline) {
  proto::MetadataRequest envelope;
  envelope.mutable_relay_block_request()->set_server_name(server_name);
  envelope.mutable_relay_block_request()->set_request(
      request.SerializeAsString());
  CO_ASSIGN_OR_RETURN(const Reply<proto::MetadataResponse> relayed,
                      co_await channel.call<proto::MetadataResponse>(
                          ServiceId::kMetadata, envelope, deadline));
  Reply<proto::BlockResponse> reply;
  CO_RETURN_IF_ERROR(
      parse_message(to_bytes(relayed.message.block_response()), reply.message));
  co_return std::move(reply);
}

Task<void> ArrayWatermarkStore::raise_progress(BlockServer& server,
                                               raft::Watermark watermark,
                                               TimePoint deadline) {
  proto::BlockRequest request;
  *request.mutable_raise_watermark() = raft::encode_watermark(watermark);
  request.set_sender_address(own_address_);
  const auto response = co_await call_server(server, request, deadline);
  server.last_listing_result =
      response.has_error() ? ListingResult::kFailed : ListingResult::kSucceeded;
  if (response.has_error()) co_return;
  server.listing_time = runtime_.get_time();
  server.writable_luns.clear();
  server.listed_uuids.clear();
  for (const proto::WitnessState& state : response.get_value().witnesses()) {
    server.listed_uuids.insert(state.uuid());
    // A server that now has a copy is no longer a path to the original.
    for (auto& [id, other] : listed_luns_) {
      if (id.uuid == state.uuid() && id != get_witness_id(state))
        other.writable_times.erase(server.name);
    }
    ListedLun& lun = listed_luns_[get_witness_id(state)];
    lun.watermark = raft::merge_watermarks(
        lun.watermark, raft::decode_watermark(state.watermark()));
    if (state.has_write_error() || state.is_stalled()) continue;
    lun.writable_times[server.name] = server.listing_time;
    server.writable_luns.insert(get_witness_id(state));
  }
}

Task<void> ArrayWatermarkStore::call_witness(BlockServer& server,
                                             proto::BlockRequest request,
                                             std::shared_ptr<Call> call) {
  const TimePoint start_time = runtime_.get_time();
  const auto response = co_await call_server(server, request, call->deadline);
  --call->pending_count;
  call->answered.notify_all();
  if (response.has_error() || response.get_value().witnesses().empty())
    co_return;
  const proto::WitnessState& state = response.get_value().witnesses(0);
  raft::Watermark value = raft::decode_watermark(state.watermark());
  record_watermark(value);
  if (request.has_raise_witness()) {
    if (get_store_epoch(highest_value_.claimed_term) <=
        get_store_epoch(request.raise_witness().watermark().claimed_term())) {
      epoch_expiry_ = std::max(epoch_expiry_, start_time + epoch_lease_);
    }
    if (state.has_write_error()) co_return;
    value = raft::decode_watermark(state.durable_watermark());
    lost_uuids_.erase(state.uuid());
  }
  call->answers.push_back({get_witness_id(state), value});
}

}  // namespace arenafs::metadata_server
