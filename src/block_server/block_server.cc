#include "block_server/block_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/counter.h"
#include "base/store_epoch.h"
#include "base/version.h"
#include "block_server/data/lun.h"
#include "block_server/records/address_announcer.h"
#include "block_server/records/lun_watermark_store.h"
#include "block_server/records/retired_name_store.h"
#include "config/config_file.h"
#include "net/replica_probe.h"
#include "net/server.h"
#include "protocol/limits.h"
#include "protocol/request_metrics.h"
#include "raft/witness/watermark_message.h"

namespace arenafs {
namespace {

using block::Lun;
using BlockReply = Reply<proto::BlockResponse>;

// The LUNs divide this number of concurrent reads and writes equally.
constexpr uint64_t kMaxDiskCallCount = 128;
constexpr uint64_t kMinDiskCallCountPerLun = 2;
constexpr uint64_t kMaxDiskCallCountPerLun = 32;
// Bounds the memory of the writes that wait for the disks.
constexpr uint64_t kMaxRequestBytes = kGiB;
// An election can need this server, so it does not wait long for a leader.
constexpr Duration kMaxStoreWaitAtStart = 300ms;
constexpr Duration kStandbyRetryInterval = 2s;

bool is_authorized(Role role, proto::BlockRequest::KindCase kind) {
  switch (kind) {
    case proto::BlockRequest::kWrite:
    case proto::BlockRequest::kRead:
    case proto::BlockRequest::kFlush:
    case proto::BlockRequest::kProbeLunId:
      return role == Role::kMount || role == Role::kScrubber;
    case proto::BlockRequest::kScrub:
      return role == Role::kAdministrator || role == Role::kScrubber;
    case proto::BlockRequest::kRaiseWatermark:
    case proto::BlockRequest::kRaiseWitness:
    case proto::BlockRequest::kReadWitnessUuid:
    case proto::BlockRequest::kStoreRetiredNames:
      return role == Role::kMetadataServer;
    default:
      return role == Role::kAdministrator;
  }
}

Task<Result<Config>> reload_config(Storage& storage, std::string path) {
  const OpenOptions options{.read_only = true};
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                      co_await storage.open_file(path, options));
  CO_ASSIGN_OR_RETURN(const uint64_t size, co_await file->get_size());
  if (size > kMaxConfigFileSize) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} exceeds {} bytes",
                         path, kMaxConfigFileSize);
  }
  const Buffer text = Buffer::allocate(size);
  CO_RETURN_IF_ERROR(co_await file->read(0, text.get_span()));
  co_return parse_config(to_string_view(text.get_span()), path);
}

}  // namespace

Result<BlockServerConfig> find_block_server_config(const Config& config,
                                                   const std::string& name) {
  const auto server =
      std::ranges::find(config.block_servers, name, &BlockServerConfig::name);
  if (server != config.block_servers.end() && !server->luns.empty())
    return *server;
  return make_error(ErrorCode::kInvalidArgument,
                    "the configuration has no block server \"{}\" "
                    "with at least one LUN",
                    name);
}

class BlockServer::Implementation {
 public:
  Implementation(Runtime& runtime, const Config& config, std::string name,
                 const Key& cluster_key, LunFenceFactory make_fence)
      : runtime_(runtime),
        make_fence_(std::move(make_fence)),
        config_(config),
        name_(std::move(name)),
        credentials_(derive_credentials(cluster_key, config.volume_id,
                                        {Role::kBlockServer, name_})),
        leader_(runtime, credentials_, config_.metadata_servers),
        watermark_written_(runtime),
        disk_calls_(runtime),
        attachment_mutex_(runtime, 1),
        server_(runtime, cluster_key, config.volume_id) {}

