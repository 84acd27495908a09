// The targets of docs/flow-control.md. Times are simulated, so they do not
// depend on the machine.
#include <gtest/gtest.h>

#include "base/counter.h"
#include "tests/simulation/overload_run.h"
#include "tests/simulation/path_faults.h"

namespace arenafs {
namespace {

constexpr uint64_t kServerRate = 10 * kMiB;
constexpr uint64_t kFrameSize = 3 * kMiB;
constexpr uint64_t kFileSize = 8 * kMiB;

enum class Bottleneck { kDirectDisk, kBufferedDisk, kLink };

class OverloadTest : public testing::TestWithParam<Bottleneck> {
 protected:
  void start_cluster(uint64_t server_count, uint64_t bytes_per_second,
                     uint64_t frame_count = 0) {
    run_.emplace(server_count, luns_per_server_,
                 GetParam() != Bottleneck::kBufferedDisk);
    run_->create_frames(frame_count, kFrameSize);
    run_->advance_clock(3s);
    for (uint64_t index = 0; index < server_count; ++index) {
      limit_server(index, bytes_per_second);
    }
  }

  void limit_server(uint64_t index, uint64_t bytes_per_second) {
    if (GetParam() == Bottleneck::kLink) {
      run_->limit_link(fmt::format("block{}", index), bytes_per_second);
    } else {
      run_->limit_disk(index, bytes_per_second);
    }
  }

  // Returns the bytes per second of the applications over `duration`, and with
  // `should_stop` until their last call has returned.
  double measure_goodput(Duration duration, bool should_stop) {
    Simulation& simulation = run_->get_cluster().get_simulation();
    const Duration start_time = simulation.get_time();
    const uint64_t start_size = run_->get_transferred_size();
    run_->advance_clock(duration);
    if (should_stop) run_->stop_load();
    const double rate =
        static_cast<double>(run_->get_transferred_size() - start_size) /
        std::chrono::duration<double>(simulation.get_time() - start_time)
            .count();
    fmt::print("goodput={:.1f} MiB/s max_short_read_latency={} ms\n",
               rate / kMiB,
               run_->get_statistics().max_short_read_latency / 1ms);
    return rate;
  }

  void expect_fast_short_reads() {
    EXPECT_GT(run_->get_statistics().short_read_count, 10);
    EXPECT_LE(run_->get_statistics().max_short_read_latency / 1ms, 2000);
  }

  void TearDown() override {
    EXPECT_EQ(run_->get_statistics().first_error, "");
  }

