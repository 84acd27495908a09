#include <cstring>

#include "base/checksum.h"
#include "block_server/records/witness_calls.h"

namespace arenafs::block {
namespace {

TEST(FormatTest, LargeLunIsDurableAndReportsItsGeometry) {
  TestCluster cluster;
  cluster.config.arena_size = kGiB;
  cluster.get_lun_config(0).size = 400'000 * kGiB;
  cluster.get_lun_config(1).size = 2 * kGiB;
  ASSERT_THAT(cluster.run_format(0), Succeeds());
  ASSERT_THAT(cluster.run_format(1), Succeeds());
  cluster.simulation.lose_power("block");
  cluster.restart_server();
  EXPECT_EQ(cluster.store.luns[0].arena_count(), 399'999);
  EXPECT_EQ(cluster.store.luns[0].first_arena_offset(), 2 * kMiB);
  EXPECT_NE(cluster.store.luns[0].uuid(), cluster.store.luns[1].uuid());
}

TEST(FormatTest, RefusesDataUnlessForcedAndAlwaysRefusesLockedLun) {
  TestCluster cluster;
  cluster.start_with_grant();
  EXPECT_THAT(cluster.run_format(0, /*force=*/true),
              FailsWith(ErrorCode::kBusy, "/luns/0"));
  cluster.server_process->crash();
  cluster.simulation.advance_clock(1s);
  const std::string label = cluster.read_medium(kLabelOffset);
  EXPECT_THAT(cluster.run_format(0),
              FailsWith(ErrorCode::kAlreadyExists, "already formatted"));
  SimulatedProcess& process = cluster.simulation.start_process("block");
  EXPECT_THAT(cluster.simulation.run_task(
                  process, check_lun_formattable(process, cluster.config,
                                                 cluster.get_lun_config(0),
                                                 /*force=*/true)),
              Succeeds());
  EXPECT_EQ(cluster.read_medium(kLabelOffset), label);

  cluster.get_file().discard(0, kReservedAreaSize);
  cluster.get_file().flip_bit(10 * kMiB - 1);
  EXPECT_THAT(cluster.run_format(0),
              FailsWith(ErrorCode::kAlreadyExists, "holds data"));
  EXPECT_THAT(cluster.run_format(0, /*force=*/true), Succeeds());
  EXPECT_NE(cluster.read_medium(kLabelOffset), label);
}

TEST(FormatTest, RefusesUnusableSizeWithoutCreatingFile) {
  TestCluster cluster;
  cluster.get_lun_config(0).size = kReservedAreaSize + kArenaSize - 1;
  EXPECT_THAT(cluster.run_format(0),
              FailsWith(ErrorCode::kInvalidArgument, "cannot hold"));
  cluster.get_lun_config(0).size = 0;
  EXPECT_THAT(cluster.run_format(0),
              FailsWith(ErrorCode::kNotFound, "/luns/0"));
  EXPECT_THAT(cluster.disk.get_file_paths(), testing::IsEmpty());
}

TEST(LabelTest, StartNamesTheDefect) {
  TestCluster cluster;
  cluster.start_with_grant();
  cluster.config.volume_id = "other";
  EXPECT_THAT(cluster.start_server(),
              FailsWith(ErrorCode::kFailedPrecondition, "another volume"));
  cluster.config.volume_id = "volume";
  std::swap(cluster.get_lun_config(0).path, cluster.get_lun_config(1).path);
  EXPECT_THAT(cluster.start_server(),
              FailsWith(ErrorCode::kFailedPrecondition, "another LUN id"));
  std::swap(cluster.get_lun_config(0).path, cluster.get_lun_config(1).path);
  cluster.get_file().flip_bit(get_progress_offset(0) + 30);
  cluster.get_file().flip_bit(get_progress_offset(1) + 30);
  EXPECT_THAT(cluster.start_server(),
              FailsWith(ErrorCode::kChecksumMismatch, "both copies"));
  for (const uint64_t offset : kLabelOffsets) {
    cluster.get_file().flip_bit(offset + kBlockSize - 1);
  }
  EXPECT_THAT(cluster.start_server(),
              FailsWith(ErrorCode::kChecksumMismatch, "no valid label"));
  cluster.get_file().discard(0, kBlockSize);
  EXPECT_THAT(cluster.start_server(),
              FailsWith(ErrorCode::kNotFound, "not formatted"));
}

TEST(LabelTest, EitherCopyOpensTheLunAndRestoresTheOther) {
  TestCluster cluster;
  cluster.start_with_grant();
  const std::string label = cluster.read_medium(kLabelOffset);
  for (const uint64_t offset : kLabelOffsets) {
    cluster.server_process->crash();
    cluster.get_file().discard(offset, kBlockSize);
    cluster.restart_server();
    EXPECT_EQ(cluster.read_medium(offset), label);
  }
}

TEST(LabelTest, RunningServerRestoresAnErasedReservedArea) {
  TestCluster cluster;
  cluster.start_with_grant();
  ASSERT_TRUE(raise_witness(cluster, {0, {1, 5}}));
  proto::BlockRequest progress;
  *progress.mutable_raise_watermark() = raft::encode_watermark({0, {1, 5}});
  ASSERT_THAT(cluster.run_call(progress, {}, {Role::kMetadataServer, "store"}),
              Succeeds());
  cluster.simulation.advance_clock(3s);
  for (const size_t lun_index : {0, 1}) {
    cluster.get_file(lun_index).discard(0, kReservedAreaSize);
  }
  cluster.simulation.advance_clock(10s);
  cluster.restart_server();
  EXPECT_EQ(read_witness(cluster).index(), 5);
}

TEST(LabelTest, RunningServerStopsWritingStorageWithAnotherLabel) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  const Buffer area = Buffer::allocate(kReservedAreaSize);
  cluster.get_file(1).read(0, area.get_span());
  cluster.get_file(0).write(0, area);
  const std::string other_label = cluster.read_medium(kLabelOffset);
  cluster.simulation.advance_clock(6s);
  EXPECT_THAT(cluster.write_block(grant, 0, 'a'),
              FailsWith(ErrorCode::kUnavailable, "another label"));
  EXPECT_EQ(cluster.read_medium(kLabelOffset), other_label);
}

TEST(LabelTest, StartWaitsForTheLockOfAnExitingServer) {
  TestCluster cluster;
  cluster.start_with_grant();
  SimulatedProcess* predecessor =
      std::exchange(cluster.server_process, nullptr);
  cluster.simulation.schedule_after(300ms, [=] { predecessor->crash(); });
  EXPECT_THAT(cluster.start_server(), Succeeds());
}

TEST(LabelTest, SecondServerCannotLockLun) {
  TestCluster cluster;
  cluster.start_with_grant();
  cluster.server_process = nullptr;
  EXPECT_THAT(cluster.start_server(), FailsWith(ErrorCode::kBusy, "/luns/0"));
}

// The mutations keep a valid checksum, so they reach the parser.
TEST(LabelTest, MutatedLabelIsRefusedOrFitsItsSize) {
  TestCluster cluster;
  ASSERT_THAT(cluster.run_format(0), Succeeds());
  const std::string original = cluster.read_medium(kLabelOffset);
  Random random(1);
  uint64_t accepted_count = 0;
  constexpr uint64_t kMutationCount = 100'000;
  for (uint64_t iteration = 0; iteration < kMutationCount; ++iteration) {
    std::string block = original;
    do {
      block[random.get_between(16, 64)] = static_cast<char>(random.get_next());
    } while (random.get_bool());
    const uint64_t checksum = compute_checksum(to_bytes(block).subspan(16));
    std::memcpy(&block[8], &checksum, sizeof(checksum));
    const Result<proto::LunLabel> result = decode_label(to_bytes(block));
    if (result.has_error()) continue;
    ++accepted_count;
    const proto::LunLabel& label = result.get_value();
    ASSERT_TRUE(label.first_arena_offset() +
                    __uint128_t{label.arena_count()} * label.arena_size() <=
                label.size());
  }
  EXPECT_GT(accepted_count, 0);
  EXPECT_LT(accepted_count, kMutationCount);
}

TEST(WatermarkTest, NeverDecreasesAndDoesNotFlushData) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  ASSERT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
  ASSERT_TRUE(raise_witness(cluster, {0, {2, 5}}));
  ASSERT_TRUE(raise_witness(cluster, {0, {1, 9}}));
  EXPECT_EQ(read_witness(cluster).index(), 5);
  EXPECT_FALSE(cluster.get_file().is_durable(kArenaAddress, kBlockSize));

