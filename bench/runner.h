#pragma once

#include <functional>
#include <list>
#include <optional>
#include <string>
#include <vector>

#include "bench/client.h"
#include "bench/options.h"
#include "bench/phase.h"

namespace arenafs::bench {

struct OperationContext {
  Client& client;
  size_t thread_index;       // Within the group.
  uint64_t operation_index;  // Within the group.
  Clock::time_point scheduled_time;
};

enum class Outcome { kCompleted, kDropped };

// Threads on one mount that repeat one operation.
struct ThreadGroup {
  std::string phase_name;
  size_t mount_index = 0;
  size_t thread_count = 1;
  // If set, the group runs this many operations, regardless of --duration.
  std::optional<uint64_t> operation_count;
  // If positive, the loop is open: operation N is scheduled at `start_delay` +
  // N / `operations_per_second`, and its latency counts from then.
  double operations_per_second = 0;
  Seconds start_delay{};
  // Throws OperationError on failure.
  std::function<Outcome(const OperationContext&)> run_operation;
};

// Runs thread groups and collects their measurements. Use it from one thread.
//
// Construct it before any other thread exists: it blocks SIGINT and SIGTERM,
// which then end the measurement early and never interrupt a system call.
class Runner {
 public:
  // Called when threads are blocked past --timeout, after their operations
  // were recorded as ETIMEDOUT. It must end the process, because the threads
  // cannot be joined.
  using TimeoutHandler = std::function<void(const Runner&)>;

  // `options` must outlive the runner.
  Runner(const Options& options, TimeoutHandler timeout_handler);

  const Options& get_options() const { return options_; }
  // Random, so that concurrent and successive runs use distinct files.
  const std::string& get_run_id() const { return run_id_; }
  std::chrono::system_clock::time_point get_start_time() const {
    return system_start_time_;
  }
  static bool is_interrupted();

  // Runs `groups` concurrently until all have finished.
  void run_groups(const std::vector<ThreadGroup>& groups);

  // Calls `run_task` once for each index below `task_count`, on any thread of
  // any mount, as the phase "setup". Stops at the first failure or signal, and
  // returns whether every task succeeded.
  bool run_setup(uint64_t task_count,
                 const std::function<void(Client&, uint64_t)>& run_task);

  // Returns the phases in the order of their first use.
  std::vector<PhaseMeasurements> get_measurements() const;

 private:
  class Execution;

  Phase& get_phase(const std::string& name);

  const Options& options_;
  TimeoutHandler timeout_handler_;
  std::string run_id_;
  Clock::time_point start_time_ = Clock::now();
  std::chrono::system_clock::time_point system_start_time_ =
      std::chrono::system_clock::now();
  std::list<Phase> phases_;
  std::map<std::string, Phase*> phases_by_name_;
};

// Returns a copy of `group` for each mount, with --threads threads each, and
// divides --rate evenly among them.
std::vector<ThreadGroup> replicate_group(const Options& options,
                                         const ThreadGroup& group);

// Returns a group that removes the tree at `path`, as the phase "cleanup".
ThreadGroup make_cleanup_group(const std::string& path, size_t mount_index);

}  // namespace arenafs::bench