  // They share one disk, as those of `cluster up` do.
  uint64_t luns_per_server_ = 4;
  std::optional<OverloadRun> run_;
};

TEST_P(OverloadTest, WritersKeepGoodputAndShortReadsStayFast) {
  start_cluster(2, kServerRate);
  const std::vector<OverloadRun::Mount*> mounts = {
      &run_->add_mount(), &run_->add_mount(), &run_->add_mount(),
      &run_->add_mount()};
  for (OverloadRun::Mount* mount : mounts)
    run_->start_writers(*mount, 48, kFileSize);
  run_->start_short_reader(*mounts[0]);
  EXPECT_GT(measure_goodput(5s, /*should_stop=*/true), 0.9 * 2 * kServerRate);
  expect_fast_short_reads();
}

TEST_P(OverloadTest, ReadersKeepGoodputAndShortReadsStayFast) {
  start_cluster(2, kServerRate);
  for (int index = 0; index < 24; ++index) {
    OverloadRun::Mount& mount = run_->add_mount();
    run_->start_streaming_readers(mount, 8);
    if (index == 0) run_->start_short_reader(mount);
  }
  run_->advance_clock(20s);
  EXPECT_GT(measure_goodput(40s, /*should_stop=*/false), 0.9 * 2 * kServerRate);
  run_->stop_load();
  expect_fast_short_reads();
}

TEST_P(OverloadTest, MountsShareBandwidthWhateverTheirWriterCount) {
  // Each LUN's page cache gets an equal share of a disk, whoever writes to it.
  if (GetParam() == Bottleneck::kBufferedDisk) luns_per_server_ = 1;
  start_cluster(1, kServerRate);
  OverloadRun::Mount& light = run_->add_mount();
  OverloadRun::Mount& heavy = run_->add_mount();
  run_->start_writers(heavy, 48, kFileSize);
  run_->advance_clock(3s);
  run_->start_writers(light, 1, kGiB);
  run_->advance_clock(3s);
  const uint64_t start_size = light.written_size;
  run_->advance_clock(40s);
  // Its buffer empties in extents of 16 MiB.
  const uint64_t size = light.written_size - start_size;
  EXPECT_GE(size, 16 * kServerRate);
  EXPECT_LE(size, 24 * kServerRate);
}

TEST_P(OverloadTest, WritesLeaveSlowServerWithinFiveSeconds) {
  luns_per_server_ = 1;
  start_cluster(4, kServerRate);
  for (int index = 0; index < 3; ++index) {
    run_->start_writers(run_->add_mount(), 4, kFileSize);
  }
  run_->advance_clock(5s);
  limit_server(0, kServerRate / 10);
  run_->advance_clock(5s);
  EXPECT_GT(measure_goodput(25s, /*should_stop=*/false), 0.9 * 3 * kServerRate);
}

// The parameter is the number of servers.
using SlowMajorityTest = testing::TestWithParam<uint64_t>;

TEST_P(SlowMajorityTest, WritesLeaveSlowServers) {
  constexpr uint64_t kMountCount = 3;
  const uint64_t server_count = GetParam();
  const uint64_t fast_count = server_count / 4;
  OverloadRun run(server_count, /*luns_per_server=*/1, /*direct_io=*/true);
  for (uint64_t index = 0; index < server_count; ++index)
    run.limit_disk(index, kServerRate);
  const uint64_t start_count = get_counter("client.slow_server_left");
  for (uint64_t index = 0; index < kMountCount; ++index)
    run.start_writers(run.add_mount(), 4, kFileSize);
  run.advance_clock(3s);
  for (uint64_t index = fast_count; index < server_count; ++index)
    run.limit_disk(index, kServerRate / 10);
  run.advance_clock(5s);
  const uint64_t start_size = run.get_transferred_size();
  run.advance_clock(5s);
  // Within the first avoidance period, so that no server is counted twice.
  const uint64_t left_count =
      get_counter("client.slow_server_left") - start_count;
  run.advance_clock(5s);
  const uint64_t goodput = (run.get_transferred_size() - start_size) / 10;
  fmt::print("left_count={} goodput={} KiB/s\n", left_count, goodput / kKiB);
  // A mount measures only the servers that it writes to. Without stripes, that
  // can be a single slow one.
  const uint64_t min_count_per_mount = server_count == 4 ? 1 : 8;
  EXPECT_GE(left_count, kMountCount * min_count_per_mount);
  EXPECT_GT(goodput, 0.9 * static_cast<double>(fast_count * kServerRate));
  EXPECT_EQ(run.get_statistics().first_error, "");
}

INSTANTIATE_TEST_SUITE_P(ServerCounts, SlowMajorityTest,
                         testing::Values(4, 16));

TEST(UnevenServerTest, SaturatedServersCauseFewRepeatedWrites) {
  constexpr std::array<uint64_t, 4> kRatesInMib = {2, 5, 7, 10};
  OverloadRun run(/*server_count=*/16, /*luns_per_server=*/1,
                  /*direct_io=*/true);
  for (uint64_t index = 0; index < 16; ++index) {
    run.limit_link(fmt::format("block{}", index),
                   kRatesInMib[index % kRatesInMib.size()] * kMiB);
  }
  const uint64_t start_size = get_counter("client.abandoned_write_bytes");
  for (int index = 0; index < 6; ++index)
    run.start_writers(run.add_mount(), 16, kFileSize);
  run.advance_clock(10s);
  const uint64_t repeated_size =
      get_counter("client.abandoned_write_bytes") - start_size;
  fmt::print("repeated_size={} transferred_size={}\n", repeated_size,
             run.get_transferred_size());
  EXPECT_LT(repeated_size, run.get_transferred_size() / 100);
  EXPECT_EQ(run.get_statistics().first_error, "");
}

using DiskOverloadTest = OverloadTest;

// A disk call of 1 MiB takes 5 s, which looks like a stall.
constexpr uint64_t kSlowDiskRate = 200 * kKiB;
constexpr uint64_t kStalledDiskRate = 1;

TEST_P(DiskOverloadTest, EvenlySlowServersFailNoClose) {
  start_cluster(16, kSlowDiskRate);
  const uint64_t start_size = get_counter("client.abandoned_write_bytes");
  for (int index = 0; index < 2; ++index)
    run_->start_writers(run_->add_mount(), 4, 16 * kMiB);
  measure_goodput(30s, /*should_stop=*/true);
  EXPECT_LT(get_counter("client.abandoned_write_bytes") - start_size,
            run_->get_transferred_size() / 4);
}

TEST_P(DiskOverloadTest, WritesLeaveStalledServerOfSlowArray) {
  start_cluster(4, kSlowDiskRate);
  run_->start_writers(run_->add_mount(), 4, 2 * kMiB);
  run_->advance_clock(30s);
  limit_server(0, kStalledDiskRate);
  measure_goodput(30s, /*should_stop=*/true);
}

TEST(StalledArrayTest, CloseFailsAfterOperationTimeout) {
  OverloadRun run(/*server_count=*/4, /*luns_per_server=*/1,
                  /*direct_io=*/true);
  OverloadRun::Mount& mount = run.add_mount();
  for (uint64_t index = 0; index < 4; ++index)
    run.limit_disk(index, kStalledDiskRate);
  run.start_writers(mount, 4, 4 * kMiB);
  const Duration timeout =
      run.get_cluster().get_config().timers.operation_timeout;
  run.advance_clock(timeout - 1s);
  EXPECT_EQ(run.get_statistics().first_error, "");
  run.advance_clock(3s);
  EXPECT_EQ(run.get_statistics().first_error, "operation_timeout has passed");
}

TEST_P(DiskOverloadTest, PlaybackWithPriorityDropsNoFrame) {
  // The frames take 72% of the bandwidth. A mount caches none before its third
  // read.
  start_cluster(1, 10 * kServerRate, /*frame_count=*/64);
  OverloadRun::Mount& player = run_->add_mount(/*has_priority=*/true);
  run_->advance_clock(4s);
  for (int index = 0; index < 4; ++index) {
    OverloadRun::Mount& mount = run_->add_mount();
    run_->start_writers(mount, 8, kFileSize);
    run_->start_streaming_readers(mount, 4);
  }
  run_->advance_clock(2s);
  run_->start_player(player);
  run_->advance_clock(4s);
  EXPECT_GE(run_->get_statistics().frame_count, 90);
  EXPECT_EQ(run_->get_statistics().dropped_frame_count, 0);
}

std::string get_bottleneck_name(
    const testing::TestParamInfo<Bottleneck>& parameter) {
  constexpr std::array kNames = {"DirectDisk", "BufferedDisk", "Link"};
  return kNames.at(parameter.index);
}

INSTANTIATE_TEST_SUITE_P(Bottlenecks, OverloadTest,
                         testing::Values(Bottleneck::kDirectDisk,
                                         Bottleneck::kBufferedDisk,
                                         Bottleneck::kLink),
                         get_bottleneck_name);

INSTANTIATE_TEST_SUITE_P(Bottlenecks, DiskOverloadTest,
                         testing::Values(Bottleneck::kDirectDisk,
                                         Bottleneck::kBufferedDisk),
                         get_bottleneck_name);

// Each mount renders too rarely to have learned of the fault before its frame.
TEST(SlowServerLinkTest, FramesTakeAtMostThreeSeconds) {
  constexpr uint64_t kLinkRate = 60 * kMiB;
  // A frame reads about 6 MiB, so this is 70% of what the four links carry.
  constexpr int kFramesPerSecond = 28;
  OverloadRun run(/*server_count=*/4, /*luns_per_server=*/3,
                  /*direct_io=*/true, FenceMethod::kScsi);
  // After its first file, a mount alternates between two servers.
  for (int index = 1; index < 40; ++index)
    run.create_file(kBlockSize, run.add_mount());
  for (int index = 0; index < 4; ++index)
    run.limit_link(fmt::format("block{}", index), kLinkRate);
  run.create_frames(/*frame_count=*/80, /*frame_size=*/2 * kMiB);
  run.start_renders(Duration(1s) / kFramesPerSecond);
  run.advance_clock(4s);
  const OverloadRun::Statistics& statistics = run.get_statistics();
  run.limit_link("block0", kLinkRate / 10);
  run.advance_clock(5s);
  const uint64_t start_count = statistics.rendered_frame_count;
  run.advance_clock(4s);
  const uint64_t frame_count = statistics.rendered_frame_count - start_count;
  run.stop_load();
  fmt::print("frame_count={} max_render_duration={} ms\n", frame_count,
             statistics.max_render_duration / 1ms);
  EXPECT_EQ(statistics.first_error, "");
  EXPECT_GT(frame_count, 0.9 * 4 * kFramesPerSecond);
  EXPECT_LE(statistics.max_render_duration / 1ms, 3000);
}

using PathFaultTest = testing::TestWithParam<PathFault>;

TEST_P(PathFaultTest, FramesOf120MountsTakeAtMostThreeSeconds) {
  OverloadRun run(/*server_count=*/4, /*luns_per_server=*/3,
                  /*direct_io=*/true, FenceMethod::kScsi);
  std::vector<std::string> mount_names = {"mount0"};
  while (mount_names.size() < 120) {
    OverloadRun::Mount& mount = run.add_mount();
    run.create_file(kBlockSize, mount);
    mount_names.push_back(mount.process.get_machine_name());
  }
  run.create_frames(/*frame_count=*/120, /*frame_size=*/512 * kKiB);
  run.start_renders(/*interval=*/20ms);
  run.advance_clock(3s);
  const auto end_fault = start_path_fault(run.get_cluster().get_simulation(),
                                          GetParam(), "block0", mount_names);
  run.advance_clock(6s);
  end_fault();
  run.advance_clock(3s);
  run.stop_load();
  const OverloadRun::Statistics& statistics = run.get_statistics();
  fmt::print("max_render_duration={} ms\n",
             statistics.max_render_duration / 1ms);
  EXPECT_EQ(statistics.first_error, "");
  EXPECT_LE(statistics.max_render_duration / 1ms, 3000);
}

INSTANTIATE_TEST_SUITE_P(Faults, PathFaultTest, testing::ValuesIn(kPathFaults));

TEST(SlowMountLinkTest, TransfersKeepGoodput) {
  constexpr uint64_t kLinkRate = 2 * kMiB;
  OverloadRun run(/*server_count=*/4, /*luns_per_server=*/1,
                  /*direct_io=*/true);
  OverloadRun::Mount& writer = run.add_mount();
  OverloadRun::Mount& reader = run.add_mount();
  run.limit_link(writer.process.get_machine_name(), kLinkRate);
  run.limit_link(reader.process.get_machine_name(), kLinkRate / 4);
  run.start_writers(writer, 24, kFileSize);
  run.start_streaming_readers(reader, 16);
  const Duration start_time = run.get_cluster().get_simulation().get_time();
  run.advance_clock(60s);
  run.stop_load();
  const auto seconds =
      (run.get_cluster().get_simulation().get_time() - start_time) / 1s;
  EXPECT_EQ(run.get_statistics().first_error, "");
  EXPECT_GT(writer.written_size / seconds, 0.9 * kLinkRate);
  EXPECT_GT(reader.read_size / 60, 0.9 * kLinkRate / 4);
}

TEST(SlowMountLinkTest, StripesAreLimitedOnlyWhileShortReadsAreDelayed) {
  constexpr uint64_t kLinkRate = 50 * kMiB;
  OverloadRun run(/*server_count=*/16, /*luns_per_server=*/1,
                  /*direct_io=*/true);
  OverloadRun::Mount& mount = run.add_mount();
  run.limit_link(mount.process.get_machine_name(), kLinkRate);
  const uint64_t initial_count = get_counter("client.link_queue_full");
  run.create_file(32 * kMiB, mount);
  EXPECT_EQ(get_counter("client.link_queue_full"), initial_count);

  run.start_short_reader(mount);
  run.advance_clock(500ms);
  run.start_writers(mount, 4, 2 * kFileSize);
  const Duration start_time = run.get_cluster().get_simulation().get_time();
  run.advance_clock(4s);
  run.stop_load();
  const Duration duration =
      run.get_cluster().get_simulation().get_time() - start_time;
  EXPECT_EQ(run.get_statistics().first_error, "");
  EXPECT_GT(get_counter("client.link_queue_full"), initial_count);
  EXPECT_GT(mount.written_size * 1000 / (duration / 1ms), 0.9 * kLinkRate);
}

}  // namespace
}  // namespace arenafs
