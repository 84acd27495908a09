// Runs the row operations of create, commit and lookup on the tables in memory
// or on RocksDB. See journal/state-store.md.
#include <absl/base/internal/endian.h>
#include <fmt/core.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/checkpoint.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <cstring>
#include <map>
#include <numeric>
#include <random>

#include "base/units.h"
#include "metadata/state.h"

namespace arenafs::metadata {
namespace {

constexpr uint64_t kFilesPerDirectory = 1000;
constexpr uint64_t kMemberCount = 120;
constexpr uint32_t kFileSize = 12 * kMiB;
constexpr uint64_t kLookupCount = 500'000;
constexpr uint64_t kWorkingSetSize = 10'000;

template <typename Key, typename Row>
using TablePointer = Table<Key, Row> State::*;

class MemoryStore {
 public:
  template <typename Key, typename Row>
  std::optional<Row> find_row(TablePointer<Key, Row> table, const Key& key) {
    const Row* row = (state_.*table).find_row(key);
    return row == nullptr ? std::nullopt : std::optional(*row);
  }
  template <typename Key, typename Row>
  void put_row(TablePointer<Key, Row> table, const Key& key, const Row& row) {
    (state_.*table).put_row(key, row);
  }
  void finish_command() {}

 private:
  State state_;
};

// One column family per table, without a write-ahead log or compression. Every
// search is a Get, although entries and slices would need the slower Seek.
class RocksStore {
 public:
  explicit RocksStore(const std::string& directory) {
    rocksdb::BlockBasedTableOptions table_options;
    table_options.block_cache = rocksdb::NewLRUCache(2 * kGiB);
    table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
    table_options.data_block_index_type =
        rocksdb::BlockBasedTableOptions::kDataBlockBinaryAndHash;
    rocksdb::Options options;
    options.create_if_missing = true;
    options.error_if_exists = true;
    options.compression = rocksdb::kNoCompression;
    options.memtable_prefix_bloom_size_ratio = 0.05;
    options.memtable_whole_key_filtering = true;
    options.table_factory.reset(NewBlockBasedTableFactory(table_options));
    options.IncreaseParallelism(4);
    check_status(rocksdb::DB::Open(options, directory, &database_));
    for_each_table(layout_, [&](const auto& table) {
      const std::string name = std::to_string(families_.size());
      check_status(
          database_->CreateColumnFamily(options, name, &families_[&table]));
    });
  }
  RocksStore(const RocksStore&) = delete;
  RocksStore& operator=(const RocksStore&) = delete;
  ~RocksStore() {
    for (const auto& [table, family] : families_) delete family;
    delete database_;
  }

  template <typename Key, typename Row>
  std::optional<Row> find_row(TablePointer<Key, Row> table, const Key& key) {
    rocksdb::PinnableSlice value;
    const rocksdb::Status status = database_->Get(
        {}, families_.at(&(layout_.*table)), encode_key(key), &value);
    if (status.IsNotFound()) return std::nullopt;
    check_status(status);
    Row row;
    if constexpr (std::is_same_v<Row, EntryRow>) {
      std::memcpy(&row.inode_id, value.data(), sizeof(InodeId));
      row.name = value.ToStringView().substr(sizeof(InodeId));
    } else {
      std::memcpy(&row, value.data(), sizeof(row));
    }
    return row;
  }

  template <typename Key, typename Row>
  void put_row(TablePointer<Key, Row> table, const Key& key, const Row& row) {
    std::string value;
    if constexpr (std::is_same_v<Row, EntryRow>) {
      value = copy_bytes(row.inode_id) + row.name;
    } else {
      value = copy_bytes(row);
    }
    check_status(
        batch_.Put(families_.at(&(layout_.*table)), encode_key(key), value));
  }

  void finish_command() {
    rocksdb::WriteOptions options;
    options.disableWAL = true;
    check_status(database_->Write(options, &batch_));
    batch_.Clear();
  }

  void create_checkpoint(const std::string& directory) {
    rocksdb::Checkpoint* created = nullptr;
    check_status(rocksdb::Checkpoint::Create(database_, &created));
    const std::unique_ptr<rocksdb::Checkpoint> checkpoint(created);
    check_status(checkpoint->CreateCheckpoint(directory));
  }

 private:
  static void check_status(const rocksdb::Status& status) {
    CHECK(status.ok(), "{}", status.ToString());
  }

  template <typename Value>
  static std::string copy_bytes(const Value& value) {
    return {reinterpret_cast<const char*>(&value), sizeof(value)};
  }

  // The keys consist of 64-bit integers, which sort as big-endian bytes.
  template <typename Key>
  static std::string encode_key(const Key& key) {
    std::string bytes = copy_bytes(key);
    for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t)) {
      absl::big_endian::Store64(&bytes[offset],
                                absl::little_endian::Load64(&bytes[offset]));
    }
    return bytes;
  }

