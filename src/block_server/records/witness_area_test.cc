#include "block_server/records/witness_area.h"

#include <deque>

#include "block_server/records/witness_calls.h"

namespace arenafs::block {
namespace {

// One more block server on the first LUN.
struct Writer {
  Writer(TestCluster& cluster, const std::string& name)
      : simulation(cluster.simulation),
        process(simulation.start_process("block")),
        area(process.create_object<WitnessArea>(process,
                                                read_lun_uuid(cluster))) {
    simulation.run_task(process, area.open("/luns/0", name, "block:1"))
        .get_value();
  }

  void start_raise(uint64_t index) {
    process.spawn(area.raise_watermark({1, {1, index}}, {}, kNoDeadline));
  }

  Simulation& simulation;
  SimulatedProcess& process;
  WitnessArea& area;
};

std::set<uint64_t> list_writer_ids(TestCluster& cluster) {
  std::set<uint64_t> writer_ids;
  for (uint64_t offset = 0; offset < kWitnessAreaSize; offset += kBlockSize) {
    proto::WitnessRecord record;
    const std::string block = cluster.read_medium(kWitnessAreaOffset + offset);
    if (!decode_record(to_bytes(block), record).has_error() &&
        record.has_watermark()) {
      writer_ids.insert(record.writer_id());
    }
  }
  return writer_ids;
}

TEST(WitnessAreaTest, ConcurrentServersNeverShareASlot) {
  constexpr size_t kWriterCount = 6;
  for (const uint64_t seed : get_test_seeds(/*default_seed_count=*/30)) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestCluster cluster(seed);
    ASSERT_THAT(cluster.run_format(0), Succeeds());
    std::deque<Writer> writers;
    for (size_t index = 0; index < kWriterCount; ++index) {
      // The checksums of consecutive numbers would select distinct slots.
      writers.emplace_back(
          cluster, std::to_string(cluster.simulation.get_random().get_next()));
    }
    for (Writer& writer : writers) writer.start_raise(1);
    cluster.simulation.advance_clock(1s);
    EXPECT_EQ(list_writer_ids(cluster).size(), kWriterCount);
  }
}

TEST(WitnessAreaTest, LateWriteAndSlotReuseDoNotLowerTheWatermark) {
  TestCluster cluster;
  ASSERT_THAT(cluster.run_format(0), Succeeds());
  Writer late(cluster, "late");
  for (uint64_t index = 100; index < 140; ++index) {
    Writer writer(cluster, std::to_string(index));
    writer.start_raise(index);
    cluster.simulation.advance_clock(100ms);
    late.start_raise(index - 1);
    cluster.simulation.advance_clock(100ms);
    ASSERT_EQ(Writer(cluster, "reader").area.get_watermark().position.index,
              index);
  }
}

}  // namespace
}  // namespace arenafs::block