  Task<Result<void>> start() {
    CO_ASSIGN_OR_RETURN(server_config_,
                        find_block_server_config(config_, name_));
    const TimePoint store_deadline = runtime_.get_time() + kMaxStoreWaitAtStart;
    Result<void> result;
    for (const LunConfig& lun : server_config_.luns) {
      result = co_await open_lun(lun, /*is_preferred=*/true,
                                 server_config_.luns.size(), store_deadline);
      if (!result.has_error()) continue;
      if (!result.has_error(ErrorCode::kAlreadyExists)) co_return result;
      spdlog::error("{}", result.get_error().message);
    }
    leave_out_superseded_luns();
    if (luns_.empty()) co_return result;
    own_reserved_epoch_ = get_reserved_epoch();
    server_.add_service<proto::BlockRequest, proto::BlockResponse>(
        ServiceId::kBlock,
        std::bind_front(&Implementation::handle_request, this));
    server_.limit_request_bytes(kMaxRequestBytes);
    CO_RETURN_IF_ERROR(server_.listen(server_config_.address));
    for (auto& [lun_id, lun] : luns_) lun.spawn_tasks();
    for (const LunConfig& lun : server_config_.standby_luns) {
      runtime_.spawn(attach_standby_lun(lun));
    }
    runtime_.spawn(block::run_address_announcer(runtime_, credentials_, leader_,
                                                server_config_.address));
    co_return {};
  }

  proto::BlockServerStatus get_status() const {
    proto::BlockServerStatus status;
    status.set_rejected_write_count(rejected_write_count_);
    for (const auto& [lun_id, lun] : luns_) {
      if (lun.is_open()) status.add_open_lun_ids(to_integer(lun_id));
      *status.add_lun_epochs() = describe_epoch(lun.get_reserved_area());
      *status.add_lun_healths() = lun.describe_health();
    }
    for (const MetadataServerConfig& replica : leader_.list_replicas()) {
      (*status.mutable_replica_addresses())[replica.name] = replica.address;
    }
    watermark_.list_epoch_leases(status);
    status.set_metrics_address(process_metrics.address);
    status.set_version(get_program_version());
    const auto counters = get_counter_values();
    status.mutable_counters()->insert(counters.begin(), counters.end());
    return status;
  }

  Task<void> stop(Duration timeout) {
    const TimePoint deadline = runtime_.get_time() + timeout;
    std::vector<Task<void>> releases;
    for (auto& [lun_id, lun] : luns_) {
      releases.push_back(release_lun(lun_id, lun, deadline));
    }
    co_await run_all(runtime_, std::move(releases));
  }

 private:
  Task<Result<void>> register_path(const LunConfig& config, bool is_preferred,
                                   Lun& lun) {
    if (config.fence == FenceMethod::kNone) co_return {};
    auto path = std::make_unique<block::LunPath>(
        runtime_, leader_, server_config_, config, is_preferred,
        make_fence_(config));
    CO_RETURN_IF_ERROR(co_await path->register_writer());
    lun.get_follower().set_path(std::move(path), paths_);
    co_return {};
  }

  // Requests find the LUN only after its storage is open. kAlreadyExists means
  // that it belongs to another store.
  Task<Result<void>> open_lun(LunConfig config, bool is_preferred,
                              uint64_t lun_count, TimePoint store_deadline) {
    const Lun::Context context{
        runtime_,           config_,     server_config_, leader_,
        watermark_written_, disk_calls_, link_,          served_uuids_};
    const uint64_t max_call_count =
        std::clamp(kMaxDiskCallCount / lun_count, kMinDiskCallCountPerLun,
                   kMaxDiskCallCountPerLun);
    std::map<LunId, Lun> opened_luns;
    Lun& lun =
        opened_luns.try_emplace(config.id, context, config, max_call_count)
            .first->second;
    Result<void> result = co_await register_path(config, is_preferred, lun);
    if (!result.has_error()) result = co_await lun.open_storage();
    if (!result.has_error())
      result = co_await lun.get_follower().check_same_store(store_deadline);
    if (!result.has_error()) {
      result = co_await watermark_.open_lun(server_config_, config,
                                            lun.get_reserved_area());
    }
    if (result.has_error()) {
      co_return make_error(result.get_error().code,
                           "cannot open LUN {} ({}): {}", config.id,
                           config.path, result.get_error().message);
    }
    retired_names_.add_lun(config);
    luns_.merge(opened_luns);
    co_return {};
  }

  // Without a leader, the watermark of such a LUN would block elections.
  void leave_out_superseded_luns() {
    std::erase_if(luns_, [&](const auto& entry) {
      const block::ReservedArea& area = entry.second.get_reserved_area();
      const bool is_superseded =
          std::ranges::any_of(luns_, [&](const auto& other) {
            return area.is_superseded_by(other.second.get_reserved_area());
          });
      if (is_superseded) {
        spdlog::error(
            "LUN {0} belongs to an earlier format, and is left out. "
            "`arenafs format --lun {0} --force` erases it",
            entry.first);
      }
      return is_superseded;
    });
  }

