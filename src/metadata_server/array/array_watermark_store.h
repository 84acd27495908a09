#pragma once

#include <map>
#include <memory>
#include <set>
#include <tuple>
#include <vector>

#include "config/address_overrides.h"
#include "metadata_server/array/block_server_directory.h"
#include "net/channel.h"
#include "protocol/block.pb.h"
#include "protocol/metadata.pb.h"
#include "raft/witness/watermark_store.h"

namespace arenafs::metadata_server {

// Reaches the witnesses through whichever block servers have a path to them.
// It calls a server that does not answer it through the other replicas too.
// Must outlive the tasks of `runtime`, because a call continues on the slower
// servers after it returns.
class ArrayWatermarkStore final : public raft::WatermarkStore {
 public:
  // What the block servers have listed for one LUN, witness or not.
  struct ListedLun {
    raft::Watermark watermark;
    // By server name: when it last listed the LUN as writable.
    std::map<std::string, TimePoint> writable_times;
  };

  ArrayWatermarkStore(Runtime& runtime, Credentials credentials,
                      const Config& config);

  // The block servers learn this address of the replica.
  void set_own_address(std::string address) {
    own_address_ = std::move(address);
  }
  BlockServerDirectory& get_directory() { return directory_; }

  Task<raft::WatermarkResponse> call_witnesses(
      raft::ConfigurationPointer configuration,
      std::optional<raft::Watermark> raised_value, bool must_reload,
      TimePoint deadline) override;

  // Asks each other replica for its describe_servers(). An added server is in
  // no replica's file, and cannot announce itself across a partition.
  Task<void> import_servers(raft::Configuration configuration,
                            TimePoint deadline);
  // Returns one `luns` entry for each server, with only its name and address.
  proto::Topology describe_servers() const;

  // Calls each block server directly, and returns the names of those that do
  // not answer by `deadline`.
  Task<std::vector<std::string>> find_unreachable_servers(TimePoint deadline);

  // Also calls `server_name` through the replica at `relay_address`, for as
  // long as that one relays its requests.
  void record_relay(const std::string& server_name, std::string relay_address);
  // Returns the address of that replica while it does, or an empty string.
  std::string find_relay_address(const std::string& server_name) const;
  // Sends `request` to `server_name` through `channel`, which leads to a relay.
  static Task<Result<Reply<proto::BlockResponse>>> call_relay(
      Channel& channel, const std::string& server_name,
      const proto::BlockRequest& request, TimePoint deadline);
  // The side of that replica. Returns the serialized response.
  Task<Result<std::string>> relay_request(
      const proto::RelayBlockRequest& relayed);

  TimePoint get_epoch_expiry() const override { return epoch_expiry_; }
  void inherit_epoch_expiry(TimePoint expiry) override;

  const std::map<raft::WitnessId, ListedLun>& get_listed_luns() const {
    return listed_luns_;
  }
  // Merges `watermark` into the highest value of every later response.
  void record_watermark(const raft::Watermark& watermark);

  // Lets each witness of `configuration` count as its own copy, until it
  // answers.
  void attest_lost_witnesses(const raft::Configuration& configuration);
  bool is_attested_lost(uint64_t uuid) const {
    return lost_uuids_.contains(uuid);
  }

 private:
  enum class ListingResult { kNone, kSucceeded, kFailed };
  struct BlockServer {
    std::string name;
    std::string address;
    std::unique_ptr<Channel> channel;
    // Whether `address` is that of a replica.
    bool is_relayed = false;
    size_t pending_call_count = 0;
    // From its last listing. Cleared when a call fails.
    std::set<raft::WitnessId> writable_luns;
    // Of every LUN in that listing.
    std::set<uint64_t> listed_uuids;
    TimePoint listing_time = TimePoint::min();
    ListingResult last_listing_result = ListingResult::kNone;
  };
  struct Relay {
    std::string address;
    TimePoint expiry;
  };
  struct Call;

  BlockServer& get_server(const std::string& name, const std::string& address,
                          bool is_relayed);
  std::vector<BlockServer*> list_servers();
  std::vector<std::string> list_peer_addresses(
      const raft::Configuration& configuration);
  std::vector<BlockServer*> list_fallback_relays(
      const raft::Configuration& configuration,
      const std::vector<BlockServer*>& servers);
  std::vector<BlockServer*> choose_paths(
      const raft::WitnessId& witness,
      const std::vector<BlockServer*>& servers) const;
  proto::BlockRequest make_request(
      const raft::Configuration& configuration,
      const std::optional<raft::Watermark>& raised_value) const;
  Task<Result<proto::BlockResponse>> call_server(
      BlockServer& server, const proto::BlockRequest& request,
      TimePoint deadline);
  Task<void> import_peer_servers(std::string peer_address, TimePoint deadline);
  Task<void> raise_progress(BlockServer& server, raft::Watermark watermark,
                            TimePoint deadline);
  Task<void> call_witness(BlockServer& server, proto::BlockRequest request,
                          std::shared_ptr<Call> call);

  Runtime& runtime_;
  const Credentials credentials_;
  const Duration epoch_lease_;
  std::string own_address_;
  // Those that the configuration file lists.
  std::set<std::string> replica_addresses_;
  AddressOverrides replica_overrides_;
  BlockServerDirectory directory_;
  // By name, address and `is_relayed`.
  std::map<std::tuple<std::string, std::string, bool>, BlockServer> servers_;
  // By server name.
  std::map<std::string, Relay> relays_;
  std::map<raft::WitnessId, ListedLun> listed_luns_;
  std::set<uint64_t> lost_uuids_;
  raft::Watermark highest_value_;
  TimePoint next_progress_time_ = TimePoint::min();
  TimePoint next_import_time_ = TimePoint::min();
  TimePoint epoch_expiry_ = TimePoint::min();
};

}  // namespace arenafs::metadata_server
