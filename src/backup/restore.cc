#include "backup/restore.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "backup/backup_file.h"
#include "base/store_epoch.h"
#include "config/values.h"
#include "metadata_server/clock_drift.h"
#include "metadata_server/metadata_server.h"
#include "metadata_server/snapshot_adapters.h"
#include "net/channel.h"
#include "net/replica_probe.h"
#include "protocol/block.pb.h"
#include "protocol/limits.h"
#include "raft/replica_restorer.h"
#include "runtime/synchronization.h"

namespace arenafs::backup {
namespace {

constexpr Duration kCallTimeout = 2 * kMaxServerWait;

using LunEpochs = std::map<LunId, proto::LunEpoch>;

Task<Result<proto::BlockResponse>> call_block_server(
    AdminContext context, const BlockServerConfig& server,
    proto::BlockRequest request) {
  for (const LunConfig& lun : server.luns)
    request.add_assigned_lun_ids(to_integer(lun.id));
  // An empty list would stand for those of the server's own file.
  if (server.luns.empty()) request.add_assigned_lun_ids(kMaxLunCount);
  Channel channel(context.runtime, context.credentials, server.address);
  auto reply = co_await channel.call<proto::BlockResponse>(
      ServiceId::kBlock, request, context.runtime.get_time() + kCallTimeout);
  if (reply.has_error()) {
    co_return make_error(reply.get_error().code, "block server {}: {}",
                         server.name, reply.get_error().message);
  }
  co_return std::move(reply.get_value().message);
}

// The block servers know the replicas that the configuration may omit.
Task<Result<void>> check_known_replicas_stopped(AdminContext context) {
  CO_RETURN_IF_ERROR(co_await check_replicas_stopped(
      context.runtime, context.credentials, context.config.metadata_servers));
  proto::BlockRequest request;
  request.mutable_check_store_stopped();
  std::vector<Task<Result<proto::BlockResponse>>> calls;
  calls.reserve(context.config.block_servers.size());
  for (const BlockServerConfig& server : context.config.block_servers) {
    calls.push_back(call_block_server(context, server, request));
  }
  const auto responses =
      co_await collect_all(context.runtime, std::move(calls));
  for (const auto& response : responses) {
    if (response.has_error()) co_return response.get_error();
  }
  co_return {};
}

Error make_block_server_error(const Error& cause) {
  return make_error(cause.code, "a restore needs every block server: {}",
                    cause.message);
}

// A running replica can hold later metadata than the backup.
Task<Result<void>> check_store_stopped(AdminContext context) {
  const Result<void> result = co_await check_known_replicas_stopped(context);
  if (!result.has_error()) co_return {};
  if (!result.has_error(ErrorCode::kBusy))
    co_return make_block_server_error(result.get_error());
  co_return make_error(ErrorCode::kBusy,
                       "{}. A restore discards what the store "
                       "holds: stop every metadata server first",
                       result.get_error().message);
}

Task<Result<proto::BlockServerStatus>> fetch_status(
    AdminContext context, const BlockServerConfig& server) {
  proto::BlockRequest request;
  request.mutable_get_status();
  CO_ASSIGN_OR_RETURN(const proto::BlockResponse response,
                      co_await call_block_server(context, server, request));
  co_return response.status();
}

Task<Result<LunEpochs>> fetch_lun_epochs(AdminContext context) {
  LunEpochs luns;
  for (const BlockServerConfig& server : context.config.block_servers) {
    const auto status = co_await fetch_status(context, server);
    if (status.has_error())
      co_return make_block_server_error(status.get_error());
    for (const auto& lun : status.get_value().lun_epochs()) {
      const LunId lun_id{lun.lun_id()};
      proto::LunEpoch& known = luns.try_emplace(lun_id, lun).first->second;
      if (std::ranges::count(server.luns, lun_id, &LunConfig::id) > 0)
        known.set_uuid(lun.uuid());
      known.set_reserved_epoch(
          std::max(known.reserved_epoch(), lun.reserved_epoch()));
      known.set_highest_log_index(
          std::max(known.highest_log_index(), lun.highest_log_index()));
    }
  }
  co_return std::move(luns);
}

Task<Result<proto::RetiredNames>> fetch_retired_names(AdminContext context) {
  proto::BlockRequest request;
  request.mutable_get_retired_names();
  proto::RetiredNames latest;
  for (const BlockServerConfig& server : context.config.block_servers) {
    const auto response = co_await call_block_server(context, server, request);
    if (response.has_error())
      co_return make_block_server_error(response.get_error());
    const proto::RetiredNames& stored = response.get_value().retired_names();
    if (stored.log_index() > latest.log_index()) latest = stored;
  }
  co_return latest;
}

// Matches the LUNs of the backup with `luns`, and chooses the store epoch.
Result<RestoreReport> plan_restore(const Backup& backup, LunEpochs luns) {
  RestoreReport report{backup.header,
                       get_next_store_epoch(backup.header.log_index())};
  for (const auto& [lun_id, lun] : luns) {
    report.store_epoch =
        std::max({report.store_epoch, lun.reserved_epoch() + 1,
                  get_next_store_epoch(lun.highest_log_index())});
  }
  if (report.store_epoch > kMaxStoreEpoch) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "store_epoch={} exceeds the limit of {}",
                      report.store_epoch, kMaxStoreEpoch);
  }
  const proto::ClusterStatus status = backup.state.get_status();
  for (const proto::Lun& expected : status.luns()) {
    const auto actual = luns.extract(LunId{expected.lun_id()});
    if (actual.empty()) {
      report.missing_lun_ids.push_back(LunId{expected.lun_id()});
    } else if (actual.mapped().uuid() != expected.uuid()) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the backup belongs to another format of LUN {}: "
                        "uuid={:016x} in the backup, {:016x} in the label",
                        expected.lun_id(), expected.uuid(),
                        actual.mapped().uuid());
    }
  }
  for (const auto& [lun_id, lun] : luns) {
    const bool is_removed =
        backup.state.get_state()->removed_luns.find_row(lun.uuid()) != nullptr;
    (is_removed ? report.removed_lun_ids : report.added_lun_ids)
        .push_back(lun_id);
  }
  return report;
}