  // The server's own LUNs do not wait for this path.
  Task<void> attach_standby_lun(LunConfig config) {
    std::string last_message;
    while (true) {
      Result<void> result;
      {
        const Semaphore::Permit permit = co_await attachment_mutex_.acquire();
        if (luns_.contains(config.id)) co_return;
        result = co_await open_lun(config, /*is_preferred=*/false,
                                   server_config_.luns.size(),
                                   runtime_.get_time() + kMaxStoreWaitAtStart);
      }
      if (!result.has_error()) break;
      if (std::exchange(last_message, result.get_error().message) !=
          result.get_error().message) {
        spdlog::error("{}", last_message);
      }
      co_await runtime_.sleep_for(kStandbyRetryInterval);
    }
    luns_.at(config.id).spawn_tasks();
  }

  // Only the server's own file can assign a LUN, so a restart serves it too.
  Task<Result<void>> attach_lun(LunId lun_id) {
    const Semaphore::Permit permit = co_await attachment_mutex_.acquire();
    if (luns_.contains(lun_id)) co_return {};
    CO_ASSIGN_OR_RETURN(
        const Config config,
        co_await reload_config(runtime_.get_storage(), config_.path));
    CO_ASSIGN_OR_RETURN(const BlockServerConfig server,
                        find_block_server_config(config, name_));
    const bool is_preferred =
        std::ranges::count(server.luns, lun_id, &LunConfig::id) > 0;
    const std::vector<LunConfig>& luns =
        is_preferred ? server.luns : server.standby_luns;
    const auto lun = std::ranges::find(luns, lun_id, &LunConfig::id);
    if (lun == luns.end()) {
      co_return make_error(
          ErrorCode::kFailedPrecondition,
          "{} on the machine of {} does not assign LUN {} to it", config_.path,
          name_, lun_id);
    }
    CO_RETURN_IF_ERROR(co_await open_lun(*lun, is_preferred, server.luns.size(),
                                         runtime_.get_time() + kMaxServerWait));
    spdlog::info("attached LUN {} ({})", lun_id, lun->path);
    luns_.at(lun_id).spawn_tasks();
    co_return {};
  }

  Task<Result<proto::LunAttachment>> inspect_lun(
      const proto::InspectLun& request) {
    const LunId lun_id{request.lun_id()};
    if (request.attach()) CO_RETURN_IF_ERROR(co_await attach_lun(lun_id));
    if (!luns_.contains(lun_id)) co_return proto::LunAttachment();
    co_return co_await luns_.at(lun_id).get_follower().inspect_lun(request);
  }

  static Task<void> release_lun(LunId lun_id, Lun& lun, TimePoint deadline) {
    const Result<void> result =
        co_await lun.get_follower().release_lun(deadline);
    if (result.has_error()) {
      spdlog::warn("LUN {} is not released: {}", lun_id,
                   result.get_error().message);
    }
  }

