#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "metadata/row_budget.h"
#include "metadata/state.h"

namespace arenafs::metadata {

// Remembers which directories lie in a subtree, so that it visits each once.
// Accepts a cycle of parents.
class SubtreeFilter {
 public:
  SubtreeFilter(const State& state, InodeId root_id, RowBudget& budget)
      : state_(state), budget_(budget), results_{{root_id, true}} {}

  bool contains_directory(InodeId directory_id) {
    path_.clear();
    while (results_.try_emplace(directory_id, false).second) {
      path_.push_back(directory_id);
      const DirectoryRow* row = state_.directories.find_row(directory_id);
      if (row != nullptr) directory_id = row->parent_id;
    }
    budget_.charge_rows(path_.size());
    if (!results_[directory_id]) return false;
    for (const InodeId path_id : path_) results_[path_id] = true;
    return true;
  }

 private:
  const State& state_;
  RowBudget& budget_;
  absl::flat_hash_map<InodeId, bool> results_;
  std::vector<InodeId> path_;
};

}  // namespace arenafs::metadata
