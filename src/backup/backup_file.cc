#include "backup/backup_file.h"

#include <filesystem>

#include "backup/destination_watchdog.h"
#include "base/checksum.h"
#include "metadata/tables/snapshot.h"
#include "raft/storage/record.h"

namespace arenafs::backup {
namespace {

constexpr std::string_view kSignature = "arenafs backup\r\n";
constexpr uint32_t kFormatVersion = 1;
// A large sync would delay the log of a replica on the same disk.
constexpr uint64_t kSyncSize = 16 * kMiB;

// Returns the salt of the record that follows `record`, whose own is
// `checksum`.
uint64_t extend_checksum(uint64_t checksum, const proto::BackupRecord& record) {
  return record.has_chunk()
             ? compute_checksum(to_bytes(record.chunk()), checksum)
             : compute_checksum(to_bytes(record.SerializeAsString()), checksum);
}

class BackupFileReader {
 public:
  // kInvalidArgument unless the file starts with the signature.
  Task<Result<void>> open_file(Storage& storage, std::string path) {
    const OpenOptions options{.read_only = true};
    CO_ASSIGN_OR_RETURN(file_, co_await storage.open_file(path, options));
    CO_ASSIGN_OR_RETURN(size_, co_await file_->get_size());
    const Buffer signature = Buffer::allocate_zeroed(kSignature.size());
    if (size_ >= signature.size()) {
      CO_RETURN_IF_ERROR(co_await file_->read(0, signature.get_span()));
    }
    if (to_string_view(signature.get_span()) != kSignature) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "{} is not an arenafs backup", path);
    }
    offset_ = signature.size();
    co_return {};
  }

  Task<Result<proto::BackupRecord>> read_record() {
    proto::BackupRecord record;
    const Result<uint64_t> size =
        co_await raft::read_record(*file_, offset_, checksum_, record);
    if (size.has_error(ErrorCode::kChecksumMismatch)) {
      co_return make_error(ErrorCode::kChecksumMismatch,
                           "damaged or truncated at offset={} of size={}",
                           offset_, size_);
    }
    if (size.has_error()) co_return size.get_error();
    offset_ += size.get_value();
    checksum_ = extend_checksum(checksum_, record);
    co_return std::move(record);
  }

  uint64_t get_offset() const { return offset_; }
  uint64_t get_size() const { return size_; }

 private:
  std::unique_ptr<File> file_;
  uint64_t size_ = 0;
  uint64_t offset_ = 0;
  uint64_t checksum_ = 0;
};

Task<Result<Backup>> load_records(BackupFileReader& reader) {
  CO_ASSIGN_OR_RETURN(proto::BackupRecord record,
                      co_await reader.read_record());
  Backup backup{record.header(), reader.get_size()};
  if (backup.header.version() != kFormatVersion) {
    co_return make_error(ErrorCode::kNotSupported,
                         "format version={}, expected {}",
                         backup.header.version(), kFormatVersion);
  }
  metadata::SnapshotLoader loader;
  while (true) {
    CO_ASSIGN_OR_RETURN(record, co_await reader.read_record());
    if (record.has_end()) break;
    CO_RETURN_IF_ERROR(loader.add_chunk(record.chunk()));
  }
  if (reader.get_offset() != reader.get_size()) {
    co_return make_error(ErrorCode::kChecksumMismatch,
                         "damaged: the backup ends at offset={} of size={}",
                         reader.get_offset(), reader.get_size());
  }
  CO_ASSIGN_OR_RETURN(backup.state, loader.finish_loading());
  if (backup.state.get_applied_index() != backup.header.log_index()) {
    co_return make_error(ErrorCode::kChecksumMismatch,
                         "damaged: the state has log_index={}, expected {}",
                         backup.state.get_applied_index(),
                         backup.header.log_index());
  }
  co_return std::move(backup);
}

}  // namespace

