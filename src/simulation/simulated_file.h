#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>
#include <memory>

#include "base/buffer.h"
#include "base/range_set.h"
#include "base/units.h"
#include "simulation/random.h"

namespace arenafs {

// The contents of one sparse file: what a read returns, and what a power loss
// would keep. Copies are independent and share pages until one is modified.
class SimulatedFile {
 public:
  static constexpr uint64_t kSectorSize = 512;

  uint64_t get_size() const { return current_.size; }
  // Holes and bytes past the end read as zeros.
  void read(uint64_t offset, MutableByteSpan destination) const {
    current_.read(offset, destination);
  }
  // Reads what remains if a power loss drops every unsynced change.
  void read_durable(uint64_t offset, MutableByteSpan destination) const {
    durable_.read(offset, destination);
  }
  // Returns whether every change to the range has been synced.
  bool is_durable(uint64_t offset, uint64_t length) const;
  // As File::list_written_ranges(). Holes are whole blocks.
  RangeSet list_written_ranges(uint64_t offset, size_t max_count) const;

  void write(uint64_t offset, Buffer data);
  void set_size(uint64_t size);
  void discard(uint64_t offset, uint64_t length);
  // Inverts one bit on the medium. Requires offset < get_size().
  void flip_bit(uint64_t offset);

  // Returns the number of changes so far.
  uint64_t get_change_count() const {
    return synced_change_count_ + unsynced_changes_.size();
  }
  // Makes the first `change_count` changes durable.
  void sync(uint64_t change_count);
  // Makes one change durable, as O_DSYNC does.
  void sync_change(uint64_t change_index);
  // Makes the unsynced changes volatile for good, as a failed writeback does:
  // they stay readable, but no later sync makes them durable.
  void fail_sync();
  // Makes the ranges whose writeback failed read as they are on the medium.
  void drop_cached_pages();
  // Keeps each unsynced sector and size change with `keep_probability`.
  void lose_power(Random& random, double keep_probability);

 private:
  using Page = std::array<std::byte, kBlockSize>;

  struct Change {
    enum class Kind { kWrite, kDiscard, kSetSize };
    Kind kind;
    // The new size for kSetSize.
    uint64_t offset;
    uint64_t length;
    Buffer data;
    bool is_synced = false;
  };

  struct Image {
    void read(uint64_t offset, MutableByteSpan destination) const;
    void apply_change(const Change& change);
    void write(uint64_t offset, ByteSpan source);
    void zero_range(uint64_t start, uint64_t end);
    Page& get_writable_page(uint64_t page_index);

    uint64_t size = 0;
    absl::btree_map<uint64_t, std::shared_ptr<Page>> pages;
  };

  void add_change(Change change);

  Image current_;
  Image durable_;
  uint64_t synced_change_count_ = 0;
  std::deque<Change> unsynced_changes_;
  // The bytes whose writeback failed and that have not been synced since.
  RangeSet failed_ranges_;
};

}  // namespace arenafs
