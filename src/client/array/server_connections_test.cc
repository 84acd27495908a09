#include "client/array/server_connections.h"

#include <gtest/gtest.h>

#include <list>
#include <set>

#include "simulation/simulation.h"

namespace arenafs {
namespace {

class ServerConnectionsTest : public testing::Test {
 protected:
  using Transfer = ServerConnections::Transfer;

  void record_transfer(Duration latency) {
    Transfer transfer(connections_, kMiB);
    simulation_.advance_clock(latency);
    transfer.record_reply();
  }
  // Returns how many connections concurrent transfers of `sizes` occupy.
  size_t count_connections(const std::vector<uint64_t>& sizes) {
    std::list<Transfer> transfers;
    std::set<const void*> used;
    for (const uint64_t size : sizes)
      used.insert(&transfers.emplace_back(connections_, size).get_connection());
    return used.size();
  }

  const std::vector<uint64_t> bulk_sizes_ = std::vector(8, kMiB);
  Simulation simulation_;
  const Credentials credentials_{};
  const std::shared_ptr<ServerConnections> connections_ =
      std::make_shared<ServerConnections>(simulation_.start_process("mount"),
                                          credentials_, "server:1");
};

TEST_F(ServerConnectionsTest, SmallRequestsHaveTheirOwnConnection) {
  record_transfer(20ms);
  EXPECT_EQ(count_connections(bulk_sizes_), 1);
  EXPECT_EQ(count_connections({kMiB, kBlockSize, kBlockSize}), 2);
}

TEST_F(ServerConnectionsTest, FastPathUsesAllConnectionsForAWhile) {
  record_transfer(1ms);
  EXPECT_EQ(count_connections(bulk_sizes_), 4);
  simulation_.advance_clock(4s);
  EXPECT_EQ(count_connections(bulk_sizes_), 1);
}

TEST_F(ServerConnectionsTest, BusyPathUsesAllConnectionsUntilItIsCongested) {
  record_transfer(300ms);
  EXPECT_EQ(count_connections(bulk_sizes_), 4);
  record_transfer(1500ms);
  record_transfer(300ms);
  EXPECT_EQ(count_connections(bulk_sizes_), 1);
}

}  // namespace
}  // namespace arenafs
