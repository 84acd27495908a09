#include "metadata_server/array/array_watermark_store.h"

#include <gtest/gtest.h>

#include "metadata_server/testing/watermark_server.h"
#include "simulation/simulation.h"

namespace arenafs::metadata_server {
namespace {

Task<Result<Reply<proto::MetadataResponse>>> handle_peer_request(
    ArrayWatermarkStore& store, const Principal& /*principal*/,
    proto::MetadataRequest request, Buffer /*payload*/) {
  Reply<proto::MetadataResponse> reply;
  if (request.maintenance().has_get_topology()) {
    *reply.message.mutable_topology() = store.describe_servers();
  } else {
    CO_ASSIGN_OR_RETURN(
        *reply.message.mutable_block_response(),
        co_await store.relay_request(request.relay_block_request()));
  }
  co_return std::move(reply);
}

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
  EXPECT_EQ(store_->get_directory().list_addresses().at("first"), "first:1");
  store_->get_directory().record_registration("first", "moved:1", {"first:1"});
  EXPECT_TRUE(read_watermark());
}

TEST_F(ArrayWatermarkStoreTest, ConnectTimeoutSelectsTheAnnouncedAddress) {
  simulation_.get_network().isolate_machine("first");
  SimulatedProcess& moved = simulation_.start_process("moved");
  moved.create_object<WatermarkServer>(moved, Key{}, "volume", "moved:1");
  store_->get_directory().record_announcement("first", "moved:1");
  EXPECT_FALSE(read_watermark());
  EXPECT_TRUE(read_watermark());
}

TEST_F(ArrayWatermarkStoreTest, ForeignListenerSelectsTheAnnouncedAddress) {
  SimulatedProcess& foreign = simulation_.start_process("foreign");
  const auto silent_listener = foreign.get_network().listen("foreign:1");
  ASSERT_FALSE(foreign.create_object<Server>(foreign, Key{}, "other-volume")
                   .listen("foreign:2")
                   .has_error());
  ASSERT_FALSE(foreign.create_object<Server>(foreign, Key{}, "volume")
                   .listen("foreign:3")
                   .has_error());
  for (const char* address : {"foreign:1", "foreign:2", "foreign:3"}) {
    SCOPED_TRACE(address);
    Config config;
    config.block_servers = {{.name = "first", .address = address},
                            {.name = "second", .address = "second:1"}};
    store_ = &process_.create_object<ArrayWatermarkStore>(
        process_,
        derive_credentials(Key{}, "volume", {Role::kMetadataServer, "meta"}),
        config);
    store_->get_directory().record_announcement("first", "first:1");
    EXPECT_FALSE(read_watermark());
    EXPECT_TRUE(read_watermark());
  }
}

TEST_F(ArrayWatermarkStoreTest, AnnouncedServerAnswersForAWitness) {
  simulation_.get_network().isolate_machine("first");
  SimulatedProcess& other = simulation_.start_process("other");
  other.create_object<WatermarkServer>(other, Key{}, "volume", "other:1");
  store_->get_directory().record_announcement("other", "other:1");
  EXPECT_TRUE(read_watermark());
}

// The replica cannot call the added server either, and has no state.
TEST_F(ArrayWatermarkStoreTest, ServerKnownOnlyToAnotherReplicaAnswersByRelay) {
  SimulatedProcess& added = simulation_.start_process("added");
  added.create_object<WatermarkServer>(added, Key{}, "volume", "added:1");
  SimulatedProcess& peer = simulation_.start_process("peer");
  auto& peer_store = peer.create_object<ArrayWatermarkStore>(
      peer,
      derive_credentials(Key{}, "volume", {Role::kMetadataServer, "peer"}),
      Config());
  peer_store.get_directory().record_announcement("added", "added:1");
  auto& server = peer.create_object<Server>(peer, Key{}, "volume");
  server.add_service<proto::MetadataRequest, proto::MetadataResponse>(
      ServiceId::kMetadata,
      std::bind_front(&handle_peer_request, std::ref(peer_store)));
  server.listen("peer:1").get_value();
  configuration_->add_replicas()->set_name("peer");
  configuration_->mutable_replicas(0)->set_address("peer:1");
  simulation_.get_network().isolate_machine("first");
  simulation_.get_network().block_link("meta", "added");
  simulation_.get_network().block_link("added", "meta");

  bool has_read = false;
  while (!has_read && simulation_.get_time() < 5s) {
    has_read = read_watermark().has_value();
    simulation_.advance_clock(50ms);
  }
  EXPECT_TRUE(has_read);
  EXPECT_TRUE(store_->describe_servers().luns().empty());
}

}  // namespace
}  // namespace arenafs::metadata_server
