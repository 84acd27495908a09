#pragma once

#include <gmock/gmock.h>

#include "block_server/block_server.h"
#include "block_server/records/records.h"
#include "block_server/scripted_store.h"
#include "net/channel.h"
#include "protocol/block.pb.h"
#include "protocol/extent_format.h"
#include "simulation/simulation.h"

namespace arenafs::block {

MATCHER(Succeeds, "") {
  if (arg.has_error()) *result_listener << arg.get_error().message;
  return !arg.has_error();
}

MATCHER_P2(FailsWith, code, text, "") {
  if (arg.has_error()) *result_listener << arg.get_error().message;
  return arg.has_error(code) &&
         arg.get_error().message.find(text) != std::string::npos;
}

inline constexpr uint64_t kArenaSize = kMiB;
// The first arena of LUN 0, whose addresses equal its offsets.
inline constexpr uint64_t kArenaAddress = kReservedAreaSize;

inline proto::BlockRequest make_write(const proto::Grant& grant,
                                      uint64_t offset, std::string_view data) {
  proto::BlockRequest request;
  proto::WriteBlocks& write = *request.mutable_write();
  write.set_generation(grant.generation());
  write.set_grant_epoch(grant.epoch());
  write.set_address(grant.ranges(0).address() + offset);
  for (const uint64_t checksum : compute_block_checksums(to_bytes(data))) {
    write.add_checksums(checksum);
  }
  return request;
}

inline proto::BlockRequest make_read(uint64_t generation, uint64_t address,
                                     uint64_t length = kBlockSize) {
  proto::BlockRequest request;
  request.mutable_read()->set_generation(generation);
  proto::Range& range = *request.mutable_read()->add_ranges();
  range.set_address(address);
  range.set_length(length);
  return request;
}

inline proto::BlockRequest make_flush(uint64_t generation,
                                      uint64_t incarnation) {
  proto::BlockRequest request;
  request.mutable_flush()->set_generation(generation);
  request.mutable_flush()->set_incarnation(incarnation);
  return request;
}

inline std::string make_block(char value) {
  std::string block(kBlockSize, value);
  return block;
}

// A simulated block server with two LUNs, a scripted store and its callers.
class TestCluster {
 public:
  using CallResult = Result<Reply<proto::BlockResponse>>;
  using PendingCall = std::shared_ptr<std::optional<CallResult>>;

  explicit TestCluster(uint64_t seed = 1) : simulation({.seed = seed}) {
    config.volume_id = "volume";
    config.arena_size = kArenaSize;
    config.metadata_servers.push_back({"store", "store:1", "/store"});
    config.block_servers.push_back({"block", "block:1"});
    for (const uint32_t lun_id : {0, 1}) {
      config.block_servers[0].luns.push_back(
          {LunId{lun_id}, fmt::format("/luns/{}", lun_id), 10 * kMiB});
    }
    CHECK(!store.listen("store:1").has_error());
  }

  LunConfig& get_lun_config(size_t index) {
    return config.block_servers[0].luns.at(index);
  }
  SimulatedFile& get_file(size_t index = 0) {
    return *disk.find_file(get_lun_config(index).path);
  }
  std::string read_medium(uint64_t offset) {
    std::string block = make_block('\0');
    get_file().read(offset, std::as_writable_bytes(std::span(block)));
    return block;
  }

  Result<void> run_format(size_t index, bool force = false) {
    SimulatedProcess& process = simulation.start_process("block");
    return simulation.run_task(
        process, format_lun(process, config, get_lun_config(index), force));
  }

  // Kills the previous server. The LUNs are closed on return.
  Result<void> start_server() {
    if (server_process != nullptr) server_process->crash();
    CHECK(simulation.wait_until(
        [&] { return disk.get_pending_call_count() == 0; }, 10s));
    server_process = &simulation.start_process("block");
    server_process->get_options().host = host;
    server = &server_process->create_object<BlockServer>(*server_process,
                                                         config, "block", key_);
    return simulation.run_task(*server_process, server->start());
  }

