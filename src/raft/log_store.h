#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "raft/directory.h"
#include "raft/messages.h"
#include "raft/stored_state.h"

namespace arenafs::raft {

// The log on disk: append-only segments of sector-aligned records. Each record
// is synced before the next is written, so only the last one can be torn.
//
// Reads may overlap each other, one append and one compaction.
class LogStore {
 public:
  LogStore(Directory& directory, uint64_t segment_size);

  // Replays the segments, and returns the log that continues the snapshot at
  // `snapshot_position`. After damage it returns the intact prefix and sets
  // `is_incomplete`. Nothing is discarded before the first append.
  Task<Result<StoredState>> open_log(LogPosition snapshot_position);

  // Makes `record` durable. After an error, the only valid append is a retry
  // with the same record, and only if can_retry_append().
  Task<Result<void>> append_record(const wire::LogRecord& record);
  // True after a failed write or a full disk, and false after a failed sync.
  bool can_retry_append() const { return can_retry_append_; }

  // Adds to `batch` at least one and a bounded number of the entries after
  // `batch.previous`, up to `last_index`. They must be durable. kNotFound if
  // they have been compacted.
  Task<Result<void>> read_entries(uint64_t last_index, wire::EntryBatch& batch);

  // Removes the segments that hold no entry after `index`.
  Task<Result<void>> compact_through(uint64_t index);

  // Returns the disk space of the entries in (first_index, last_index], to the
  // precision of a record.
  uint64_t get_size_between(uint64_t first_index, uint64_t last_index) const;

 private:
  // A record that holds entries.
  struct Location {
    uint64_t previous_index;
    uint64_t segment_number;
    uint64_t offset;
    uint64_t size;
    // The total size of the earlier records.
    uint64_t log_offset;
  };
  using Locations = std::deque<Location>;

  Task<Result<bool>> replay_segment(uint64_t number, StoredState& state);
  Task<Result<void>> trim_tail();
  Task<Result<void>> create_segment();
  Task<Result<void>> write_tail(ByteSpan record);
  void index_record(const wire::EntryBatch& batch, uint64_t size);
  // Returns the first record that starts after the entry that follows `index`.
  Locations::const_iterator find_next_location(uint64_t index) const;

  Directory& directory_;
  uint64_t segment_size_;
  std::deque<uint64_t> segment_numbers_;
  // The segments after damage, which the first append removes.
  std::vector<uint64_t> discarded_numbers_;
  uint64_t next_segment_number_ = 1;
  Locations locations_;
  uint64_t log_offset_ = 0;

  // The last segment. It is zero-filled from the end offset to its size.
  std::unique_ptr<File> tail_file_;
  uint64_t end_offset_ = 0;
  uint64_t tail_size_ = 0;
  bool is_trimmed_ = false;
  bool can_retry_append_ = false;
};

}  // namespace arenafs::raft
