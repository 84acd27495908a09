#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "bench/runner.h"

namespace arenafs::bench {

// docs/benchmark.md lists the fields.
using Report = nlohmann::ordered_json;

Report make_report(const std::string& workload, const Runner& runner);

// Returns whether `report` has no error, wrong byte or stale result.
bool is_successful(const Report& report);

// Both return valid UTF-8, whatever bytes the paths contain.
std::string format_json(const Report& report);
std::string format_text(const Report& report);

}  // namespace arenafs::bench
