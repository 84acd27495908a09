#include <list>
#include <random>

#include "metadata/storage.pb.h"
#include "metadata/tests/fixture.h"

namespace arenafs::metadata {
namespace {

using enum ErrorCode;
using SnapshotTest = StateTest;

TEST(TableTest, EachCursorSeesTheRowsAtItsConstruction) {
  using IntegerTable = Table<int, int>;
  struct Scan {
    std::unique_ptr<IntegerTable::Cursor> cursor;
    std::vector<std::pair<int, int>> expected_rows;
    std::vector<std::pair<int, int>> actual_rows;
  };
  std::mt19937 random;
  IntegerTable table;
  std::list<Scan> scans;
  int finished_count = 0;
  for (int step = 0; step < 100'000; ++step) {
    const int key = static_cast<int>(random() % 64);
    switch (random() % 8) {
      case 0:
        table.erase_row(key);
        break;
      case 1:
        table.erase_range(key, key + 2);
        break;
      case 2:
        table.append_row(key, step);
        break;
      case 3:
        if (table.find_row(key) != nullptr) table.edit_row(key) = step;
        break;
      default:
        table.put_row(key, step);
    }
    if (scans.size() < 3 && random() % 8 == 0) {
      scans.push_back({std::make_unique<IntegerTable::Cursor>(table),
                       {table.get_rows().begin(), table.get_rows().end()}});
    }
    finished_count += scans.remove_if([&](Scan& scan) {
      const bool is_finished =
          scan.cursor->visit_rows([&](int row_key, int row) {
            scan.actual_rows.emplace_back(row_key, row);
            return random() % 2 == 0;
          });
      EXPECT_TRUE(!is_finished || scan.actual_rows == scan.expected_rows);
      return is_finished;
    });
  }
  EXPECT_GT(finished_count, 1000);
}

TEST(TableTest, CursorKeepsNoKeyOfAShortLivedRow) {
  Table<int, int> table;
  table.put_row(1000, 0);
  Table<int, int>::Cursor cursor(table);
  for (int key = 0; key < 1000; ++key) {
    table.put_row(key, 0);
    table.erase_row(key);
  }
  EXPECT_EQ(cursor.get_saved_key_count(), 0);
  EXPECT_TRUE(cursor.visit_rows([](int key, int) { return key == 1000; }));
}

TEST_F(SnapshotTest, ZeroArenaSizeIsRefused) {
  get_state().luns.edit_row(LunId{0}).arena_size = 0;
  SnapshotReader reader(machine);
  EXPECT_EQ(get_code(load_chunks(read_chunks(reader))), kChecksumMismatch);
  get_state().luns.edit_row(LunId{0}).arena_size = kArenaSize;
}

TEST_F(SnapshotTest, LargeTableIsSplitIntoBoundedChunksDuringChanges) {
  constexpr int kFileCount = 20'000;
  for (int index = 0; index < kFileCount; ++index) {
    create_inode(kRoot, fmt::format("{:0100}", index));
  }
  const uint64_t expected_digest = compute_digest(machine);
  SnapshotReader reader(machine);
  std::vector<std::string> chunks;
  int next_index = 0;
  while (auto chunk = reader.read_chunk()) {
    EXPECT_LT(chunk->size(), kMiB);
    chunks.push_back(std::move(*chunk));
    for (int count = 0; count < 200; ++count, ++next_index) {
      ASSERT_EQ(rename_entry(
                    kRoot, fmt::format("{:0100}", kFileCount - 1 - next_index),
                    kRoot, std::to_string(next_index)),
                kSuccess);
    }
  }
  EXPECT_EQ(reader.get_digest(), expected_digest);
  EXPECT_NE(compute_digest(machine), expected_digest);
  machine = load_chunks(chunks).get_value();
  EXPECT_EQ(compute_digest(machine), expected_digest);
}

TEST_F(SnapshotTest, ReaderOutlivesItsStateMachine) {
  const uint64_t file = create_inode(kRoot, "f");
  SnapshotReader reader(machine);
  machine = StateMachine();
  machine = load_chunks(read_chunks(reader)).get_value();
  EXPECT_EQ(look_up_name(kRoot, "f"), file);
}

TEST_F(SnapshotTest, UninitializedStateIsRestored) {
  SnapshotReader reader{StateMachine()};
  EXPECT_FALSE(load_chunks(read_chunks(reader)).get_value().is_initialized());
}

TEST_F(SnapshotTest, EveryFlippedBitAndMissingOrRepeatedChunkIsDetected) {
  write_extent(create_leased_file("f"), 0, 1, acquire_grant().arena_address());
  SnapshotReader reader(machine);
  const std::vector<std::string> chunks = read_chunks(reader);
  ASSERT_FALSE(load_chunks(chunks).has_error());
  for (size_t index = 0; index < chunks.size(); ++index) {
    std::vector<std::string> damaged = chunks;
    for (size_t bit = 0; bit < chunks[index].size() * 8; ++bit) {
      damaged[index] = chunks[index];
      damaged[index][bit / 8] ^= static_cast<char>(1 << bit % 8);
      EXPECT_TRUE(load_chunks(damaged).has_error()) << index << " " << bit;
    }
    damaged = chunks;
    damaged.insert(damaged.begin() + index, chunks[index]);
    EXPECT_EQ(get_code(load_chunks(damaged)), kChecksumMismatch);
    damaged.erase(damaged.begin() + index, damaged.begin() + index + 2);
    EXPECT_EQ(get_code(load_chunks(damaged)), kChecksumMismatch);
  }
  EXPECT_EQ(
      get_code(load_chunks({parse_message<proto::StateChunk>("version: 1000")
                                .SerializeAsString()})),
      kNotSupported);
}

}  // namespace
}  // namespace arenafs::metadata
