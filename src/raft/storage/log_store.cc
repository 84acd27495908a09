#include "raft/storage/log_store.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "raft/storage/record.h"

namespace arenafs::raft {
namespace {

// The unit in which a disk can omit a part of a write. One with larger physical
// sectors can also destroy all of such a sector, so records take kBlockSize.
constexpr uint64_t kSectorSize = 512;
constexpr uint64_t kMaxSegmentSize = kGiB;
constexpr uint64_t kReadSize = kMiB;
// A segment grows by zero-filled steps, so that most syncs change no metadata.
constexpr uint64_t kMinGrowthSize = 16 * kKiB;
constexpr uint64_t kMaxGrowthSize = 4 * kMiB;
// One bad sector fails every read of its folio, which has up to 2 MiB.
constexpr int kMaxUnreadableBlockCount = 512;

std::string get_segment_name(uint64_t number) {
  return fmt::format("{}{:012}", kSegmentPrefix, number);
}

ByteSpan get_suffix(ByteSpan bytes, uint64_t offset) {
  return bytes.subspan(std::min(offset, bytes.size()));
}

bool is_zero_sector(ByteSpan bytes, uint64_t offset) {
  bytes = get_suffix(bytes, offset);
  return std::ranges::all_of(
      bytes.first(std::min(kSectorSize, bytes.size())),
      [](std::byte value) { return value == std::byte{0}; });
}

// A write that was interrupted lacks a whole sector or its last bytes, and no
// record follows it.
bool is_torn_tail(const Directory& directory, uint64_t segment_number,
                  ByteSpan bytes, uint64_t end_offset) {
  const uint64_t size = get_declared_size(get_suffix(bytes, end_offset));
  const uint64_t last_offset =
      end_offset + (size > 0 ? size - 1 : kRecordVersionOffset);
  bool is_partial =
      is_zero_sector(bytes, end_offset) || is_zero_sector(bytes, last_offset);
  wire::LogRecord record;
  for (uint64_t offset = end_offset + kSectorSize; offset < bytes.size();
       offset += kSectorSize) {
    is_partial |= offset < end_offset + size && is_zero_sector(bytes, offset);
    if (get_declared_size(bytes.subspan(offset)) > 0 &&
        !decode_record(bytes.subspan(offset),
                       directory.get_salt(segment_number, offset), record)
             .has_error()) {
      return false;
    }
  }
  return is_partial;
}

// Reads all of `contents`, with zeros in place of a few unreadable blocks.
// Returns the offset of the first of those, or the size of `contents`.
Task<Result<uint64_t>> read_around_errors(File& file, Buffer contents) {
  const Result<void> result = co_await file.read(0, contents.get_span());
  if (!result.has_error()) co_return contents.size();
  uint64_t readable_size = contents.size();
  int error_count = 0;
  for (uint64_t offset = 0; offset < contents.size(); offset += kBlockSize) {
    const auto block = contents.get_span().subspan(
        offset, std::min(kBlockSize, contents.size() - offset));
    const Result<void> block_result = co_await file.read(offset, block);
    if (!block_result.has_error()) continue;
    if (++error_count > kMaxUnreadableBlockCount) co_return result.get_error();
    std::ranges::fill(block, std::byte{0});
    readable_size = std::min(readable_size, offset);
  }
  co_return readable_size;
}

// Returns the size of the valid record at the start of `bytes`, with its
// padding.
uint64_t get_padded_size(ByteSpan bytes) {
  return round_up(get_declared_size(bytes),
                  get_record_version(bytes) == 1 ? kSectorSize : kBlockSize);
}

void replay_record(const wire::LogRecord& record, StoredState& state) {
  state.term = std::max(state.term, record.term());
  const LogPosition previous = decode_position(record.batch().previous());
  if (state.terms.contains(previous)) {
    state.terms.truncate_after(previous.index);
    state.configurations.truncate_after(previous.index);
  } else {
    state.terms = TermMap(previous);
    state.configurations = {};
  }
  for (const wire::Entry& entry : record.batch().entries()) {
    state.terms.append_term(entry.term());
    if (entry.has_configuration()) {
      state.configurations.add_configuration(state.terms.get_last().index,
                                             entry.configuration());
    }
  }
}

}  // namespace

LogStore::LogStore(Directory& directory, uint64_t segment_size)
    : directory_(directory),
      segment_size_(std::min(segment_size, kMaxSegmentSize / 2)) {}

Task<Result<StoredState>> LogStore::open_log(Runtime& runtime) {
  StoredState state;
  CO_ASSIGN_OR_RETURN(const auto names, co_await directory_.list_files());
  for (const std::string& name : names) {
    uint64_t number = 0;
    if (!name.starts_with(kSegmentPrefix) ||
        !absl::SimpleAtoi(name.substr(kSegmentPrefix.size()), &number) ||
        name != get_segment_name(number)) {
      continue;
    }
    next_segment_number_ = number + 1;
    if (state.is_incomplete) {
      discarded_numbers_.push_back(number);
    } else {
      CO_ASSIGN_OR_RETURN(const bool is_intact,
                          co_await replay_segment(runtime, number, state));
      state.is_incomplete = is_tail_corrupt_ = !is_intact;
    }
  }
  // Formatting writes a record, and compaction keeps one.
  state.is_incomplete |= log_offset_ == 0;
  co_return std::move(state);
}

void LogStore::continue_snapshot(LogPosition snapshot_position,
                                 StoredState& state) {
  state.term = std::max(state.term, snapshot_position.term);
  state.snapshot_position = snapshot_position;
  state.configurations.erase_through(snapshot_position.index);
  if (state.terms.get_base().index > snapshot_position.index) {
    COUNT_EVENT("raft.log_gap_found");
    spdlog::warn("{}: the entries from index={} to index={} are missing",
                 directory_.get_path(""), snapshot_position.index + 1,
                 state.terms.get_base().index);
    state.is_incomplete = true;
    discarded_numbers_.insert(discarded_numbers_.begin(),
                              segment_numbers_.begin(), segment_numbers_.end());
    segment_numbers_.clear();
    segment_ends_.clear();
    locations_.clear();
    tail_file_.reset();
  }
  if (!state.terms.contains(snapshot_position)) {
    state.terms = TermMap(snapshot_position);
    state.configurations = {};
  }
}

Result<void> LogStore::replay_records(uint64_t segment_number, ByteSpan bytes,
                                      StoredState& state) {
  end_offset_ = 0;
  wire::LogRecord record;
  while (true) {
    const Result<uint64_t> size =
        decode_record(get_suffix(bytes, end_offset_),
                      directory_.get_salt(segment_number, end_offset_), record);
    if (size.has_error(ErrorCode::kChecksumMismatch)) return {};
    if (size.has_error()) return size.get_error();
    if (!is_well_formed(record.batch(), record.term())) return {};
    replay_record(record, state);
    index_record(record.batch(), bytes.subspan(end_offset_));
  }
}

Task<Result<bool>> LogStore::replay_segment(Runtime& runtime, uint64_t number,
                                            StoredState& state) {
  CO_ASSIGN_OR_RETURN(tail_file_,
                      co_await directory_.open_file(get_segment_name(number)));
  CO_ASSIGN_OR_RETURN(const uint64_t file_size,
                      co_await tail_file_->get_size());
  // The last record can be readable and volatile, after a kill or a failed
  // sync. Writing it again could tear it although it was acknowledged.
  CO_RETURN_IF_ERROR(co_await resize_tail(file_size));
  CO_RETURN_IF_ERROR(co_await tail_file_->drop_cached_pages());
  const Buffer contents = Buffer::allocate(
      round_down(std::min(file_size, kMaxSegmentSize), kSectorSize));
  const ByteSpan bytes = contents.get_span();
  CO_ASSIGN_OR_RETURN(const uint64_t readable_size,
                      co_await read_around_errors(*tail_file_, contents));
  segment_numbers_.push_back(number);
  // The load of the snapshot needs the lock meanwhile.
  Result<void> result;
  const auto replay = [&] { result = replay_records(number, bytes, state); };
  co_await runtime.run_unlocked(bytes.size(), replay);
  if (result.has_error()) co_return result.get_error();
  // Only readable zeros after the last record prove that no other follows.
  if (readable_size < bytes.size() &&
      (readable_size <= end_offset_ || !is_zero_sector(bytes, end_offset_))) {
    co_return make_error(ErrorCode::kIoError, "cannot read {} at offset={}",
                         directory_.get_path(get_segment_name(number)),
                         readable_size);
  }
  if (is_torn_tail(directory_, number, bytes, end_offset_)) co_return true;
  COUNT_EVENT("raft.log_corruption_found");
  spdlog::warn("{}: the record at offset={} is corrupt",
               directory_.get_path(get_segment_name(number)), end_offset_);
  co_return false;
}

void LogStore::index_record(const wire::EntryBatch& batch, ByteSpan record) {
  const uint64_t size = round_up(get_declared_size(record), kSectorSize);
  const uint64_t previous_index = batch.previous().index();
  while (!locations_.empty() &&
         locations_.back().previous_index >= previous_index) {
    locations_.pop_back();
  }
  if (!batch.entries().empty()) {
    locations_.push_back({previous_index, segment_numbers_.back(), end_offset_,
                          size, log_offset_});
  }
  end_offset_ += get_padded_size(record);
  segment_ends_[segment_numbers_.back()] = end_offset_;
  log_offset_ += size;
}

// The damage goes last, so that an interruption never joins the records on its
// two sides.
Task<Result<void>> LogStore::trim_tail() {
  for (; !discarded_numbers_.empty(); discarded_numbers_.pop_back()) {
    CO_RETURN_IF_ERROR(co_await directory_.remove_file(
        get_segment_name(discarded_numbers_.back())));
  }
  is_trimmed_ = true;
  if (tail_file_ == nullptr) co_return {};
  // Records of version 1 can end inside a physical sector, which neither an
  // append nor a needless truncation may write.
  const bool is_aligned = end_offset_ % kBlockSize == 0;
  if (is_aligned || is_tail_corrupt_) {
    CO_RETURN_IF_ERROR(co_await resize_tail(end_offset_));
  }
  if (!is_aligned) tail_file_.reset();
  co_return {};
}

Task<Result<void>> LogStore::resize_tail(uint64_t size) {
  CO_RETURN_IF_ERROR(co_await tail_file_->set_size(size));
  CO_RETURN_IF_ERROR(co_await tail_file_->sync());
  tail_size_ = size;
  co_return {};
}

Task<Result<void>> LogStore::create_segment() {
  const std::string name = get_segment_name(next_segment_number_);
  CO_ASSIGN_OR_RETURN(const uint64_t size,
                      co_await spare_.try_rename_file(name));
  auto opening =
      size == 0 ? directory_.create_file(name) : directory_.open_file(name);
  CO_ASSIGN_OR_RETURN(tail_file_, co_await opening);
  segment_numbers_.push_back(next_segment_number_++);
  end_offset_ = 0;
  tail_size_ = size;
  co_return {};
}

Task<bool> LogStore::extend_spare_segment() {
  if (!spare_.needs_extension(end_offset_)) co_return false;
  co_await spare_.extend_file();
  co_return true;
}

Task<Result<void>> LogStore::write_tail(ByteSpan record) {
  const uint64_t record_end = end_offset_ + record.size();
  if (record_end <= tail_size_)
    co_return co_await tail_file_->write(end_offset_, record);
  // No write extends the file: before Linux 6.1.64, ext4 does not make the size
  // durable with a synchronous direct write.
  const uint64_t growth_size = std::clamp(
      log_offset_ * (kBlockSize / kSectorSize), kMinGrowthSize, kMaxGrowthSize);
  const uint64_t size = std::max(
      record_end,
      round_up(std::min(record_end + growth_size, segment_size_), kBlockSize));
  CO_RETURN_IF_ERROR(co_await tail_file_->set_size(size));
  CO_RETURN_IF_ERROR(co_await tail_file_->write(end_offset_, record));
  tail_size_ = size;
  if (size == record_end) co_return {};
  const Buffer zeros = Buffer::allocate_zeroed(size - record_end);
  co_return co_await tail_file_->write(record_end, zeros.get_span());
}

Task<Result<void>> LogStore::prepare_tail() {
  can_retry_append_ = false;
  if (!is_trimmed_) CO_RETURN_IF_ERROR(co_await trim_tail());
  if (tail_file_ == nullptr || end_offset_ >= segment_size_) {
    const Result<void> creation = co_await create_segment();
    can_retry_append_ = creation.has_error(ErrorCode::kNoSpace);
    if (creation.has_error()) co_return creation.get_error();
  }
  co_return {};
}

Task<Result<void>> LogStore::write_and_sync_tail(ByteSpan bytes) {
  const Result<void> write = co_await write_tail(bytes);
  can_retry_append_ = write.has_error();
  if (write.has_error()) co_return write.get_error();
  co_return co_await tail_file_->sync();
}

Task<Result<void>> LogStore::probe_tail() {
  const Buffer zeros = Buffer::allocate_zeroed(kBlockSize);
  Result<void> result = co_await prepare_tail();
  if (!result.has_error())
    result = co_await write_and_sync_tail(zeros.get_span());
  if (result.has_error(ErrorCode::kNoSpace) && can_retry_append_) co_return {};
  co_return result;
}

Task<Result<void>> LogStore::append_record(const wire::LogRecord& record) {
  CO_RETURN_IF_ERROR(co_await prepare_tail());
  const Buffer bytes = encode_record(
      record, directory_.get_salt(segment_numbers_.back(), end_offset_),
      kBlockSize);
  CO_RETURN_IF_ERROR(co_await write_and_sync_tail(bytes.get_span()));
  index_record(record.batch(), bytes.get_span());
  co_return {};
}

LogStore::Locations::const_iterator LogStore::find_next_location(
    uint64_t index) const {
  return std::ranges::upper_bound(locations_, index, {},
                                  &Location::previous_index);
}

Task<Result<void>> LogStore::read_entries(uint64_t last_index,
                                          wire::EntryBatch& batch) {
  auto next = find_next_location(batch.previous().index());
  if (next == locations_.begin()) {
    co_return make_error(ErrorCode::kNotFound, "index={} is compacted",
                         batch.previous().index() + 1);
  }
  const Location first = *std::prev(next);
  std::vector<Location> locations = {first};
  for (; next != locations_.end() && next->previous_index < last_index;
       ++next) {
    if (next->segment_number != first.segment_number ||
        next->offset + next->size - first.offset > kReadSize) {
      last_index = next->previous_index;
      break;
    }
    locations.push_back(*next);
  }

  const std::string name = get_segment_name(first.segment_number);
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                      co_await directory_.open_file(name));
  const Buffer bytes = Buffer::allocate(locations.back().offset +
                                        locations.back().size - first.offset);
  CO_RETURN_IF_ERROR(co_await file->read(first.offset, bytes.get_span()));
  wire::LogRecord record;
  for (size_t position = 0; position < locations.size(); ++position) {
    const Location& location = locations[position];
    const uint64_t salt =
        directory_.get_salt(location.segment_number, location.offset);
    if (decode_record(bytes.get_span().subspan(location.offset - first.offset),
                      salt, record)
            .has_error()) {
      co_return make_error(ErrorCode::kChecksumMismatch,
                           "{}: the record at offset={} is corrupt",
                           directory_.get_path(name), location.offset);
    }
    // The next record supersedes the entries after its previous index.
    const uint64_t end_index = position + 1 < locations.size()
                                   ? locations[position + 1].previous_index
                                   : last_index;
    uint64_t index = location.previous_index;
    for (wire::Entry& entry : *record.mutable_batch()->mutable_entries()) {
      if (++index == get_last_index(batch) + 1 && index <= end_index) {
        *batch.add_entries() = std::move(entry);
      }
    }
  }
  co_return {};
}

