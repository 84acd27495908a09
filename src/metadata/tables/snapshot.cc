#include "metadata/tables/snapshot.h"

#include <functional>
#include <limits>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "base/units.h"
#include "metadata/directory_depth.h"
#include "metadata/state.h"
#include "metadata/tables/row_codec.h"

namespace arenafs::metadata {
namespace {

constexpr uint32_t kSnapshotVersion = 11;
constexpr uint32_t kMinSnapshotVersion = 3;
// Earlier versions have only these first tables of for_each_table().
constexpr size_t kVersion4TableCount = 24;
constexpr size_t kVersion6TableCount = 26;
constexpr size_t kVersion7TableCount = 38;
constexpr size_t kVersion8TableCount = 39;
constexpr size_t kVersion9TableCount = 40;
// A chunk ends with the row that reaches this size. The digest depends on it.
constexpr size_t kChunkSize = 512 * kKiB;

// Encodes the next chunk of one table. Returns true if it was the last.
using TableReader = std::function<bool(RowEncoder&)>;
// Adds a decoded chunk to the state. Returns false if it is out of order.
using RowInstaller = std::function<bool()>;
// Decodes one chunk of one table. Returns null if it is malformed.
using TableLoader = std::function<RowInstaller(RowDecoder&)>;

template <typename Key, typename Row>
TableReader make_table_reader(const Table<Key, Row>& table) {
  const auto cursor = std::make_shared<typename Table<Key, Row>::Cursor>(table);
  return [cursor](RowEncoder& encoder) {
    return cursor->visit_rows([&](const Key& key, const Row& row) {
      encoder.encode_value(key);
      encoder.encode_value(row);
      return encoder.get_size() < kChunkSize;
    });
  };
}

template <typename Key, typename Row>
bool install_pages(State& state, Table<Key, Row>& table,
                   typename PagedMap<Key, Row>::PageList& pages) {
  const auto first = table.append_pages(pages);
  if (!first) return false;
  for (auto row = *first; row != table.get_rows().end(); ++row) {
    index_row(state, state.indexes, row->first, row->second);
  }
  return true;
}

template <typename Key, typename Row>
TableLoader make_table_loader(State& state, Table<Key, Row>& table) {
  return [&state, &table](RowDecoder& decoder) -> RowInstaller {
    bool is_well_formed = true;
    const auto decode_row = [&]() -> std::optional<std::pair<Key, Row>> {
      if (decoder.is_finished()) return std::nullopt;
      std::pair<Key, Row> element;
      is_well_formed = decoder.decode_value(element.first) &&
                       decoder.decode_value(element.second);
      if (!is_well_formed) return std::nullopt;
      return element;
    };
    const auto pages = std::make_shared<typename PagedMap<Key, Row>::PageList>(
        table.make_page_list());
    if (!pages->fill_pages(decode_row) || !is_well_formed) return nullptr;
    return
        [&state, &table, pages] { return install_pages(state, table, *pages); };
  };
}

RowInstaller decode_globals(State* state, RowDecoder& decoder) {
  Globals globals;
  if (!decoder.decode_value(globals) ||
      (!globals.name_hash_key.empty() &&
       globals.name_hash_key.size() != kEntropySize)) {
    return nullptr;
  }
  return [state, globals] {
    state->globals = globals;
    return true;
  };
}

SnapshotLoader::ChunkInstaller make_failing_installer(Error error) {
  return [error = std::move(error)] { return error; };
}

}  // namespace

struct SnapshotReader::Progress {
  // Declared first, so that it outlives the cursors.
  std::shared_ptr<const State> state;
  std::vector<TableReader> readers;
  uint32_t table_index = 0;
  uint64_t checksum = 0;
  // Reused, so that its lists keep their capacity.
  proto::StateChunk chunk;
};

SnapshotReader::SnapshotReader(const StateMachine& state_machine)
    : progress_(std::make_unique<Progress>()) {
  progress_->state = state_machine.get_state();
  std::vector<TableReader>& readers = progress_->readers;
  for_each_table(*progress_->state, [&](const auto& table) {
    readers.push_back(make_table_reader(table));
  });
  readers.emplace_back(
      [globals = progress_->state->globals](RowEncoder& encoder) {
        encoder.encode_value(globals);
        return true;
      });
  // The last chunk carries only the checksum of the others.
  readers.emplace_back([](RowEncoder&) { return true; });
}

SnapshotReader::~SnapshotReader() = default;

std::optional<std::string> SnapshotReader::read_chunk() {
  if (!copy_rows()) return std::nullopt;
  return encode_rows();
}

bool SnapshotReader::copy_rows() {
  Progress& progress = *progress_;
  if (progress.table_index == progress.readers.size()) return false;
  proto::StateChunk& chunk = progress.chunk;
  chunk.Clear();
  chunk.set_version(kSnapshotVersion);
  chunk.set_prefix_checksum(progress.checksum);
  chunk.set_table_index(progress.table_index);
  RowEncoder encoder(chunk);
  if (progress.readers[progress.table_index](encoder)) ++progress.table_index;
  return true;
}

std::string SnapshotReader::encode_rows() {
  Progress& progress = *progress_;
  std::string serialized = progress.chunk.SerializeAsString();
  progress.checksum = compute_checksum(to_bytes(serialized), progress.checksum);
  return serialized;
}

uint64_t SnapshotReader::get_digest() const { return progress_->checksum; }

struct SnapshotLoader::Progress {
  std::shared_ptr<State> state = std::make_shared<State>();
  std::vector<TableLoader> loaders;
  // The number of tables of which a chunk has been added.
  size_t table_count = 0;
  uint32_t version = 0;
  uint64_t checksum = 0;
};

SnapshotLoader::SnapshotLoader() : progress_(std::make_unique<Progress>()) {
  State& state = *progress_->state;
  std::vector<TableLoader>& loaders = progress_->loaders;
  for_each_table(state, [&](auto& table) {
    loaders.push_back(make_table_loader(state, table));
  });
  loaders.emplace_back(std::bind_front(decode_globals, &state));
  loaders.emplace_back([](RowDecoder&) { return [] { return true; }; });
}

SnapshotLoader::~SnapshotLoader() = default;

SnapshotLoader::ChunkInstaller SnapshotLoader::decode_chunk(
    std::string_view chunk) {
  Progress& progress = *progress_;
  proto::StateChunk parsed;
  if (chunk.size() > std::numeric_limits<int>::max() ||
      !parsed.ParseFromArray(chunk.data(), static_cast<int>(chunk.size())) ||
      // No release wrote this version, so the chunk is damaged.
      parsed.version() == 0) {
    return make_failing_installer(make_error(
        ErrorCode::kChecksumMismatch,
        "snapshot chunk of length={} cannot be parsed", chunk.size()));
  }
  if (parsed.version() < kMinSnapshotVersion ||
      parsed.version() > kSnapshotVersion) {
    return make_failing_installer(make_error(
        ErrorCode::kNotSupported, "snapshot has version={}, expected {} to {}",
        parsed.version(), kMinSnapshotVersion, kSnapshotVersion));
  }
  // The globals and the checksum follow the tables.
  const size_t current_table_count = progress.loaders.size() - 2;
  size_t stored_table_count = current_table_count;
  if (parsed.version() < 10) stored_table_count = kVersion9TableCount;
  if (parsed.version() < 9) stored_table_count = kVersion8TableCount;
  if (parsed.version() < 8) stored_table_count = kVersion7TableCount;
  if (parsed.version() < 7) stored_table_count = kVersion6TableCount;
  if (parsed.version() < 5) stored_table_count = kVersion4TableCount;
  const size_t skipped_count = parsed.table_index() >= stored_table_count
                                   ? current_table_count - stored_table_count
                                   : 0;
  const size_t table_index = parsed.table_index() + skipped_count;
  RowDecoder decoder(parsed);
  RowInstaller install_rows;
  if (table_index < progress.loaders.size()) {
    install_rows = progress.loaders[table_index](decoder);
  }
  if (!decoder.is_finished()) install_rows = nullptr;
  const uint64_t prefix_checksum = parsed.prefix_checksum();
  const uint64_t checksum = compute_checksum(to_bytes(chunk), prefix_checksum);
  const uint32_t version = parsed.version();
  return [=, &progress]() -> Result<void> {
    if (progress.table_count == 0) progress.version = version;
    const bool is_expected_table =
        table_index == progress.table_count ||
        table_index + 1 == progress.table_count ||
        (table_index - skipped_count == progress.table_count &&
         progress.table_count == stored_table_count);
    if (prefix_checksum != progress.checksum || !is_expected_table ||
        version != progress.version || !install_rows || !install_rows()) {
      return make_error(ErrorCode::kChecksumMismatch,
                        "snapshot is damaged at or before a chunk of "
                        "table_index={}",
                        table_index);
    }
    progress.table_count = table_index + 1;
    progress.checksum = checksum;
    return {};
  };
}

Result<StateMachine> SnapshotLoader::finish_loading() {
  Progress& progress = *progress_;
  if (progress.table_count != progress.loaders.size()) {
    return make_error(ErrorCode::kChecksumMismatch,
                      "snapshot ends after {} of {} tables",
                      progress.table_count, progress.loaders.size());
  }
  // Every lookup of an address divides by the arena size.
  for (const auto& [lun_id, lun] : progress.state->luns.get_rows()) {
    if (lun.arena_size == 0) {
      return make_error(ErrorCode::kChecksumMismatch,
                        "snapshot has arena_size=0 for lun_id={}", lun_id);
    }
  }
  index_heights(*progress.state, progress.state->indexes);
  return StateMachine(std::move(progress.state));
}

uint64_t compute_digest(const StateMachine& state_machine) {
  SnapshotReader reader(state_machine);
  while (reader.read_chunk()) {
  }
  return reader.get_digest();
}

}  // namespace arenafs::metadata
