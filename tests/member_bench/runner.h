#pragma once

#include "cli/command.h"
#include "tests/member_bench/worker.h"

namespace arenafs::member_bench {

std::vector<std::string> list_workload_names();

// Joins the members, runs the workload, leaves and returns the report.
Result<Json> run_benchmark(const Config& config, const Options& options);

}  // namespace arenafs::member_bench
