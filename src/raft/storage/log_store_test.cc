#include "raft/storage/log_store.h"

#include <gmock/gmock.h>

#include <cstring>

#include "base/checksum.h"
#include "raft/storage/record.h"
#include "simulation/simulation.h"

namespace arenafs::raft {
namespace {

using testing::ElementsAre;

constexpr const char* kFirstSegment = "/raft/log-000000000001";

class LogStoreTest : public testing::Test {
 protected:
  LogStoreTest() { open_store(); }

  void start_process() {
    process_ = &simulation_.start_process("meta");
    auto& directory =
        process_->create_object<Directory>(process_->get_storage(), options_);
    run_task(directory.lock_directory()).get_value();
    store_ = &process_->create_object<LogStore>(directory, 4 * kBlockSize);
  }
  void restart_machine() {
    simulation_.lose_power("meta");
    start_process();
  }
  Result<StoredState> try_open_store(LogPosition snapshot_position = {}) {
    restart_machine();
    ASSIGN_OR_RETURN(StoredState state, run_task(store_->open_log(*process_)));
    store_->continue_snapshot(snapshot_position, state);
    return state;
  }
  StoredState open_store(LogPosition snapshot_position = {}) {
    return try_open_store(snapshot_position).get_value();
  }

  template <typename T>
  T run_task(Task<T> task) {
    return simulation_.run_task(*process_, std::move(task));
  }

  static wire::LogRecord make_record(LogPosition previous, uint64_t term,
                                     const std::vector<std::string>& commands) {
    wire::LogRecord record;
    record.set_term(term);
    encode_position(previous, *record.mutable_batch()->mutable_previous());
    for (const std::string& command : commands) {
      wire::Entry& entry = *record.mutable_batch()->add_entries();
      entry.set_term(term);
      entry.set_command(command);
    }
    return record;
  }
  void append_commands(LogPosition previous, uint64_t term,
                       const std::vector<std::string>& commands) {
    const wire::LogRecord record = make_record(previous, term, commands);
    run_task(store_->append_record(record)).get_value();
  }
  // Each record holds one entry of term 1 in one block, four to a segment.
  void append_records(uint64_t record_count) {
    for (uint64_t index = 0; index < record_count; ++index) {
      append_commands({std::min<uint64_t>(index, 1), index}, 1,
                      {std::string(900, 'x')});
    }
  }
  std::vector<std::string> read_commands(uint64_t previous_index,
                                         uint64_t last_index) {
    std::vector<std::string> commands;
    while (previous_index + commands.size() < last_index) {
      wire::EntryBatch batch;
      batch.mutable_previous()->set_index(previous_index + commands.size());
      run_task(store_->read_entries(last_index, batch)).get_value();
      for (const wire::Entry& entry : batch.entries()) {
        commands.push_back(entry.command());
      }
    }
    return commands;
  }
  void overwrite_segment(uint64_t offset, Buffer bytes) {
    SimulatedFile& file = *disk_.find_file(kFirstSegment);
    file.write(offset, std::move(bytes));
    file.sync(file.get_change_count());
  }
  void write_record_of_version(uint8_t version, uint64_t offset,
                               const wire::LogRecord& record) {
    const Buffer bytes = encode_record(record, /*salt=*/0);
    bytes.get_span()[kRecordVersionOffset] = std::byte{version};
    const uint64_t checksum = compute_checksum(
        bytes.get_span().subspan(sizeof(checksum)),
        Directory(process_->get_storage(), options_).get_salt(1, offset));
    std::memcpy(bytes.data(), &checksum, sizeof(checksum));
    overwrite_segment(offset, bytes);
  }