BackupFileWriter::BackupFileWriter(Storage& storage, std::string path)
    : storage_(storage),
      path_(std::move(path)),
      partial_path_(path_ + std::string(kPartialSuffix)) {}

Task<Result<void>> BackupFileWriter::open_file(std::string volume_id) {
  const DestinationWatchdog watchdog(path_);
  BackupFileReader reader;
  const Result<void> existing = co_await reader.open_file(storage_, path_);
  if (existing.has_error() && !existing.has_error(ErrorCode::kNotFound)) {
    co_return make_error(ErrorCode::kAlreadyExists,
                         "refusing to replace {}: {}", path_,
                         existing.get_error().message);
  }
  const auto header = co_await read_backup_header(storage_, path_);
  if (!header.has_error() && header.get_value().volume_id() != volume_id) {
    co_return make_error(
        ErrorCode::kAlreadyExists,
        R"(refusing to replace {}: it is a backup of volume_id="{}")", path_,
        header.get_value().volume_id());
  }
  const OpenOptions options{.create = true, .lock = true};
  CO_ASSIGN_OR_RETURN(file_,
                      co_await storage_.open_file(partial_path_, options));
  co_return {};
}

Task<Result<void>> BackupFileWriter::write_header(proto::BackupHeader header) {
  const DestinationWatchdog watchdog(path_);
  CO_RETURN_IF_ERROR(co_await file_->set_size(0));
  synced_size_ = checksum_ = 0;
  CO_RETURN_IF_ERROR(co_await file_->write(0, to_bytes(kSignature)));
  size_ = kSignature.size();
  header.set_version(kFormatVersion);
  proto::BackupRecord record;
  *record.mutable_header() = std::move(header);
  co_return co_await write_record(record);
}

Task<Result<void>> BackupFileWriter::write_chunk(std::string chunk) {
  const DestinationWatchdog watchdog(path_);
  proto::BackupRecord record;
  record.set_chunk(std::move(chunk));
  co_return co_await write_record(record);
}

Task<Result<void>> BackupFileWriter::publish_file() {
  const DestinationWatchdog watchdog(path_);
  proto::BackupRecord record;
  record.mutable_end();
  CO_RETURN_IF_ERROR(co_await write_record(record));
  CO_RETURN_IF_ERROR(co_await storage_.rename_file(partial_path_, path_));
  const std::string directory = std::filesystem::absolute(path_).parent_path();
  co_return co_await storage_.sync_directory(directory);
}

Task<Result<void>> BackupFileWriter::discard_file() {
  const DestinationWatchdog watchdog(path_);
  co_return co_await storage_.remove_file(partial_path_);
}

Task<Result<void>> BackupFileWriter::write_record(
    const proto::BackupRecord& record) {
  const Buffer bytes = raft::encode_record(record, checksum_);
  CO_RETURN_IF_ERROR(co_await file_->write(size_, bytes.get_span()));
  size_ += bytes.size();
  checksum_ = extend_checksum(checksum_, record);
  if (!record.has_end() && size_ - synced_size_ < kSyncSize) co_return {};
  synced_size_ = size_;
  co_return co_await file_->sync();
}

Task<Result<proto::BackupHeader>> read_backup_header(Storage& storage,
                                                     std::string path) {
  BackupFileReader reader;
  CO_RETURN_IF_ERROR(co_await reader.open_file(storage, std::move(path)));
  CO_ASSIGN_OR_RETURN(const proto::BackupRecord record,
                      co_await reader.read_record());
  co_return record.header();
}

Task<Result<Backup>> load_backup(Storage& storage, std::string path) {
  BackupFileReader reader;
  CO_RETURN_IF_ERROR(co_await reader.open_file(storage, path));
  Result<Backup> backup = co_await load_records(reader);
  if (backup.has_error()) {
    co_return make_error(backup.get_error().code, "cannot load {}: {}", path,
                         backup.get_error().message);
  }
  co_return std::move(backup);
}

}  // namespace arenafs::backup
