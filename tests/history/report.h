#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "history/history.pb.h"

namespace arenafs::history {

struct CheckOptions {
  // The output directories of the recorders.
  std::vector<std::filesystem::path> input_directories;
  Faults faults;
  int64_t clock_uncertainty_ns = 0;
};

// Checks every group, in parallel, and returns a report with the members
// group_count, operation_count, unknown_outcome_count, visited_state_count,
// results (counts by kind and errno), final_read_nodes and violations (one
// explanation per group that has any). Throws std::runtime_error on bad input.
nlohmann::json check_history(const CheckOptions& options);

}  // namespace arenafs::history
