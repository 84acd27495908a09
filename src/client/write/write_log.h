#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "base/buffer.h"
#include "base/range_set.h"
#include "client/write/memory_budget.h"
#include "protocol/mutation.pb.h"

namespace arenafs {

// Bytes of a file that this member has written and not yet committed.
struct PendingBytes {
  uint64_t file_offset;
  Buffer data;
};

// One file's uncommitted writes: their data, concatenated in write order, and
// the file range of each part. A position counts bytes since the log's
// creation. Appended bytes never change, so other threads may read them.
class WriteLog {
 public:
  explicit WriteLog(MemoryBudget& budget) : budget_(budget) {}

  uint64_t get_start() const { return start_; }
  uint64_t get_end() const { return end_; }
  bool empty() const { return start_ == end_; }
  size_t get_segment_count() const { return segments_.size(); }
  // Returns at least the memory that would remain after trim(position).
  uint64_t get_memory_after(uint64_t position) const;

  // Returns the file offset of the byte at `position`.
  uint64_t get_file_offset(uint64_t position) const;
  // Returns the last end of a write in [first, last], or else the first after
  // it. Of the writes that end within 64 KiB, only the last is known. Requires
  // last <= get_end() and !empty().
  uint64_t find_write_end(uint64_t first, uint64_t last) const;

  // Returns the lowest file offset of the writes. Requires !empty().
  uint64_t get_first_file_offset() const;
  RangeSet get_file_ranges() const;

  // Returns storage for the next `length` bytes. Fill it, then call append().
  BufferList prepare_append(uint64_t length);
  // See Slice.is_writeback.
  void append(uint64_t file_offset, uint64_t length, bool is_writeback = false);

  // Whether `data` is long, and fills enough of its storage to be kept.
  static bool should_adopt(const Buffer& data);
  // Appends `data` without a copy.
  void adopt(uint64_t file_offset, const Buffer& data,
             bool is_writeback = false);

  BufferList get_data(uint64_t position, uint64_t length) const;
  // Returns the writes to [file_offset, file_offset + length), oldest first.
  std::vector<PendingBytes> find_writes(uint64_t file_offset,
                                        uint64_t length) const;
  // Adds to `commit` the slices for `extent`, whose data starts at `position`.
  void add_slices(uint64_t position, const proto::Extent& extent,
                  proto::Commit& commit) const;
  // Discards everything before `position`.
  void trim(uint64_t position);

 private:
  struct Chunk {
    uint64_t position;
    Buffer storage;
    // Shared by the parts of one allocation.
    std::shared_ptr<MemoryBudget::Charge> charge;
  };
  struct Segment {
    uint64_t position;
    uint64_t length;
    uint64_t file_offset;
    bool is_writeback;
  };

  void add_chunk(const Buffer& storage);

  MemoryBudget& budget_;
  uint64_t start_ = 0;
  uint64_t end_ = 0;
  // The position after the last chunk.
  uint64_t capacity_end_ = 0;
  bool is_append_prepared_ = false;
  std::deque<Chunk> chunks_;
  std::deque<Segment> segments_;
  std::deque<uint64_t> write_ends_;
};

}  // namespace arenafs
