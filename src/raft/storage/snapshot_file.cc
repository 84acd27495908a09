#include "raft/storage/snapshot_file.h"

#include "raft/storage/record.h"

namespace arenafs::raft {
namespace {

// A large sync would delay the log's syncs on the same disk.
constexpr uint64_t kSyncSize = kMiB;
constexpr uint64_t kRecordBatchSize = 32 * kMiB;
static_assert(kRecordBatchSize > 2 * kMaxRecordPayloadSize);

}  // namespace

Task<Result<void>> SnapshotFileWriter::write_chunk(
    const wire::SnapshotChunk& chunk) {
  if (file_ == nullptr) {
    CO_ASSIGN_OR_RETURN(file_,
                        co_await directory_.create_file(temporary_name_));
  }
  const Buffer record = encode_record(chunk, directory_.get_salt(0, size_));
  CO_RETURN_IF_ERROR(co_await file_->write(size_, record.get_span()));
  size_ += record.size();
  if (chunk.has_data() && size_ - synced_size_ < kSyncSize) co_return {};
  synced_size_ = size_;
  co_return co_await file_->sync();
}

Task<Result<void>> SnapshotFileWriter::publish_file() {
  return directory_.rename_file(temporary_name_, std::string(kSnapshotName));
}

Task<Result<void>> SnapshotFileWriter::remove_file() {
  file_.reset();
  return directory_.remove_file(temporary_name_);
}

Task<Result<void>> SnapshotFileReader::read_chunk(wire::SnapshotChunk& chunk) {
  if (file_ == nullptr) {
    CO_ASSIGN_OR_RETURN(
        file_, co_await directory_.open_file(std::string(kSnapshotName)));
  }
  const Result<uint64_t> size = co_await read_record(
      *file_, offset_, directory_.get_salt(0, offset_), chunk);
  if (offset_ == 0) position_ = decode_position(chunk.position());
  CO_RETURN_IF_ERROR(check_chunk(size, offset_, chunk));
  offset_ += size.get_value();
  co_return {};
}

Task<Result<std::vector<SnapshotRecord>>> SnapshotFileReader::read_records(
    uint64_t offset) {
  CO_ASSIGN_OR_RETURN(const uint64_t file_size, co_await file_->get_size());
  const Buffer bytes = Buffer::allocate(
      std::min(kRecordBatchSize, file_size - std::min(offset, file_size)));
  CO_RETURN_IF_ERROR(co_await file_->read(offset, bytes.get_span()));
  std::vector<SnapshotRecord> records;
  for (uint64_t start = 0;;) {
    const uint64_t size = get_declared_size(bytes.get_span().subspan(start));
    if (size == 0 || size > bytes.size() - start) break;
    records.push_back({offset + start, bytes.get_slice(start, size)});
    start += size;
  }
  if (records.empty()) records.push_back({offset, Buffer()});
  co_return std::move(records);
}

Result<void> SnapshotFileReader::decode_chunk(
    const SnapshotRecord& record, wire::SnapshotChunk& chunk) const {
  const uint64_t salt = directory_.get_salt(0, record.offset);
  return check_chunk(decode_record(record.bytes.get_span(), salt, chunk),
                     record.offset, chunk);
}

Result<void> SnapshotFileReader::check_chunk(
    Result<uint64_t> size, uint64_t offset,
    const wire::SnapshotChunk& chunk) const {
  if (!size.has_error() && decode_position(chunk.position()) != position_) {
    size = Error{ErrorCode::kChecksumMismatch, "a record of another snapshot"};
  }
  if (!size.has_error() && !is_well_formed(chunk)) {
    size = Error{ErrorCode::kChecksumMismatch, "the position is out of range"};
  }
  if (!size.has_error()) return {};
  return make_error(size.get_error().code, "{} at offset={}: {}",
                    directory_.get_path(kSnapshotName), offset,
                    size.get_error().message);
}

}  // namespace arenafs::raft
