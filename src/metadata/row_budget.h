// Bounds the rows that one command or query visits. Longer work ends early, and
// a repetition resumes it. tests/budget_test.cc has the bound of each request.
#pragma once

#include <algorithm>
#include <cstdint>

#include "metadata/tables/visit_counter.h"

namespace arenafs::metadata {

// The budget of one step of a resumable request.
inline constexpr uint64_t kStepRowCount = uint64_t{1} << 16;

// For a command. The caller charges counts that depend only on the tables, so
// every replica stops at the same row.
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

// For one page of a query. It is charged for each row that the thread visits.
class PageBudget {
 public:
  bool is_exhausted() const {
    return visited_row_count - initial_count_ >= kStepRowCount;
  }

 private:
  uint64_t initial_count_ = visited_row_count;
};

}  // namespace arenafs::metadata
