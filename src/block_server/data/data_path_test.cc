#include <gtest/gtest-spi.h>

#include "base/counter.h"
#include "block_server/data/disk.h"
#include "block_server/test_cluster.h"

namespace arenafs::block {
namespace {

TEST(DataPathTest, ReadConcatenatesRanges) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  const std::string data =
      std::string(kChecksumBlockSize, 'a') + make_block('b');
  ASSERT_THAT(cluster.run_call(make_write(grant, 0, data), data), Succeeds());
  auto read = make_read(grant.generation(), kArenaAddress + kChecksumBlockSize);
  read.MergeFrom(make_read(grant.generation(), kArenaAddress));
  EXPECT_EQ(
      to_string_view(cluster.run_call(read).get_value().payload.get_span()),
      make_block('b') + make_block('a'));
}

TEST(DataPathTest, RefusesInvalidRequests) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  const uint64_t generation = grant.generation();
  const std::string data = make_block('a');
  const proto::BlockRequest write = make_write(grant, 0, data);
  EXPECT_THAT(cluster.run_call(write, make_block('b')),
              FailsWith(ErrorCode::kChecksumMismatch, "checksum"));
  EXPECT_THAT(cluster.run_call(write, data, {Role::kMount, "other"}),
              FailsWith(ErrorCode::kAccessDenied, "does not belong"));
  EXPECT_THAT(cluster.run_call(write, data, {Role::kMetadataServer, "store"}),
              FailsWith(ErrorCode::kAccessDenied, "may not"));
  proto::BlockRequest raise;
  raise.mutable_raise_watermark()->set_term(9);
  EXPECT_THAT(cluster.run_call(raise),
              FailsWith(ErrorCode::kAccessDenied, "may not"));

  for (const proto::BlockRequest& request :
       {write, make_read(generation, 0),
        make_read(generation, kArenaAddress + 1),
        make_read(generation, kArenaAddress, UINT64_MAX - kBlockSize + 1),
        make_read(generation, 10 * kMiB)}) {
    EXPECT_THAT(cluster.run_call(request),
                FailsWith(ErrorCode::kInvalidArgument, "aligned range"));
  }
  auto read = make_read(generation, kArenaAddress, 8 * kMiB);
  read.MergeFrom(make_read(generation, kArenaAddress));
  EXPECT_THAT(cluster.run_call(read),
              FailsWith(ErrorCode::kInvalidArgument, "exceeds"));
  EXPECT_EQ(cluster.read_medium(kArenaAddress), make_block('\0'));
}

TEST(DataPathTest, EveryAcknowledgedFlushCoversItsWriteWithSharedSyncs) {
  for (const uint64_t seed : get_test_seeds(/*default_seed_count=*/10)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestCluster cluster(seed);
    const proto::Grant grant = cluster.start_with_grant();
    cluster.disk.get_options().max_latency = 5ms;
    uint64_t sync_count = 0;
    cluster.disk.get_observer().on_sync = [&](const auto&) { ++sync_count; };
    constexpr uint64_t kWriteCount = 64;
    std::vector<TestCluster::PendingCall> writes;
    std::vector<TestCluster::PendingCall> flushes(kWriteCount);
    for (uint64_t index = 0; index < kWriteCount; ++index) {
      writes.push_back(cluster.start_write(grant, index * kBlockSize, 'a'));
    }
    const auto advance_calls = [&] {
      uint64_t flushed_count = 0;
      for (uint64_t index = 0; index < kWriteCount; ++index) {
        if (flushes[index] == nullptr && writes[index]->has_value()) {
          flushes[index] = cluster.start_call(
              make_flush(grant.generation(), cluster.get_incarnation()));
        }
        if (flushes[index] == nullptr || !flushes[index]->has_value()) continue;
        ++flushed_count;
        EXPECT_TRUE(cluster.get_file().is_durable(
            kArenaAddress + index * kBlockSize, kBlockSize));
      }
      return flushed_count == kWriteCount;
    };
    ASSERT_TRUE(cluster.simulation.wait_until(advance_calls, 10s));
    EXPECT_LT(sync_count, kWriteCount / 2);
  }
}

