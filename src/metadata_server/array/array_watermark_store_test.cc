#include "metadata_server/array/array_watermark_store.h"

#include <gtest/gtest.h>

#include "metadata_server/testing/watermark_server.h"
#include "simulation/simulation.h"

namespace arenafs::metadata_server {
namespace {

class ArrayWatermarkStoreTest : public testing::Test {
 protected:
  ArrayWatermarkStoreTest() {
    std::vector<BlockServerConfig> servers;
    for (const std::string name : {"first", "second"}) {
      servers.push_back({.name = name, .address = name + ":1"});
      witnesses_.push_back({name, name + ":1"});
      SimulatedProcess& block = simulation_.start_process(name);
      block.create_object<WatermarkServer>(block, Key{}, "volume", name + ":1");
    }
    store_ = &process_.create_object<ArrayWatermarkStore>(
        process_,
        derive_credentials(Key{}, "volume", {Role::kMetadataServer, "meta"}),
        servers);
  }

  Result<void> raise_watermark(raft::Watermark watermark) {
    return simulation_.run_task(
        process_, store_->raise_watermark(watermark, witnesses_,
                                          process_.get_time() + 1s));
  }
  Result<raft::Watermark> read_watermark() {
    return simulation_.run_task(
        process_, store_->read_watermark(witnesses_, process_.get_time() + 1s));
  }

  std::vector<raft::GroupMember> witnesses_;
  Simulation simulation_;
  SimulatedProcess& process_ = simulation_.start_process("meta");
  ArrayWatermarkStore* store_ = nullptr;
};

TEST_F(ArrayWatermarkStoreTest, RaiseNeedsOneServerAndReadMergesAll) {
  SimulatedNetwork& network = simulation_.get_network();
  network.isolate_machine("first");
  ASSERT_FALSE(raise_watermark({5, {2, 10}}).has_error());
  EXPECT_LT(simulation_.get_time(), 100ms);
  EXPECT_TRUE(read_watermark().has_error());

  network.isolate_machine("second");
  EXPECT_TRUE(raise_watermark({1, {1, 1}}).has_error());
  simulation_.advance_clock(10s);

  network.reconnect_machine("first");
  ASSERT_FALSE(raise_watermark({3, {3, 20}}).has_error());
  simulation_.advance_clock(10s);
  network.heal();
  EXPECT_EQ(read_watermark().get_value(), (raft::Watermark{5, {3, 20}}));
}

TEST_F(ArrayWatermarkStoreTest, ReadUsesALeavingServerOnlyIfItAnswers) {
  SimulatedNetwork& network = simulation_.get_network();
  network.isolate_machine("second");
  ASSERT_FALSE(raise_watermark({5, {2, 10}}).has_error());
  simulation_.advance_clock(10s);
  network.heal();
  witnesses_[0].is_leaving = true;
  EXPECT_EQ(read_watermark().get_value(), (raft::Watermark{5, {2, 10}}));
  network.isolate_machine("first");
  EXPECT_FALSE(read_watermark().has_error());
}

TEST_F(ArrayWatermarkStoreTest, FormerAddressInTheFileIsNoOverride) {
  simulation_.get_network().isolate_machine("first");
  SimulatedProcess& moved = simulation_.start_process("moved");
  moved.create_object<WatermarkServer>(moved, Key{}, "volume", "moved:1");
  witnesses_[0].address = "moved:1";
  EXPECT_TRUE(read_watermark().has_error());
  witnesses_[0].former_addresses = {"first:1"};
  EXPECT_FALSE(read_watermark().has_error());
}

}  // namespace
}  // namespace arenafs::metadata_server
