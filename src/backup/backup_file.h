// A backup file is a signature followed by BackupRecords in the framing of
// raft/storage/record.h: a header, the chunks of one snapshot, and an end
// record. The checksum of each record also covers the records before it.
#pragma once

#include <memory>
#include <string>

#include "backup/backup.pb.h"
#include "metadata/state_machine.h"
#include "runtime/storage.h"

namespace arenafs::backup {

inline constexpr std::string_view kPartialSuffix = ".partial";

// Writes to `path` + kPartialSuffix until the file is published. A
// DestinationWatchdog bounds each method.
class BackupFileWriter {
 public:
  BackupFileWriter(Storage& storage, std::string path);

  // kAlreadyExists if `path` is a file other than a backup of `volume_id`,
  // and kBusy if another process is writing it. Changes neither.
  Task<Result<void>> open_file(std::string volume_id);
  // Discards what was written, so it precedes the chunks. Sets
  // `header.version`.
  Task<Result<void>> write_header(proto::BackupHeader header);
  Task<Result<void>> write_chunk(std::string chunk);
  // Ends the file and durably renames it to `path`.
  Task<Result<void>> publish_file();
  // Removes the partial file. Requires a successful open_file().
  Task<Result<void>> discard_file();

  uint64_t get_size() const { return size_; }

 private:
  Task<Result<void>> write_record(const proto::BackupRecord& record);

  Storage& storage_;
  const std::string path_;
  const std::string partial_path_;
  std::unique_ptr<File> file_;
  uint64_t size_ = 0;
  uint64_t synced_size_ = 0;
  uint64_t checksum_ = 0;
};

// Verifies only the first record.
Task<Result<proto::BackupHeader>> read_backup_header(Storage& storage,
                                                     std::string path);

struct Backup {
  proto::BackupHeader header;
  uint64_t file_size = 0;
  metadata::StateMachine state;
};

// Reads a whole backup into memory, and verifies every checksum.
//
// Errors:
//   kInvalidArgument:  the file is not a backup.
//   kChecksumMismatch: it is damaged or truncated.
//   kNotSupported:     it has another format version.
Task<Result<Backup>> load_backup(Storage& storage, std::string path);

}  // namespace arenafs::backup
