#pragma once

#include "bench/job_process.h"
#include "bench/runner.h"

// The subcommands. docs/benchmark.md specifies their operations, which must not
// change: results of different commits are compared with each other.
//
// Each function records its measurements and failures in `runner`, and throws
// std::runtime_error only for an unusable manifest.
namespace arenafs::bench {

// Runs `concurrent_groups` beside the farm, for the same duration.
void run_farm(Runner& runner, std::vector<ThreadGroup> concurrent_groups = {});
void run_job_start(Runner& runner);
void run_playback(Runner& runner);
void run_hot_directory(Runner& runner);
void run_stream(Runner& runner);
void run_studio_farm(Runner& runner);
void run_studio_job_start(Runner& runner);

// What each process of the two studio workloads does.
void run_studio_job(Client& client, const Job& job);

// Checks the manifest on every mount.
void verify_manifest(Runner& runner);

}  // namespace arenafs::bench