  // Only the addresses of its tables are used.
  State layout_;
  rocksdb::DB* database_ = nullptr;
  std::map<const void*, rocksdb::ColumnFamilyHandle*> families_;
  rocksdb::WriteBatch batch_;
};

template <typename Function>
void measure_calls(std::string_view name, uint64_t call_count,
                   Function function) {
  std::vector<float> durations_us;
  for (uint64_t index = 0; index < call_count; ++index) {
    const auto start = std::chrono::steady_clock::now();
    function(index);
    durations_us.push_back(std::chrono::duration<float, std::micro>(
                               std::chrono::steady_clock::now() - start)
                               .count());
  }
  std::sort(durations_us.begin(), durations_us.end());
  fmt::print("{:<18} mean={:.2f}us p99={:.1f}us max={:.0f}us\n", name,
             std::accumulate(durations_us.begin(), durations_us.end(), 0.0) /
                 static_cast<double>(call_count),
             durations_us[call_count * 99 / 100], durations_us.back());
}

std::string make_file_name(uint64_t index) {
  return fmt::format("shot_0420_beauty.{:07}.exr", index);
}

EntryKey make_entry_key(uint64_t index, const std::string& name) {
  return {InodeId{index - index % kFilesPerDirectory},
          std::hash<std::string>()(name)};
}

// The first inode of each thousand serves as the directory of all of them.
template <typename Store>
void create_and_commit_file(Store& store, uint64_t index) {
  const InodeId inode_id{index};
  const std::string name = make_file_name(index);
  const EntryKey key = make_entry_key(index, name);
  InodeRow parent =
      store.find_row(&State::inodes, key.parent_id).value_or(InodeRow());
  CHECK(!store.find_row(&State::entries, key));
  ++parent.modification_time.nanoseconds;
  store.put_row(&State::inodes, key.parent_id, parent);
  store.put_row(&State::inodes, inode_id, {.link_count = 1});
  store.put_row(&State::entries, key, {.inode_id = inode_id, .name = name});
  store.put_row(&State::links, {inode_id, key}, {});
  store.finish_command();

  InodeRow inode = *store.find_row(&State::inodes, inode_id);
  inode.size = kFileSize;
  const uint64_t address =
      (index % kMemberCount << 48) + index / kMemberCount * kFileSize;
  store.put_row(&State::inodes, inode_id, inode);
  store.put_row(&State::extents, address, {.data_length = kFileSize});
  store.put_row(&State::slices, {inode_id, 0}, {address, 0, kFileSize});
  store.put_row(&State::extent_owners, {address, {inode_id, 0}}, {});
  store.finish_command();
}

template <typename Store>
void look_up_file(Store& store, uint64_t index) {
  const std::string name = make_file_name(index);
  const EntryRow entry =
      *store.find_row(&State::entries, make_entry_key(index, name));
  CHECK(entry.name == name);
  CHECK(store.find_row(&State::inodes, entry.inode_id)->size == kFileSize);
  const SliceRow slice = *store.find_row(&State::slices, {entry.inode_id, 0});
  CHECK(store.find_row(&State::extents, slice.extent_address));
}

template <typename Store>
void run_workload(Store& store, uint64_t file_count) {
  std::mt19937_64 random;
  measure_calls("create and commit", file_count,
                [&](uint64_t index) { create_and_commit_file(store, index); });
  measure_calls("uniform lookup", kLookupCount,
                [&](uint64_t) { look_up_file(store, random() % file_count); });
  measure_calls("skewed lookup", kLookupCount, [&](uint64_t) {
    look_up_file(store, file_count / 2 + random() % kWorkingSetSize);
  });
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  fmt::print("resident={}MiB cpu={}s\n", usage.ru_maxrss / kKiB,
             usage.ru_utime.tv_sec + usage.ru_stime.tv_sec);
}

}  // namespace
}  // namespace arenafs::metadata

int main(int argument_count, char** arguments) {
  using namespace arenafs::metadata;
  CLI::App app("Compares the stores of the applied state.");
  uint64_t file_count = 1'000'000;
  std::string directory;
  app.add_option("--files", file_count, "Number of files")
      ->check(CLI::Range(20'000, 300'000'000));
  app.add_option("--rocksdb", directory, "Uses RocksDB in this new directory");
  CLI11_PARSE(app, argument_count, arguments);
  if (directory.empty()) {
    MemoryStore store;
    run_workload(store, file_count);
    return 0;
  }
  RocksStore store(directory);
  run_workload(store, file_count);
  measure_calls("checkpoint", 1, [&](uint64_t) {
    store.create_checkpoint(directory + "/checkpoint");
  });
}
