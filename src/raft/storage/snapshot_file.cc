#include "raft/storage/snapshot_file.h"

#include "raft/storage/record.h"

namespace arenafs::raft {
namespace {

// A large sync would delay the log's syncs on the same disk.
constexpr uint64_t kSyncSize = kMiB;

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
  Result<uint64_t> size = co_await read_record(
      *file_, offset_, directory_.get_salt(0, offset_), chunk);
  if (offset_ == 0) position_ = decode_position(chunk.position());
  if (!size.has_error() && decode_position(chunk.position()) != position_) {
    size = Error{ErrorCode::kChecksumMismatch, "a record of another snapshot"};
  }
  if (!size.has_error() && !is_well_formed(chunk)) {
    size = Error{ErrorCode::kChecksumMismatch, "the position is out of range"};
  }
  if (size.has_error()) {
    co_return make_error(size.get_error().code, "{} at offset={}: {}",
                         directory_.get_path(kSnapshotName), offset_,
                         size.get_error().message);
  }
  offset_ += size.get_value();
  co_return {};
}

}  // namespace arenafs::raft
