#include "block_server/records/witness_area.h"

#include <deque>

#include "base/counter.h"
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

TEST(WitnessAreaTest, ClaimOrConcurrentRaiseFindsTheOther) {
  TestCluster cluster;
  ASSERT_THAT(cluster.run_format(0), Succeeds());
  Simulation& simulation = cluster.simulation;
  Writer leader(cluster, "leader");
  Writer candidate(cluster, "candidate");
  std::set<std::pair<bool, bool>> outcomes;
  for (uint64_t term = 1; term < 300; ++term) {
    const auto start_call = [&](bool is_claim) {
      Writer& writer = is_claim ? candidate : leader;
      const raft::Watermark value = is_claim
                                        ? raft::Watermark{term + 1}
                                        : raft::Watermark{term, {term, term}};
      return simulation.start_task(
          writer.process,
          writer.area.raise_and_reload(value, {}, is_claim, kNoDeadline));
    };
    const bool is_claim_first = simulation.get_random().get_bool();
    const auto first = start_call(is_claim_first);
    simulation.advance_clock(simulation.get_random().get_between(0s, 2ms));
    const auto second = start_call(!is_claim_first);
    ASSERT_TRUE(simulation.wait_until(
        [&] { return first->has_value() && second->has_value(); }, 1s));
    outcomes.emplace(leader.area.get_watermark().claimed_term > term,
                     candidate.area.get_watermark().position.index == term);
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(std::pair(false, true),
                                             std::pair(true, false),
                                             std::pair(true, true)));
}

TEST(WitnessAreaTest, RaiseReadsAllSlotsOnlyAfterAChangedOrDamagedMarker) {
  TestCluster cluster;
  ASSERT_THAT(cluster.run_format(0), Succeeds());
  Writer writer(cluster, "writer");
  uint64_t index = 0;
  const auto count_reloads = [&] {
    const uint64_t old_count = get_counter("block.witness_slots_reloaded");
    for (int count = 0; count < 3; ++count) {
      cluster.simulation
          .run_task(writer.process,
                    writer.area.raise_and_reload(
                        {1, {1, ++index}}, {}, /*is_claim=*/false, kNoDeadline))
          .get_value();
    }
    return get_counter("block.witness_slots_reloaded") - old_count;
  };
  EXPECT_EQ(count_reloads(), 1);
  cluster.simulation
      .run_task(writer.process, writer.area.raise_and_reload(
                                    {2}, {}, /*is_claim=*/true, kNoDeadline))
      .get_value();
  EXPECT_EQ(count_reloads(), 1);
  cluster.simulation.get_disk("block").find_file("/luns/0")->flip_bit(
      kClaimMarkerOffset + kBlockSize / 2);
  EXPECT_EQ(count_reloads(), 3);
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