  ReplicaOptions options_{.volume_id = "volume", .directory = "/raft"};
  Simulation simulation_;
  SimulatedDisk& disk_ = simulation_.get_disk("meta");
  SimulatedProcess* process_ = nullptr;
  LogStore* store_ = nullptr;
};

TEST_F(LogStoreTest, SpareSegmentBecomesTheNextSegment) {
  append_records(1);
  EXPECT_FALSE(run_task(store_->extend_spare_segment()));
  for (uint64_t index = 1; index < 4; ++index)
    append_commands({1, index}, 1, {"a"});
  EXPECT_TRUE(run_task(store_->extend_spare_segment()));
  EXPECT_FALSE(run_task(store_->extend_spare_segment()));
  ASSERT_NE(disk_.find_file("/raft/spare"), nullptr);

  append_commands({1, 4}, 1, {"b"});
  EXPECT_EQ(disk_.find_file("/raft/spare"), nullptr);
  EXPECT_THAT(store_->list_segments(), ElementsAre(1, 2));
  EXPECT_FALSE(open_store().is_incomplete);
  EXPECT_THAT(read_commands(3, 5), ElementsAre("a", "b"));
}

TEST_F(LogStoreTest, SpareSegmentOfAnEarlierProcessIsNotTrusted) {
  append_records(4);
  EXPECT_TRUE(run_task(store_->extend_spare_segment()));
  SimulatedFile& spare = *disk_.find_file("/raft/spare");
  spare.write(kBlockSize, Buffer::copy_from(to_bytes(std::string(4096, 'x'))));
  spare.sync(spare.get_change_count());

  open_store();
  EXPECT_TRUE(run_task(store_->extend_spare_segment()));
  append_commands({1, 4}, 1, {"a"});
  EXPECT_FALSE(open_store().is_incomplete);
  EXPECT_THAT(read_commands(4, 5), ElementsAre("a"));
}

TEST_F(LogStoreTest, LaterRecordSupersedesEntries) {
  append_commands({}, 1, {"a", "b", "c"});
  append_commands({1, 3}, 1, {"d"});
  append_commands({1, 1}, 2, {"e"});
  append_commands({2, 2}, 7, {});
  EXPECT_THAT(read_commands(0, 2), ElementsAre("a", "e"));

  const StoredState state = open_store();
  EXPECT_FALSE(state.is_incomplete);
  EXPECT_EQ(state.term, 7);
  EXPECT_EQ(state.terms.get_last(), (LogPosition{2, 2}));
  EXPECT_THAT(read_commands(0, 2), ElementsAre("a", "e"));
  EXPECT_THAT(read_commands(1, 2), ElementsAre("e"));
}

TEST_F(LogStoreTest, RecordWhoseIndexesOverflowIsCorruption) {
  append_commands({}, 1, {"a"});
  append_commands({1, UINT64_MAX}, 1, {"b", "c"});
  const StoredState state = open_store();
  EXPECT_TRUE(state.is_incomplete);
  EXPECT_EQ(state.terms.get_last(), (LogPosition{1, 1}));
}

TEST_F(LogStoreTest, PowerLossDuringAppendIsNeverCorruption) {
  append_records(1);
  LogPosition last{1, 1};
  int torn_count = 0;
  for (int count = 0; count < 500; ++count) {
    const wire::LogRecord record = make_record(last, 1, {std::string(3000, 1)});
    const auto result =
        simulation_.start_task(*process_, store_->append_record(record));
    simulation_.advance_clock(simulation_.get_random().get_between(0s, 1ms));
    const StoredState state = open_store();
    ASSERT_FALSE(state.is_incomplete);
    ASSERT_GE(state.terms.get_last().index, last.index + result->has_value());
    torn_count += state.terms.get_last() == last;
    last = state.terms.get_last();
  }
  EXPECT_GT(torn_count, 0);
  EXPECT_EQ(read_commands(0, last.index).size(), last.index);
}

// A torn write can destroy all of a physical sector, and a synchronous write
// that extends a file can be lost.
TEST_F(LogStoreTest, WritesAvoidAcknowledgedSectorsAndExtendNoFile) {
  append_records(1);
  uint64_t acknowledged_size = kBlockSize;
  disk_.get_observer().on_write = [&](const std::string& path, uint64_t offset,
                                      auto...) {
    EXPECT_GE(offset, acknowledged_size);
    EXPECT_EQ(disk_.find_file(path)->get_size(), 4 * kBlockSize);
  };
  for (uint64_t index = 1; index < 4; ++index) {
    if (index == 3) open_store();
    append_commands({1, index}, 1, {"acknowledged"});
    acknowledged_size += kBlockSize;
  }
  disk_.get_observer().on_write = nullptr;
}

TEST_F(LogStoreTest, RecordWhoseSyncFailedIsNotReplayed) {
  append_records(1);
  disk_.get_options().sync_error_probability = 1;
  const wire::LogRecord record = make_record({1, 1}, 1, {"volatile"});
  ASSERT_TRUE(run_task(store_->append_record(record)).has_error());
  disk_.get_options().sync_error_probability = 0;
  process_->crash();
  start_process();
  const LogPosition replayed_position =
      run_task(store_->open_log(*process_)).get_value().terms.get_last();
  EXPECT_EQ(open_store().terms.get_last(), replayed_position);
}

TEST_F(LogStoreTest, SegmentOfVersion1IsReadAndNeverWritten) {
  append_records(1);
  overwrite_segment(0, Buffer::allocate_zeroed(kBlockSize));
  for (uint64_t index = 0; index < 3; ++index) {
    write_record_of_version(
        1, index * 512,
        make_record({std::min<uint64_t>(index, 1), index}, 1, {"old"}));
  }
  disk_.get_observer().on_write = [](const std::string& path, auto...) {
    EXPECT_NE(path, kFirstSegment);
  };
  EXPECT_EQ(open_store().terms.get_last(), (LogPosition{1, 3}));
  append_commands({1, 3}, 1, {"new"});
  EXPECT_FALSE(open_store().is_incomplete);
  EXPECT_THAT(read_commands(0, 4), ElementsAre("old", "old", "old", "new"));

  disk_.find_file(kFirstSegment)->flip_bit(2 * 512);
  EXPECT_TRUE(open_store().is_incomplete);
  append_commands({1, 2}, 2, {"repaired"});
  EXPECT_FALSE(open_store().is_incomplete);
  EXPECT_THAT(read_commands(0, 3), ElementsAre("old", "old", "repaired"));
}

TEST_F(LogStoreTest, FlippedBitInAnyRecordIsCorruption) {
  append_records(3);
  const SimulatedDisk::Image image = disk_.copy_image();
  for (uint64_t record_index = 0; record_index < 3; ++record_index) {
    // The checksum, the version and the payload.
    for (const uint64_t offset : {0, 12, 15, 100, 800}) {
      simulation_.lose_power("meta");
      disk_.restore_image(image);
      disk_.find_file(kFirstSegment)
          ->flip_bit(record_index * kBlockSize + offset);
      const StoredState state = open_store();
      EXPECT_TRUE(state.is_incomplete) << record_index << " " << offset;
      EXPECT_EQ(state.terms.get_last().index, record_index);
    }
  }
}

TEST_F(LogStoreTest, ZeroedSectorBeforeIntactRecordIsCorruption) {
  append_records(3);
  overwrite_segment(kBlockSize, Buffer::allocate_zeroed(512));
  EXPECT_TRUE(open_store().is_incomplete);
}

TEST_F(LogStoreTest, DamageIsKeptUntilTheFirstAppend) {
  append_records(10);
  disk_.find_file(kFirstSegment)->flip_bit(kBlockSize + 100);
  const std::vector<std::string> paths = disk_.get_file_paths();
  EXPECT_TRUE(open_store().is_incomplete);
  EXPECT_TRUE(open_store().is_incomplete);
  EXPECT_EQ(disk_.get_file_paths(), paths);

  append_commands({1, 1}, 2, {"repaired"});
  const StoredState state = open_store();
  EXPECT_FALSE(state.is_incomplete);
  EXPECT_EQ(state.terms.get_last(), (LogPosition{2, 2}));
}

TEST_F(LogStoreTest, CompactedLogNeedsItsSnapshot) {
  append_records(10);
  run_task(store_->compact_through(6)).get_value();
  EXPECT_EQ(disk_.find_file(kFirstSegment), nullptr);
  wire::EntryBatch batch;
  EXPECT_TRUE(
      run_task(store_->read_entries(1, batch)).has_error(ErrorCode::kNotFound));

  const StoredState state = open_store({1, 6});
  EXPECT_FALSE(state.is_incomplete);
  EXPECT_EQ(state.terms.get_base().index, 4);
  EXPECT_EQ(read_commands(4, 10).size(), 6);
  EXPECT_TRUE(open_store().is_incomplete);
}

TEST_F(LogStoreTest, SnapshotReplacesConflictingLog) {
  append_records(10);
  EXPECT_EQ(open_store({2, 5}).terms.get_last(), (LogPosition{2, 5}));
  append_commands({2, 5}, 2, {"a"});
  const StoredState state = open_store({2, 5});
  EXPECT_FALSE(state.is_incomplete);
  EXPECT_EQ(state.terms.get_last(), (LogPosition{2, 6}));
  EXPECT_THAT(read_commands(5, 6), ElementsAre("a"));
}

TEST_F(LogStoreTest, RecordsOfAnotherVolumeAreNotRead) {
  append_records(1);
  options_.volume_id = "other";
  const StoredState state = open_store();
  EXPECT_TRUE(state.is_incomplete);
  EXPECT_EQ(state.terms.get_last().index, 0);
}

TEST_F(LogStoreTest, UnknownFormatVersionIsRefused) {
  append_records(1);
  write_record_of_version(3, 0, {});
  EXPECT_TRUE(try_open_store().has_error(ErrorCode::kNotSupported));
}

}  // namespace
}  // namespace arenafs::raft