  Task<Result<BlockReply>> handle_request(const Principal& principal,
                                          proto::BlockRequest request,
                                          Buffer payload) {
    if (!is_authorized(principal.role, request.kind_case())) {
      COUNT_EVENT("block.unauthorized_request");
      co_return make_error(ErrorCode::kAccessDenied,
                           "{} with role={} may not send request kind={}",
                           principal.name, principal.role,
                           static_cast<int>(request.kind_case()));
    }
    const TimePoint start_time = runtime_.get_time();
    if (principal.role == Role::kMount) link_.record_request(principal.name);
    const uint64_t write_size = payload.size();
    BlockReply reply;
    if (request.has_write()) {
      CO_ASSIGN_OR_RETURN(reply.message,
                          co_await write_blocks(principal.name, request.write(),
                                                std::move(payload)));
    } else if (request.has_read() && !request.read().ranges().empty()) {
      CO_ASSIGN_OR_RETURN(
          Lun* const lun,
          find_lun(get_lun_id(request.read().ranges(0).address())));
      CO_ASSIGN_OR_RETURN(
          reply, co_await lun->read_blocks(principal.name, request.read()));
      reply.message.set_is_standby(!lun->is_open());
    } else if (request.has_flush()) {
      CO_ASSIGN_OR_RETURN(Lun* const lun,
                          find_lun(LunId{request.flush().lun_id()}));
      CO_RETURN_IF_ERROR(
          co_await lun->flush_writes(principal.name, request.flush()));
    } else if (request.has_probe_lun_id()) {
      CO_ASSIGN_OR_RETURN(Lun* const lun,
                          find_lun(LunId{request.probe_lun_id()}));
      reply.message = lun->serve_probe(principal.name, request);
    } else if (request.has_scrub()) {
      CO_ASSIGN_OR_RETURN(Lun* const lun,
                          find_lun(LunId{request.scrub().lun_id()}));
      CO_ASSIGN_OR_RETURN(
          *reply.message.mutable_scrub(),
          co_await lun->serve_scrub_request(principal, request.scrub()));
    } else if (request.has_raise_watermark()) {
      reply.message = watermark_.raise_progress(
          raft::decode_watermark(request.raise_watermark()));
      // Every replica that this server knows can have been replaced.
      if (!request.sender_address().empty())
        leader_.learn_replica({principal.name, request.sender_address()});
    } else if (request.has_raise_witness()) {
      CO_ASSIGN_OR_RETURN(
          *reply.message.add_witnesses(),
          co_await watermark_.raise_witness(request.raise_witness()));
    } else if (request.has_read_witness_uuid()) {
      CO_ASSIGN_OR_RETURN(
          *reply.message.add_witnesses(),
          co_await watermark_.read_witness(request.read_witness_uuid()));
    } else if (request.has_store_retired_names()) {
      CO_RETURN_IF_ERROR(
          co_await retired_names_.store_names(request.store_retired_names()));
    } else if (request.has_get_retired_names()) {
      *reply.message.mutable_retired_names() =
          co_await retired_names_.load_names();
    } else if (request.has_check_store_stopped()) {
      CO_RETURN_IF_ERROR(co_await check_replicas_stopped(
          runtime_, credentials_, leader_.list_replicas()));
    } else if (request.has_reserve_store_epoch()) {
      CO_RETURN_IF_ERROR(co_await reserve_store_epoch(request));
    } else if (request.has_adopt_lun_id()) {
      CO_RETURN_IF_ERROR(co_await adopt_lun(request));
      reply.message.set_store_epoch(get_reserved_epoch());
    } else if (request.has_inspect_lun()) {
      CO_ASSIGN_OR_RETURN(*reply.message.mutable_attachment(),
                          co_await inspect_lun(request.inspect_lun()));
    } else if (request.has_get_status()) {
      *reply.message.mutable_status() = get_status();
    } else {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "empty or unknown block request");
    }
    record_request(request, write_size, runtime_.get_time() - start_time);
    co_return std::move(reply);
  }

  Result<Lun*> find_lun(LunId lun_id) {
    const auto lun = luns_.find(lun_id);
    if (lun != luns_.end()) return &lun->second;
    return make_error(ErrorCode::kUnavailable, "{} does not serve LUN {}",
                      name_, lun_id);
  }

  Task<Result<proto::BlockResponse>> write_blocks(
      std::string_view member_name, const proto::WriteBlocks& request,
      Buffer data) {
    CO_ASSIGN_OR_RETURN(Lun* const lun,
                        find_lun(get_lun_id(request.address())));
    Result<proto::BlockResponse> result =
        co_await lun->write_blocks(member_name, request, std::move(data));
    if (result.has_error(ErrorCode::kFenced) ||
        result.has_error(ErrorCode::kStaleGrant)) {
      COUNT_EVENT("block.write_rejected");
      ++rejected_write_count_;
    }
    co_return result;
  }

  uint64_t get_reserved_epoch() const {
    return watermark_.get_reserved_epoch();
  }

  Task<Result<void>> reserve_store_epoch(const proto::BlockRequest& request) {
    const uint64_t store_epoch = request.reserve_store_epoch();
    // A shared LUN can already show this reservation, from another server.
    if (store_epoch <= own_reserved_epoch_ ||
        store_epoch < get_reserved_epoch() || store_epoch > kMaxStoreEpoch) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "cannot reserve store epoch {} after {}",
                           store_epoch, get_reserved_epoch());
    }
    own_reserved_epoch_ = store_epoch;
    co_await acquire_luns(request);
    co_return co_await watermark_.reserve_epoch(store_epoch);
  }

  // After a restore, the configuration file decides which server owns a LUN.
  // One that cannot be acquired counts as failed when the watermark is raised.
  Task<void> acquire_luns(const proto::BlockRequest& request) {
    const auto& assigned_ids = request.assigned_lun_ids();
    std::vector<Task<Result<void>>> acquisitions;
    for (auto& [lun_id, lun] : luns_) {
      const bool is_assigned =
          assigned_ids.empty()
              ? lun.get_follower().is_preferred_path()
              : std::count(assigned_ids.begin(), assigned_ids.end(),
                           to_integer(lun_id)) > 0;
      lun.get_follower().set_preferred_path(is_assigned);
      if (!is_assigned) continue;
      acquisitions.push_back(lun.get_reserved_area().acquire_ownership());
    }
    std::ignore = co_await collect_all(runtime_, std::move(acquisitions));
  }

  // A restored store can consist of replicas that no known one would report.
  Task<void> reload_replicas() {
    const Result<Config> config =
        co_await reload_config(runtime_.get_storage(), config_.path);
    if (config.has_error()) {
      spdlog::warn("cannot reload the replicas: {}",
                   config.get_error().message);
    } else {
      leader_.add_replicas(config.get_value().metadata_servers);
    }
  }

  Task<Result<void>> adopt_lun(const proto::BlockRequest& request) {
    CO_ASSIGN_OR_RETURN(Lun* const lun,
                        find_lun(LunId{request.adopt_lun_id()}));
    co_await reload_replicas();
    co_await acquire_luns(request);
    // The LUN can have been absent during the reservation.
    CO_RETURN_IF_ERROR(co_await watermark_.reserve_epoch(get_reserved_epoch()));
    co_return co_await lun->get_follower().adopt_reserved_epoch();
  }

  proto::LunEpoch describe_epoch(const block::ReservedArea& area) const {
    proto::LunEpoch epoch;
    epoch.set_lun_id(area.get_label().lun_id());
    epoch.set_uuid(area.get_label().uuid());
    epoch.set_reserved_epoch(get_reserved_epoch());
    epoch.set_adopted_epoch(get_store_epoch(area.get_highest_seen_index()));
    epoch.set_highest_log_index(
        std::max(area.get_highest_seen_index(),
                 area.get_durable_watermark().position.index));
    return epoch;
  }

  Runtime& runtime_;
  const LunFenceFactory make_fence_;
  const Config config_;
  const std::string name_;
  const Credentials credentials_;
  LeaderChannel leader_;
  block::LinkMeter link_{runtime_,
                         [this] { return server_.get_delivered_size(); }};
  block::PathFollower paths_{runtime_, leader_, link_};
  Condition watermark_written_;
  block::CallTracker disk_calls_;
  std::set<uint64_t> served_uuids_;
  Semaphore attachment_mutex_;
  // As at the start.
  BlockServerConfig server_config_;
  std::map<LunId, Lun> luns_;
  block::LunWatermarkStore watermark_{runtime_, luns_};
  block::RetiredNameStore retired_names_{runtime_, luns_};
  // A server reserves each store epoch once, which excludes a concurrent
  // restore.
  uint64_t own_reserved_epoch_ = 0;
  uint64_t rejected_write_count_ = 0;
  Server server_;
};

BlockServer::BlockServer(Runtime& runtime, const Config& config,
                         std::string name, const Key& cluster_key,
                         LunFenceFactory make_fence)
    : implementation_(std::make_unique<Implementation>(
          runtime, config, std::move(name), cluster_key,
          std::move(make_fence))) {}

BlockServer::~BlockServer() = default;

Task<Result<void>> BlockServer::start() { return implementation_->start(); }

proto::BlockServerStatus BlockServer::get_status() const {
  return implementation_->get_status();
}
Task<void> BlockServer::stop(Duration timeout) {
  return implementation_->stop(timeout);
}

}  // namespace arenafs
