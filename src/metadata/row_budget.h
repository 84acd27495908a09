#pragma once

#include <algorithm>
#include <cstdint>

namespace arenafs::metadata {

// Bounds the rows that one command visits. The count depends only on the
// tables, so every replica stops at the same row.
class RowBudget {
 public:
  // The default is unlimited.
  explicit RowBudget(uint64_t row_count = UINT64_MAX)
      : remaining_count_(row_count) {}

  // Returns false once the budget is exhausted.
  bool charge_rows(uint64_t row_count) {
    remaining_count_ -= std::min(remaining_count_, row_count);
    return !is_exhausted();
  }
  bool is_exhausted() const { return remaining_count_ == 0; }

 private:
  uint64_t remaining_count_;
};

}  // namespace arenafs::metadata
