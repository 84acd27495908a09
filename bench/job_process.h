#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "bench/client.h"

namespace arenafs::bench {

// The first argument of a process that run_job_process() has started.
inline constexpr std::string_view kJobArgument = "--internal-job";

// Everything that the process of one job knows.
struct Job {
  uid_t user_id = 0;
  std::string software_directory;
  // For each package, the last version whose publication had returned.
  std::vector<uint64_t> min_versions;
  // Empty if the job ends after it has loaded its software.
  std::string output_directory;
  uint64_t frame_number = 0;
};

using JobFunction = void (*)(Client&, const Job&);

// Runs `job` in a new process on the mount of `client`, and adds its traffic to
// `client`. Throws the job's OperationError.
void run_job_process(Client& client, const Job& job);

// The main function of that process. `description` is its second argument.
int serve_job(const std::string& description, JobFunction run_job);

}  // namespace arenafs::bench