  void restart_server() {
    start_server().get_value();
    simulation.advance_clock(3s);
    CHECK(get_status().open_lun_ids_size() == 2);
  }

  // Formats, starts, and grants the first arena to the member "mount".
  proto::Grant start_with_grant() {
    run_format(0).get_value();
    run_format(1).get_value();
    restart_server();
    return store.open_grant(store.add_member("mount"), kArenaAddress,
                            kArenaSize);
  }

  PendingCall start_call(const proto::BlockRequest& request,
                         std::string_view data = {},
                         const Principal& caller = {Role::kMount, "mount"}) {
    Channel*& channel = channels_[caller.name];
    if (channel == nullptr) {
      channel = &callers_.create_object<Channel>(
          callers_, derive_credentials(key_, "volume", caller), "block:1");
    }
    return simulation.start_task(
        callers_,
        send_request(*channel, request, Buffer::copy_from(to_bytes(data))));
  }
  CallResult finish_call(const PendingCall& call) {
    CHECK(simulation.wait_until([&] { return call->has_value(); }, 200s));
    return **call;
  }
  CallResult run_call(const proto::BlockRequest& request,
                      std::string_view data = {},
                      const Principal& caller = {Role::kMount, "mount"}) {
    return finish_call(start_call(request, data, caller));
  }

  PendingCall start_write(const proto::Grant& grant, uint64_t offset,
                          char value) {
    const std::string data = make_block(value);
    return start_call(make_write(grant, offset, data), data);
  }
  CallResult write_block(const proto::Grant& grant, uint64_t offset,
                         char value) {
    return finish_call(start_write(grant, offset, value));
  }
  CallResult flush_lun(const proto::Grant& grant) {
    return run_call(make_flush(grant.generation(), get_incarnation()));
  }

  uint64_t get_incarnation() { return store.luns[0].incarnation(); }
  proto::BlockServerStatus get_status() {
    proto::BlockRequest request;
    request.mutable_get_status();
    return run_call(request, {}, {Role::kAdministrator, "administrator"})
        .get_value()
        .message.status();
  }
  bool wait_for_confirmation(uint64_t log_index, Duration timeout = 5s) {
    return simulation.wait_until(
        [&] { return store.confirmed_indexes[0] >= log_index; }, timeout);
  }

  Config config;
  // Of the next server.
  HostIdentity host;
  Simulation simulation;

 private:
  Task<CallResult> send_request(Channel& channel, proto::BlockRequest request,
                                Buffer data) {
    BufferList payload(data.empty() ? 0 : 1, data);
    co_return co_await channel.call<proto::BlockResponse>(
        ServiceId::kBlock, request, callers_.get_time() + 100s, payload);
  }

  Key key_{};
  SimulatedProcess& callers_ = simulation.start_process("callers");
  SimulatedProcess& store_process_ = simulation.start_process("store");
  std::map<std::string, Channel*> channels_;

 public:
  ScriptedStore& store = store_process_.create_object<ScriptedStore>(
      store_process_, key_, "volume");
  SimulatedDisk& disk = simulation.get_disk("block");
  SimulatedProcess* server_process = nullptr;
  BlockServer* server = nullptr;
};

// Starts a write that stays on the disk for `latency`. Later calls are fast.
inline TestCluster::PendingCall start_slow_write(TestCluster& cluster,
                                                 const proto::Grant& grant,
                                                 Duration latency) {
  // Lets the highest seen index reach the disk first, and ends between two
  // reads of the owner records.
  cluster.simulation.advance_clock(3250ms);
  const DiskOptions options = cluster.disk.get_options();
  cluster.disk.get_options() = {.min_latency = latency, .max_latency = latency};
  auto call = cluster.start_write(grant, 0, 's');
  CHECK(cluster.simulation.wait_until(
      [&] { return cluster.disk.get_pending_call_count() == 1; }, 1s));
  cluster.disk.get_options() = options;
  return call;
}

}  // namespace arenafs::block
