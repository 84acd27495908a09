#pragma once

#include "metadata_server/metadata_server.h"
#include "net/channel.h"
#include "simulation/simulation.h"

namespace arenafs::fuzz {

inline constexpr const char* kVolumeId = "fuzz";
inline constexpr Key kClusterKey{1, 2, 3};
inline constexpr const char* kReplicaAddress = "meta0:1";
inline constexpr const char* kBlockServerAddress = "block:1";

// The simulated replica "meta0" and block server "block", whose LUN 0 has two
// arenas of 1 MiB. The constructor formats both and starts neither. The replica
// checks the invariants of its state after every command.
class Servers {
 public:
  // Replicas other than the first never run.
  explicit Servers(int replica_count = 1);

  // Each returns whether the server has started.
  bool start_replica();
  bool start_block_server();
  // Returns false if the LUN stays closed for a simulated second.
  bool wait_until_lun_open();
  // Crashes the replica, and aborts unless it starts again, or refuses a
  // snapshot with one of `unsupported_versions`, which a peer has sent.
  void restart_replica(const std::vector<uint32_t>& unsupported_versions = {});

  // Bounded, so that no input takes long.
  void advance_clock(uint32_t delay_ms);
  Channel& open_channel(Principal principal, const std::string& address);
  // A request that waits for an event stays pending after the kTimeout.
  template <typename Response>
  Result<Reply<Response>> send_request(
      Channel& channel, ServiceId service_id,
      const google::protobuf::MessageLite& request, BufferList payload = {}) {
    return simulation_.run_task(
        caller_,
        channel.call<Response>(service_id, request, caller_.get_time() + 100ms,
                               std::move(payload)));
  }

  Simulation& get_simulation() { return simulation_; }
  const Config& get_config() const { return config_; }
  raft::ReplicaStatus get_replica_status() const {
    return replica_->get_replica_status();
  }

 private:
  Config config_;
  Simulation simulation_;
  SimulatedProcess& caller_ = simulation_.start_process("caller");
  SimulatedProcess* replica_process_ = &simulation_.start_process("meta0");
  SimulatedProcess& block_process_ = simulation_.start_process("block");
  MetadataServer* replica_ = nullptr;
  Error start_error_;
  Duration remaining_delay_ = 10s;
};

inline Credentials get_credentials(Principal principal) {
  return derive_credentials(kClusterKey, kVolumeId, std::move(principal));
}

}  // namespace arenafs::fuzz
