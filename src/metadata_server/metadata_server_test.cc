#include "metadata_server/testing/cluster_fixture.h"

namespace arenafs::metadata_server {
namespace {

using ReplicaStatusTest = ClusterFixture;

// Every search for the leader sends this request.
TEST_F(ReplicaStatusTest, OnlyAdministratorsReceiveCounters) {
  const auto get_replica_status = [this](TestCaller& caller) {
    return call(caller, "get_replica_status <>").get_value().replica_status();
  };
  const proto::ReplicaStatus status = get_replica_status(add_member("mount"));
  EXPECT_FALSE(status.name().empty());
  EXPECT_EQ(status.counters_size(), 0);
  EXPECT_GT(get_replica_status(*administrator_).counters_size(), 0);
}

}  // namespace
}  // namespace arenafs::metadata_server
