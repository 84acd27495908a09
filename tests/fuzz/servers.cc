#include "tests/fuzz/servers.h"

#include <algorithm>

#include "block_server/block_server.h"
#include "protocol/block.pb.h"

namespace arenafs::fuzz {
namespace {

void check_state(uint64_t log_index, const proto::Command& command,
                 const metadata::CommandOutcome& /*outcome*/,
                 const metadata::StateMachine& state) {
  const std::vector<std::string> violations = state.check_invariants();
  CHECK(violations.empty(), "log_index={} command={}: {}", log_index,
        command.ShortDebugString(), violations.front());
}

}  // namespace

Servers::Servers(int replica_count)
    : config_{.volume_id = kVolumeId, .arena_size = kMiB} {
  for (int index = 0; index < replica_count; ++index) {
    const std::string name = fmt::format("meta{}", index);
    config_.metadata_servers.push_back({name, name + ":1", "/raft"});
  }
  const LunConfig lun{.path = "/lun", .size = 4 * kMiB};
  config_.block_servers.push_back({"block", kBlockServerAddress, {lun}});
  simulation_
      .run_task(*replica_process_,
                format_metadata_server(*replica_process_, config_, "meta0"))
      .get_value();
  simulation_
      .run_task(block_process_,
                format_lun(block_process_, config_, lun, /*force=*/false))
      .get_value();
}

bool Servers::start_replica() {
  // The sizes make short inputs reach snapshots and compaction.
  const MetadataServerOptions options{.min_snapshot_log_size = 4 * kKiB,
                                      .segment_size = 4 * kKiB,
                                      .log_cache_size = 256,
                                      .on_command_applied = check_state};
  replica_ = &replica_process_->create_object<MetadataServer>(
      *replica_process_, config_, "meta0", kClusterKey, options);
  const Result<void> started =
      simulation_.run_task(*replica_process_, replica_->start());
  if (started.has_error()) start_error_ = started.get_error();
  return !started.has_error();
}

bool Servers::start_block_server() {
  auto& server = block_process_.create_object<BlockServer>(
      block_process_, config_, "block", kClusterKey);
  return !simulation_.run_task(block_process_, server.start()).has_error();
}

bool Servers::wait_until_lun_open() {
  Channel& channel =
      open_channel({Role::kAdministrator, "admin"}, kBlockServerAddress);
  proto::BlockRequest request;
  request.mutable_get_status();
  for (Duration delay = 8ms; delay < 1s; delay *= 2) {
    simulation_.advance_clock(delay);
    const auto reply =
        send_request<proto::BlockResponse>(channel, ServiceId::kBlock, request);
    if (!reply.get_value().message.status().open_lun_ids().empty()) return true;
  }
  return false;
}

void Servers::restart_replica(
    const std::vector<uint32_t>& unsupported_versions) {
  replica_process_->crash();
  replica_process_ = &simulation_.start_process("meta0");
  const auto is_refused = [this](uint32_t version) {
    return start_error_.code == ErrorCode::kNotSupported &&
           start_error_.message.starts_with(
               fmt::format("snapshot has version={},", version));
  };
  CHECK(
      start_replica() || std::ranges::any_of(unsupported_versions, is_refused),
      "the replica refuses the directory that it wrote: {}",
      start_error_.message);
}

void Servers::advance_clock(uint32_t delay_ms) {
  const Duration delay =
      std::min<Duration>(std::chrono::milliseconds(delay_ms), remaining_delay_);
  remaining_delay_ -= delay;
  simulation_.advance_clock(delay);
}

Channel& Servers::open_channel(Principal principal,
                               const std::string& address) {
  return caller_.create_object<Channel>(
      caller_, get_credentials(std::move(principal)), address);
}

}  // namespace arenafs::fuzz
