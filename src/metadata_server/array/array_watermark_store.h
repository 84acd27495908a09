#pragma once

#include <map>
#include <memory>
#include <vector>

#include "config/address_overrides.h"
#include "config/config.h"
#include "net/channel.h"
#include "protocol/block.pb.h"
#include "raft/witness/watermark_store.h"

namespace arenafs::metadata_server {

// Keeps the Raft watermark on the block servers. Must outlive the tasks of
// `runtime`, because a raise continues on the slower servers after it returns.
class ArrayWatermarkStore final : public raft::WatermarkStore {
 public:
  // `servers` supplies AddressOverrides.
  ArrayWatermarkStore(Runtime& runtime, Credentials credentials,
                      const std::vector<BlockServerConfig>& servers);

  // Each raise tells the block servers this address of its replica.
  void set_own_address(std::string address) {
    own_address_ = std::move(address);
  }

  Task<Result<void>> raise_watermark(raft::Watermark watermark,
                                     std::vector<raft::GroupMember> witnesses,
                                     TimePoint deadline) override;
  Task<Result<raft::Watermark>> read_watermark(
      std::vector<raft::GroupMember> witnesses, TimePoint deadline) override;
  raft::WatermarkObservations get_observations() const override {
    return observations_;
  }
  // Returns the start of the last raise that has found a block server in its
  // store epoch. No restore had reserved a later epoch on all of them by then.
  TimePoint get_epoch_confirmation_time() const {
    return epoch_confirmation_time_;
  }
  // Returns the start of the last raise that no block server can store, and
  // that one holds in memory because the writes to its LUNs fail.
  TimePoint get_write_failure_time() const { return write_failure_time_; }

 private:
  struct BlockServer {
    std::string name;
    std::unique_ptr<Channel> channel;
    size_t pending_raise_count = 0;
  };
  struct Raise;

  BlockServer& get_server(const raft::GroupMember& witness);
  void record_answer(const proto::Watermark& watermark);
  Task<void> raise_on_server(BlockServer& server, std::shared_ptr<Raise> raise);
  Task<Result<raft::Watermark>> read_from_server(BlockServer& server,
                                                 TimePoint deadline);

  Runtime& runtime_;
  Credentials credentials_;
  std::string own_address_;
  AddressOverrides addresses_;
  // By name and address.
  std::map<std::pair<std::string, std::string>, BlockServer> servers_;
  raft::WatermarkObservations observations_;
  TimePoint epoch_confirmation_time_ = TimePoint::min();
  TimePoint write_failure_time_ = TimePoint::min();
};

}  // namespace arenafs::metadata_server
