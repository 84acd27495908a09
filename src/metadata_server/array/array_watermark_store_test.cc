#include "metadata_server/array/array_watermark_store.h"

#include <gtest/gtest.h>

#include "metadata_server/testing/watermark_server.h"
#include "simulation/simulation.h"

namespace arenafs::metadata_server {
namespace {

class ArrayWatermarkStoreTest : public testing::Test {
 protected:
  ArrayWatermarkStoreTest() {
    Config config;
    for (const std::string name : {"first", "second"}) {
      config.block_servers.push_back({.name = name, .address = name + ":1"});
      const uint64_t uuid = config.block_servers.size();
      configuration_->add_witnesses()->set_uuid(uuid);
      SimulatedProcess& block = simulation_.start_process(name);
      block.create_object<WatermarkServer>(block, Key{}, "volume", name + ":1",
                                           uuid);
    }
    store_ = &process_.create_object<ArrayWatermarkStore>(
        process_,
        derive_credentials(Key{}, "volume", {Role::kMetadataServer, "meta"}),
        config);
  }

  std::optional<raft::Watermark> call_witnesses(
      std::optional<raft::Watermark> value) {
    return simulation_
        .run_task(process_, store_->call_witnesses(configuration_, value,
                                                   /*must_reload=*/false,
                                                   process_.get_time() + 1s))
        .quorum_value;
  }
  bool raise_watermark(raft::Watermark value) {
    return call_witnesses(value).has_value();
  }
  std::optional<raft::Watermark> read_watermark() {
    return call_witnesses(std::nullopt);
  }

  std::shared_ptr<raft::Configuration> configuration_ =
      std::make_shared<raft::Configuration>();
  Simulation simulation_;
  SimulatedProcess& process_ = simulation_.start_process("meta");
  ArrayWatermarkStore* store_ = nullptr;
};

TEST_F(ArrayWatermarkStoreTest, RaiseNeedsOneOfTwoWitnessesAndReadMergesBoth) {
  SimulatedNetwork& network = simulation_.get_network();
  network.isolate_machine("first");
  ASSERT_TRUE(raise_watermark({5, {2, 10}}));
  EXPECT_LT(simulation_.get_time(), 100ms);
  EXPECT_FALSE(read_watermark());

  network.isolate_machine("second");
  EXPECT_FALSE(raise_watermark({1, {1, 1}}));
  simulation_.advance_clock(10s);

  network.reconnect_machine("first");
  ASSERT_TRUE(raise_watermark({3, {3, 20}}));
  simulation_.advance_clock(10s);
  network.heal();
  EXPECT_EQ(read_watermark(), (raft::Watermark{5, {3, 20}}));
}

TEST_F(ArrayWatermarkStoreTest, FormerAddressInTheFileIsNoOverride) {
  simulation_.get_network().isolate_machine("first");
  SimulatedProcess& moved = simulation_.start_process("moved");
  moved.create_object<WatermarkServer>(moved, Key{}, "volume", "moved:1");
  store_->get_directory().record_registration("first", "moved:1", {});
  EXPECT_FALSE(read_watermark());
  store_->get_directory().record_registration("first", "moved:1", {"first:1"});
  EXPECT_TRUE(read_watermark());
}

TEST_F(ArrayWatermarkStoreTest, AnnouncedServerAnswersForAWitness) {
  simulation_.get_network().isolate_machine("first");
  SimulatedProcess& other = simulation_.start_process("other");
  other.create_object<WatermarkServer>(other, Key{}, "volume", "other:1");
  store_->get_directory().record_announcement("other", "other:1");
  EXPECT_TRUE(read_watermark());
}

}  // namespace
}  // namespace arenafs::metadata_server
