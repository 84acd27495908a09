#include "base/range_set.h"

#include <algorithm>
#include <iterator>

namespace arenafs {

void RangeSet::insert(uint64_t start, uint64_t length) {
  if (length == 0) return;
  erase(start, length);
  total_length_ += length;
  uint64_t end = start + length;
  if (const auto next = ends_.find(end); next != ends_.end()) {
    end = next->second;
    ends_.erase(next);
  }
  const auto next = ends_.lower_bound(start);
  if (next != ends_.begin() && std::prev(next)->second == start) {
    std::prev(next)->second = end;
  } else {
    ends_.emplace_hint(next, start, end);
  }
}

void RangeSet::erase(uint64_t start, uint64_t length) {
  if (length == 0) return;
  const uint64_t end = start + length;
  auto range = ends_.upper_bound(start);
  if (range != ends_.begin() && std::prev(range)->second > start) --range;
  while (range != ends_.end() && range->first < end) {
    const auto [range_start, range_end] = *range;
    total_length_ -= std::min(range_end, end) - std::max(range_start, start);
    if (range_start < start) {
      (range++)->second = start;
    } else {
      range = ends_.erase(range);
    }
    if (range_end > end) range = ends_.emplace_hint(range, end, range_end);
  }
}

bool RangeSet::contains(uint64_t start, uint64_t length) const {
  const auto next = ends_.upper_bound(start);
  if (next == ends_.begin()) return false;
  const uint64_t end = std::prev(next)->second;
  return start <= end && length <= end - start;
}

}  // namespace arenafs