TEST(DataPathTest, FlushFailsAfterRestart) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  const uint64_t incarnation =
      cluster.write_block(grant, 0, 'a').get_value().message.incarnation();
  cluster.restart_server();
  EXPECT_THAT(cluster.run_call(make_flush(grant.generation(), incarnation)),
              FailsWith(ErrorCode::kRestarted, "restarted"));
  // A confirmation also flushes the writes of the previous process.
  ASSERT_TRUE(cluster.wait_for_confirmation(cluster.store.revoke_grant(grant)));
  EXPECT_TRUE(cluster.get_file().is_durable(kArenaAddress, kBlockSize));
}

TEST(DataPathTest, FailedSyncIsNeverRetriedIntoSuccess) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  ASSERT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
  const auto fails_after_sync = FailsWith(ErrorCode::kIoError, "sync failed");
  cluster.disk.get_options().sync_error_probability = 1;
  EXPECT_THAT(cluster.flush_lun(grant), fails_after_sync);
  cluster.disk.get_options().sync_error_probability = 0;
  EXPECT_THAT(cluster.flush_lun(grant), fails_after_sync);
  EXPECT_THAT(cluster.write_block(grant, kBlockSize, 'b'), fails_after_sync);
  EXPECT_THAT(cluster.run_call(make_read(grant.generation(), kArenaAddress)),
              Succeeds());

  // A confirmation needs a sync that succeeds, which makes no flush succeed.
  cluster.disk.get_options().sync_error_probability = 1;
  const uint64_t index = cluster.store.revoke_grant(grant);
  const uint64_t failure_count = get_counter("block.confirmation_failed");
  EXPECT_FALSE(cluster.wait_for_confirmation(index));
  EXPECT_GT(get_counter("block.confirmation_failed"), failure_count);
  cluster.disk.get_options().sync_error_probability = 0;
  EXPECT_TRUE(cluster.wait_for_confirmation(index));
  EXPECT_THAT(cluster.flush_lun(grant), fails_after_sync);
}

TEST(DataPathTest, J53LunWithoutFenceMethodStaysReadOnlyAfterAFailedSync) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  ASSERT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
  cluster.disk.get_options().sync_error_probability = 1;
  ASSERT_TRUE(cluster.flush_lun(grant).has_error());
  cluster.disk.get_options().sync_error_probability = 0;
  cluster.simulation.advance_clock(60s);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(cluster.write_block(grant, kBlockSize, 'b'), Succeeds()),
      "read-only");
}

TEST(DataPathTest, EachReadOfARequestAdvancesTheProbesBehindIt) {
  TestCluster cluster;
  ASSERT_THAT(cluster.run_format(0), Succeeds());
  SimulatedProcess& process = cluster.simulation.start_process("block");
  CallTracker calls(process);
  Disk disk(process, calls, cluster.get_lun_config(0), /*max_call_count=*/8);
  ASSERT_THAT(cluster.simulation.run_task(process, disk.open()), Succeeds());
  cluster.disk.get_options().min_latency = 2s;
  cluster.disk.get_options().max_latency = 2s;
  const Buffer buffer = Buffer::allocate(kBlockSize);
  calls.start_probe(LunId{0});
  cluster.simulation.advance_clock(1s);
  const auto read = cluster.simulation.start_task(
      process, disk.read(kArenaAddress, buffer.get_span()));
  cluster.simulation.advance_clock(1s);
  calls.start_probe(LunId{1});
  cluster.simulation.advance_clock(1500ms);
  ASSERT_TRUE(read->has_value());
  EXPECT_LT(calls.get_probe_idle_duration(LunId{1}), 1s);
  // The read has overtaken this one.
  EXPECT_GE(calls.get_probe_idle_duration(LunId{0}), 3500ms);
}

TEST(DataPathTest, TruncatedLunServesTheRestAndDoesNotGrow) {
  for (const bool restarts : {false, true}) {
    TestCluster cluster;
    const proto::Grant grant = cluster.start_with_grant();
    const uint64_t size = kArenaAddress + kBlockSize;
    cluster.get_file().set_size(size);
    if (restarts) cluster.restart_server();
    EXPECT_THAT(cluster.run_call(make_read(grant.generation(), size)),
                FailsWith(ErrorCode::kIoError, "/luns/0"));
    EXPECT_THAT(cluster.write_block(grant, kBlockSize, 'a'),
                FailsWith(ErrorCode::kIoError, "beyond the end"));
    EXPECT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
    EXPECT_THAT(cluster.run_call(make_read(grant.generation(), kArenaAddress)),
                Succeeds());
    EXPECT_EQ(cluster.get_file().get_size(), size);
  }
}

}  // namespace
}  // namespace arenafs::block
