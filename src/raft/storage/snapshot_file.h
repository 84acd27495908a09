// A snapshot file is a sequence of SnapshotChunk records. The last has no data.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "raft/core/messages.h"
#include "raft/storage/directory.h"

namespace arenafs::raft {

class SnapshotFileWriter {
 public:
  // Writes to `temporary_name` until the file is published.
  SnapshotFileWriter(Directory& directory, std::string temporary_name)
      : directory_(directory), temporary_name_(std::move(temporary_name)) {}

  // The file is durable after the chunk without data.
  Task<Result<void>> write_chunk(const wire::SnapshotChunk& chunk);
  // Durably replaces the directory's snapshot.
  Task<Result<void>> publish_file();
  Task<Result<void>> remove_file();
  uint64_t get_size() const { return size_; }

 private:
  Directory& directory_;
  std::string temporary_name_;
  std::unique_ptr<File> file_;
  uint64_t size_ = 0;
  uint64_t synced_size_ = 0;
};

// The bytes of one chunk in the file. They are not verified.
struct SnapshotRecord {
  uint64_t get_end_offset() const { return offset + bytes.size(); }

  uint64_t offset = 0;
  Buffer bytes;
};

// Reads the snapshot that the directory holds at the first call, even if it is
// replaced afterwards.
class SnapshotFileReader {
 public:
  explicit SnapshotFileReader(Directory& directory) : directory_(directory) {}

  // kNotFound if there is no snapshot, and kChecksumMismatch if it is damaged.
  Task<Result<void>> read_chunk(wire::SnapshotChunk& chunk);

  // The following methods require a successful read_chunk().

  // Returns the records of up to 32 MiB from `offset` on. If no record starts
  // there, returns one that is invalid.
  Task<Result<std::vector<SnapshotRecord>>> read_records(uint64_t offset);
  // Has the errors of read_chunk(). Any thread may call it.
  Result<void> decode_chunk(const SnapshotRecord& record,
                            wire::SnapshotChunk& chunk) const;

 private:
  // `size` is the result of decoding the record at `offset` into `chunk`.
  Result<void> check_chunk(Result<uint64_t> size, uint64_t offset,
                           const wire::SnapshotChunk& chunk) const;

  Directory& directory_;
  std::unique_ptr<File> file_;
  uint64_t offset_ = 0;
  LogPosition position_;
};

}  // namespace arenafs::raft
