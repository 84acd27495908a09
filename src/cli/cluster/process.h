#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "cli/cluster/layout.h"

namespace arenafs {

using Clock = std::chrono::steady_clock;

// A process descriptor, which never refers to a later process with the same id.
// Destroying it does not affect the process.
class Process {
 public:
  // Returns nothing if no process has the id `pid`.
  static std::optional<Process> open(pid_t pid);

  Process(Process&& other) noexcept
      : pid_(other.pid_), descriptor_(std::exchange(other.descriptor_, -1)) {}
  Process& operator=(Process&& other) noexcept {
    std::swap(pid_, other.pid_);
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~Process();

  pid_t get_pid() const { return pid_; }
  void send_signal(int signal_number) const;
  // Returns whether every thread has exited by `deadline`.
  bool wait_for_exit(Clock::time_point deadline) const;
  bool has_exited() const { return wait_for_exit(Clock::now()); }
  // Returns whether a signal or a debugger has stopped the process.
  bool is_paused() const;

 private:
  Process(pid_t pid, int descriptor) : pid_(pid), descriptor_(descriptor) {}

  pid_t pid_;
  int descriptor_;
};

// Returns the process that the pid file of `name` records, unless it has
// exited. The id may have been reused, so a process counts only if it runs in
// the cluster's directory with the arguments `--name NAME`.
std::optional<Process> find_process(const ClusterLayout& layout,
                                    const std::string& name);

// Starts `spec` in a new session, appends its output to its log and writes its
// pid file.
Result<Process> start_process(const ClusterLayout& layout,
                              const ProcessSpec& spec);

// Runs this executable with `arguments` and returns its standard output. If it
// fails, the error is its standard error.
Result<std::string> run_subcommand(const ClusterLayout& layout,
                                   const std::vector<std::string>& arguments);

// Returns the last lines of the log of `name`, after a line with its path.
std::string format_log_tail(const ClusterLayout& layout,
                            const std::string& name);

}  // namespace arenafs