  cluster.disk.get_options().write_error_probability = 1;
  EXPECT_FALSE(raise_witness(cluster, {0, {2, 6}}));
  cluster.disk.get_options().write_error_probability = 0;
  cluster.simulation.advance_clock(1s);
  EXPECT_TRUE(raise_witness(cluster, {0, {2, 6}}));
}

TEST(WatermarkTest, FailedWriteAtTheStartDoesNotStopTheServer) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  ASSERT_THAT(cluster.write_block(grant, 0, 'a'), Succeeds());
  cluster.disk.get_options().write_error_probability = 1;
  cluster.restart_server();
  EXPECT_THAT(cluster.run_call(make_read(grant.generation(), kArenaAddress)),
              Succeeds());
  cluster.disk.get_options().write_error_probability = 0;
  cluster.simulation.advance_clock(1s);
  EXPECT_TRUE(raise_witness(cluster, {0, {2, 6}}));
}

TEST(WatermarkTest, ClaimedTermAndPositionRiseIndependently) {
  TestCluster cluster;
  cluster.start_with_grant();
  ASSERT_TRUE(raise_witness(cluster, {2, {2, 5}}));
  ASSERT_TRUE(raise_witness(cluster, {7, {1, 1}}));
  cluster.restart_server();
  ASSERT_TRUE(raise_witness(cluster, {3, {2, 6}}));
  EXPECT_EQ(read_witness(cluster).claimed_term(), 7);
  EXPECT_EQ(read_witness(cluster).index(), 6);
}

