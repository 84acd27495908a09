#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>

namespace arenafs {

// A set of integers, stored as maximal half-open ranges. No `start + length`
// may overflow.
class RangeSet {
 public:
  // Adds [start, start + length), which may overlap the set.
  void insert(uint64_t start, uint64_t length);
  // Removes [start, start + length), which need not be in the set.
  void erase(uint64_t start, uint64_t length);
  bool contains(uint64_t start, uint64_t length) const;

  bool empty() const { return ends_.empty(); }
  uint64_t get_total_length() const { return total_length_; }
  // Maps the start of each range to its end.
  const absl::btree_map<uint64_t, uint64_t>& get_ranges() const {
    return ends_;
  }

 private:
  absl::btree_map<uint64_t, uint64_t> ends_;
  uint64_t total_length_ = 0;
};

}  // namespace arenafs
