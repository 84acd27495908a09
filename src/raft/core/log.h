#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "raft/core/messages.h"
#include "raft/core/term_map.h"

namespace arenafs::raft {

// The log as the core sees it: every term, the commands of a suffix, and how
// much is durable. An entry that is not cached is durable.
class Log {
 public:
  // Every entry of `terms` is durable.
  explicit Log(TermMap terms);

  const TermMap& get_terms() const { return terms_; }
  LogPosition get_last() const { return terms_.get_last(); }
  uint64_t get_durable_index() const { return durable_index_; }
  // Like TermMap::contains(), but also true for every compacted index, since
  // those entries are committed.
  bool matches(LogPosition position) const;

  // The commands after this index are cached.
  uint64_t get_uncached_index() const {
    return get_last().index - cache_.size();
  }
  // Requires a cached `index`.
  const std::string& get_command(uint64_t index) const;
  // Returns the memory that the cached entries after `index` occupy.
  uint64_t get_size_after(uint64_t index) const;
  // Fills `batch` with a bounded number of the entries after `previous_index`,
  // which must be at least get_uncached_index().
  void copy_entries(uint64_t previous_index, wire::EntryBatch& batch) const;
  // Takes the entries of `batch`, so that copy_entries() need not allocate.
  void recycle_entries(wire::EntryBatch& batch) const;

  void append_entry(uint64_t term, std::string command);
  void truncate_after(uint64_t index);
  // Requires index <= get_durable_index().
  void compact_through(uint64_t index);
  // Evicts durable entries up to `index` until those left occupy `size_limit`.
  void evict_entries(uint64_t index, uint64_t size_limit);
  // Replaces the log with an empty one after the durable snapshot at `base`.
  void reset_to(LogPosition base);

  // At most one write is in progress. It covers the first entries that are not
  // durable.
  void begin_write(wire::EntryBatch& batch);
  void complete_write() { durable_index_ = written_index_; }

 private:
  struct CachedEntry {
    std::string command;
    // The total size of the entries that were cached before this one.
    uint64_t offset;
  };

  const CachedEntry& get_entry(uint64_t index) const;

  TermMap terms_;
  std::deque<CachedEntry> cache_;
  // Cleared lists, which keep the memory of their elements.
  mutable std::vector<google::protobuf::RepeatedPtrField<wire::Entry>>
      spare_entries_;
  uint64_t end_offset_ = 0;
  uint64_t durable_index_;
  // The durable index once the write in progress completes.
  uint64_t written_index_;
};

}  // namespace arenafs::raft