TEST(WatermarkTest, SurvivesPowerLoss) {
  for (const uint64_t seed : get_test_seeds(/*default_seed_count=*/50)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestCluster cluster(seed);
    cluster.start_with_grant();
    Random& random = cluster.simulation.get_random();
    ASSERT_TRUE(raise_witness(cluster, {1}));
    std::vector<TestCluster::PendingCall> raises;
    for (uint64_t index = 1; index <= 20; ++index) {
      raises.push_back(start_witness_raise(cluster, {0, {1, index}}));
      cluster.simulation.advance_clock(random.get_between(0us, 400us));
    }
    cluster.simulation.lose_power("block");
    cluster.store.is_leader = false;
    ASSERT_THAT(cluster.start_server(), Succeeds());
    uint64_t acknowledged_index = 0;
    for (uint64_t index = 1; index <= raises.size(); ++index) {
      if (!cluster.finish_call(raises[index - 1]).has_error()) {
        acknowledged_index = index;
      }
    }
    EXPECT_GT(acknowledged_index, 0);
    // This call may be the one that detects the broken connection.
    std::ignore = raise_witness(cluster, {});
    EXPECT_GE(read_witness(cluster).index(), acknowledged_index);
  }
}

TEST(WatermarkTest, TornWriteLeavesThePreviousCopy) {
  TestCluster cluster;
  cluster.start_with_grant();
  ASSERT_TRUE(raise_witness(cluster, {0, {1, 5}}));
  std::map<std::string, uint64_t> last_offsets;
  cluster.disk.get_observer().on_write = [&](const std::string& path,
                                             uint64_t offset, auto...) {
    last_offsets[path] = offset;
  };
  ASSERT_TRUE(raise_witness(cluster, {0, {1, 6}}));
  ASSERT_EQ(last_offsets.size(), 1);
  for (const auto& [path, offset] : last_offsets) {
    cluster.disk.find_file(path)->flip_bit(offset + 600);
  }
  cluster.restart_server();
  EXPECT_EQ(read_witness(cluster).index(), 5);
}

TEST(WatermarkTest, RegistrationReportsHighestSeenIndex) {
  TestCluster cluster;
  const proto::Grant grant = cluster.start_with_grant();
  cluster.simulation.advance_clock(2s);
  cluster.simulation.lose_power("block");
  ASSERT_THAT(cluster.start_server(), Succeeds());
  cluster.simulation.advance_clock(1s);
  EXPECT_EQ(cluster.store.reported_index, grant.epoch());
}

}  // namespace
}  // namespace arenafs::block
