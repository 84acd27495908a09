#pragma once

#include <deque>
#include <map>
#include <memory>
#include <vector>

#include "raft/core/messages.h"
#include "raft/storage/directory.h"
#include "raft/storage/spare_segment.h"
#include "raft/storage/stored_state.h"
#include "runtime/runtime.h"

namespace arenafs::raft {

// The log on disk: append-only segments of records. Each record is synced
// before the next is written and has its own physical sectors, so only the last
// one can be torn.
//
// Reads may overlap each other, one append and one compaction.
class LogStore {
 public:
  LogStore(Directory& directory, uint64_t segment_size);

  // Replays the segments. After damage it returns the intact prefix and sets
  // `is_incomplete`. Nothing is discarded before the first append. No other
  // call may overlap it, because it parses outside the lock of `runtime`.
  Task<Result<StoredState>> open_log(Runtime& runtime);
  // Call it next, with that result. Changes `state` to the log that continues
  // the snapshot at `snapshot_position`.
  void continue_snapshot(LogPosition snapshot_position, StoredState& state);

  // Makes `record` durable. After an error, the only valid append is a retry
  // with the same record, and only if can_retry_append().
  Task<Result<void>> append_record(const wire::LogRecord& record);
  // Writes and syncs zeros in the place of the next record, which consumes no
  // space. A full disk is no error. It must not overlap an append.
  Task<Result<void>> probe_tail();
  // True after a failed write or a full disk, and false after a failed sync.
  bool can_retry_append() const { return can_retry_append_; }

  // Prepares a part of the next segment, if one is due, and returns whether it
  // was. It may overlap every other call. Without it, appends take longer.
  Task<bool> extend_spare_segment();

  // Adds to `batch` at least one and a bounded number of the entries after
  // `batch.previous`, up to `last_index`. They must be durable. kNotFound if
  // they have been compacted.
  Task<Result<void>> read_entries(uint64_t last_index, wire::EntryBatch& batch);

  std::vector<uint64_t> list_segments() const {
    return {segment_numbers_.begin(), segment_numbers_.end()};
  }
  // Reads a bounded number of the records from `offset` of a segment on, from
  // the medium. Returns the next offset, or zero at the end of the segment and
  // if it has been compacted.
  Task<Result<uint64_t>> verify_records(uint64_t segment_number,
                                        uint64_t offset);

  // Removes the segments that hold no entry after `index`.
  Task<Result<void>> compact_through(uint64_t index);

  // Returns the size of the entries in (first_index, last_index], to the
  // precision of a record and without most of its padding.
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

  Task<Result<bool>> replay_segment(Runtime& runtime, uint64_t number,
                                    StoredState& state);
  // Replays the valid records at the start of `bytes`.
  Result<void> replay_records(uint64_t segment_number, ByteSpan bytes,
                              StoredState& state);
  Task<Result<uint64_t>> decode_records(uint64_t segment_number,
                                        uint64_t offset, uint64_t end_offset);
  Task<Result<void>> trim_tail();
  Task<Result<void>> resize_tail(uint64_t size);
  Task<Result<void>> create_segment();
  Task<Result<void>> write_tail(ByteSpan record);
  Task<Result<void>> prepare_tail();
  Task<Result<void>> write_and_sync_tail(ByteSpan bytes);
  void index_record(const wire::EntryBatch& batch, ByteSpan record);
  // Returns the first record that starts after the entry that follows `index`.
  Locations::const_iterator find_next_location(uint64_t index) const;

  Directory& directory_;
  uint64_t segment_size_;
  SpareSegment spare_{directory_, segment_size_};
  std::deque<uint64_t> segment_numbers_;
  // The end of the last durable record, by segment number.
  std::map<uint64_t, uint64_t> segment_ends_;
  // The segments after damage, which the first append removes.
  std::vector<uint64_t> discarded_numbers_;
  uint64_t next_segment_number_ = 1;
  Locations locations_;
  uint64_t log_offset_ = 0;

  // The last segment. It is zero-filled from the end offset to its size.
  std::unique_ptr<File> tail_file_;
  uint64_t end_offset_ = 0;
  uint64_t tail_size_ = 0;
  bool is_tail_corrupt_ = false;
  bool is_trimmed_ = false;
  bool can_retry_append_ = false;
};

}  // namespace arenafs::raft