Task<Result<uint64_t>> LogStore::verify_records(uint64_t segment_number,
                                                uint64_t offset) {
  const auto entry = segment_ends_.find(segment_number);
  if (entry == segment_ends_.end()) co_return uint64_t{0};
  const uint64_t end_offset = entry->second;
  const Result<uint64_t> next_offset =
      co_await decode_records(segment_number, offset, end_offset);
  if (!segment_ends_.contains(segment_number)) co_return uint64_t{0};
  if (next_offset.has_error()) co_return next_offset;
  co_return next_offset.get_value() < end_offset ? next_offset.get_value() : 0;
}

Task<Result<uint64_t>> LogStore::decode_records(uint64_t segment_number,
                                                uint64_t offset,
                                                uint64_t end_offset) {
  const std::string name = get_segment_name(segment_number);
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<File> file,
                      co_await directory_.open_file(name));
  if (offset == 0) CO_RETURN_IF_ERROR(co_await file->drop_cached_pages());
  Buffer contents = Buffer::allocate(std::min(end_offset - offset, kReadSize));
  CO_RETURN_IF_ERROR(co_await file->read(offset, contents.get_span()));
  const uint64_t first_size =
      std::min(get_declared_size(contents.get_span()), end_offset - offset);
  if (first_size > contents.size()) {
    contents = Buffer::allocate(first_size);
    CO_RETURN_IF_ERROR(co_await file->read(offset, contents.get_span()));
  }
  wire::LogRecord record;
  uint64_t position = 0;
  while (position < contents.size()) {
    const ByteSpan bytes = contents.get_span().subspan(position);
    if (position > 0 && get_declared_size(bytes) > bytes.size()) break;
    if (decode_record(bytes,
                      directory_.get_salt(segment_number, offset + position),
                      record)
            .has_error()) {
      co_return make_error(ErrorCode::kChecksumMismatch,
                           "{}: the record at offset={} is corrupt",
                           directory_.get_path(name), offset + position);
    }
    position += get_padded_size(bytes);
  }
  co_return offset + position;
}

Task<Result<void>> LogStore::compact_through(uint64_t index) {
  const auto next = find_next_location(index);
  if (next == locations_.begin()) co_return {};
  const uint64_t kept_number = std::prev(next)->segment_number;
  while (locations_.front().segment_number < kept_number) {
    locations_.pop_front();
  }
  while (segment_numbers_.front() < kept_number) {
    const std::string name = get_segment_name(segment_numbers_.front());
    segment_ends_.erase(segment_numbers_.front());
    segment_numbers_.pop_front();
    CO_RETURN_IF_ERROR(co_await directory_.remove_file(name));
  }
  co_return {};
}

uint64_t LogStore::get_size_between(uint64_t first_index,
                                    uint64_t last_index) const {
  const auto get_log_offset = [this](uint64_t index) {
    const auto next = find_next_location(index);
    return next == locations_.end() ? log_offset_ : next->log_offset;
  };
  return last_index > first_index
             ? get_log_offset(last_index) - get_log_offset(first_index)
             : 0;
}

}  // namespace arenafs::raft