Result<void> begin_store_epoch(Runtime& runtime, uint64_t store_epoch,
                               const proto::RetiredNames& retired_names,
                               metadata::StateMachine& state) {
  proto::Command command;
  command.set_wall_time_ns(runtime.get_wall_time_ns());
  command.set_rules_version(metadata::kRulesVersion);
  proto::BeginStoreEpoch& begin = *command.mutable_begin_store_epoch();
  if (retired_names.log_index() > state.get_applied_index()) {
    *begin.mutable_retired_names() = retired_names;
  }
  RETURN_IF_ERROR(
      state.apply_command(get_epoch_base(store_epoch), command).result);
  return {};
}

// Each server accepts an epoch once, so of two concurrent restores at most one
// succeeds on all of them.
Task<Result<void>> reserve_store_epoch(AdminContext context,
                                       uint64_t store_epoch) {
  proto::BlockRequest request;
  request.set_reserve_store_epoch(store_epoch);
  for (const BlockServerConfig& server : context.config.block_servers) {
    CO_RETURN_IF_ERROR(co_await call_block_server(context, server, request));
  }
  co_return {};
}

// Servers at literal loopback addresses share this process's network stack,
// where only a free address can be bound. A failed connection proves nothing,
// because a firewall or a successor with the same address can refuse it.
bool are_replicas_provably_stopped(AdminContext context,
                                   const std::set<std::string>& addresses) {
  if (!std::ranges::all_of(context.config.block_servers, is_loopback_address,
                           &BlockServerConfig::address) ||
      !std::ranges::all_of(addresses, is_loopback_address)) {
    return false;
  }
  // All at once, because a replica that starts can inherit another's lease.
  std::vector<std::unique_ptr<Listener>> listeners;
  for (const std::string& address : addresses) {
    auto listener = context.runtime.get_network().listen(address);
    if (listener.has_error()) return false;
    listeners.push_back(std::move(listener.get_value()));
  }
  return true;
}

// Returns how long an old replica can still serve mounts. Call it after the
// reservation, from which on the witnesses grant no lease.
Task<Result<Duration>> get_remaining_epoch_lease(AdminContext context) {
  Duration duration = context.config.timers.store_epoch_lease;
  std::set<std::string> addresses;
  for (const BlockServerConfig& server : context.config.block_servers) {
    CO_ASSIGN_OR_RETURN(const proto::BlockServerStatus status,
                        co_await fetch_status(context, server));
    for (const proto::EpochLease& lease : status.epoch_leases()) {
      duration = std::max<Duration>(
          duration, std::chrono::milliseconds(lease.duration_ms()));
      addresses.insert(lease.replica_addresses().begin(),
                       lease.replica_addresses().end());
    }
  }
  if (addresses.empty()) {
    for (const MetadataServerConfig& replica : context.config.metadata_servers)
      addresses.insert(replica.address);
  }
  if (are_replicas_provably_stopped(context, addresses)) co_return Duration();
  spdlog::warn(
      "waiting {} s, until no old replica can hold a store epoch lease. If "
      "none of {} runs, repeat the restore with --force --attest-stopped",
      duration / 1s, fmt::join(addresses, ", "));
  co_return duration;
}

Task<Result<void>> create_replica(AdminContext context,
                                  raft::ReplicaRestorer& restorer,
                                  const metadata::StateMachine& state,
                                  const RestoreOptions& options) {
  const uint64_t base = state.get_applied_index();
  const raft::LogPosition position{base, base};
  metadata_server::StateSnapshotSource source(state);
  CO_RETURN_IF_ERROR(
      co_await restorer.write_snapshot(source, position, options.force));
  // Loading and writing a large state leaves time for a replica to return.
  CO_RETURN_IF_ERROR(co_await check_store_stopped(context));
  CO_RETURN_IF_ERROR(
      co_await reserve_store_epoch(context, get_store_epoch(base)));
  Duration epoch_lease{};
  if (!options.attests_stopped) {
    CO_ASSIGN_OR_RETURN(epoch_lease,
                        co_await get_remaining_epoch_lease(context));
  }
  // No leader can wait for the leases of members that joined after the backup.
  co_await context.runtime.sleep_for(metadata_server::add_drift_margin(
      std::max(epoch_lease, context.config.timers.membership_lease)));
  co_return co_await restorer.publish_snapshot();
}

bool has_attached_lun(const proto::BlockServerStatus& status, LunId lun_id) {
  return std::ranges::count(status.lun_healths(), to_integer(lun_id),
                            &proto::BlockServerStatus::LunHealth::lun_id) > 0;
}

// Any server with a path can have owned the LUN under the lost store, also one
// that the file no longer lists as a standby.
Task<Result<void>> drain_other_paths(AdminContext context,
                                     const BlockServerConfig& owner,
                                     LunId lun_id) {
  if (std::ranges::find(owner.luns, lun_id, &LunConfig::id)->fence ==
      FenceMethod::kNone)
    co_return {};
  proto::BlockRequest request;
  request.set_adopt_lun_id(to_integer(lun_id));
  for (const BlockServerConfig& standby : context.config.block_servers) {
    if (standby.name == owner.name) continue;
    const auto status = co_await fetch_status(context, standby);
    if (status.has_error()) {
      if (std::ranges::count(standby.standby_luns, lun_id, &LunConfig::id) > 0)
        co_return status.get_error();
    } else if (has_attached_lun(status.get_value(), lun_id)) {
      CO_RETURN_IF_ERROR(co_await call_block_server(context, standby, request));
    }
  }
  co_return {};
}

}  // namespace

Task<Result<RestoreReport>> restore_backup(AdminContext context,
                                           RestoreOptions options) {
  CO_ASSIGN_OR_RETURN(
      const raft::ReplicaOptions replica_options,
      find_replica_options(context.config, options.replica_name));
  CO_RETURN_IF_ERROR(co_await check_store_stopped(context));
  CO_RETURN_IF_ERROR(co_await raft::check_replica_formattable(
      context.runtime, replica_options, options.force));
  CO_ASSIGN_OR_RETURN(LunEpochs luns, co_await fetch_lun_epochs(context));
  CO_ASSIGN_OR_RETURN(
      Backup backup,
      co_await load_backup(context.runtime.get_storage(), options.backup_path));
  if (backup.header.volume_id() != context.config.volume_id) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        R"(the backup belongs to another volume: expected="{}" actual="{}")",
        context.config.volume_id, backup.header.volume_id());
  }
  // A replica would refuse the snapshot, after the restore has ended its epoch.
  for (const metadata::InvariantCheck& check :
       metadata::list_invariant_checks(*backup.state.get_state())) {
    CO_RETURN_IF_ERROR(
        metadata::check_state_usable(*backup.state.get_state(), check));
  }
  CO_ASSIGN_OR_RETURN(RestoreReport report,
                      plan_restore(backup, std::move(luns)));
  CO_ASSIGN_OR_RETURN(const proto::RetiredNames retired_names,
                      co_await fetch_retired_names(context));
  CO_RETURN_IF_ERROR(begin_store_epoch(context.runtime, report.store_epoch,
                                       retired_names, backup.state));

  raft::ReplicaRestorer restorer(context.runtime, replica_options);
  const Result<void> created =
      co_await create_replica(context, restorer, backup.state, options);
  if (created.has_error()) {
    std::ignore = co_await restorer.discard_snapshot();
    co_return created.get_error();
  }
  co_return std::move(report);
}

uint64_t get_reserved_epoch(const proto::BlockServerStatus& status) {
  uint64_t store_epoch = 0;
  for (const auto& lun : status.lun_epochs())
    store_epoch = std::max(store_epoch, lun.reserved_epoch());
  return store_epoch;
}

Task<Result<uint64_t>> adopt_lun(AdminContext context,
                                 const BlockServerConfig& server, LunId lun_id,
                                 uint64_t store_epoch) {
  CO_ASSIGN_OR_RETURN(const proto::BlockServerStatus status,
                      co_await fetch_status(context, server));
  if (!has_attached_lun(status, lun_id)) {
    co_return make_error(
        ErrorCode::kUnavailable,
        "{} does not serve LUN {}: restart it with a file that "
        "lists the LUN, and repeat the adoption",
        server.name, lun_id);
  }
  proto::BlockRequest request;
  if (get_reserved_epoch(status) < store_epoch) {
    request.set_reserve_store_epoch(store_epoch);
    CO_RETURN_IF_ERROR(co_await call_block_server(context, server, request));
  }
  request.set_adopt_lun_id(to_integer(lun_id));
  CO_RETURN_IF_ERROR(co_await drain_other_paths(context, server, lun_id));
  CO_ASSIGN_OR_RETURN(const proto::BlockResponse response,
                      co_await call_block_server(context, server, request));
  co_return response.store_epoch();
}

}  // namespace arenafs::backup
