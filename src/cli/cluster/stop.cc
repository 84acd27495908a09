#include "cli/cluster/stop.h"

#include <array>
#include <csignal>
#include <map>

#include "cli/cluster/mount_table.h"
#include "cli/cluster/process.h"
#include "fuse/takeover/supervisor.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

using ProcessMap = std::map<std::string, Process>;

// The time between SIGTERM and SIGKILL.
constexpr Duration kTerminationTimeout = 10s;
// The same for the processes that have no replica to report their exit to.
constexpr Duration kIsolatedTerminationTimeout = 500ms;
constexpr Duration kKillTimeout = 30s;

// Waits at most `timeout` for all of `processes`, and returns the name of one
// that has not exited.
std::optional<std::string> signal_and_wait(const ProcessMap& processes,
                                           int signal_number,
                                           Duration timeout) {
  for (const auto& [name, process] : processes) {
    process.send_signal(signal_number);
  }
  const Clock::time_point deadline = Clock::now() + timeout;
  for (const auto& [name, process] : processes) {
    if (!process.wait_for_exit(deadline)) return name;
  }
  return std::nullopt;
}

Result<void> terminate_processes(const ProcessMap& processes,
                                 Duration timeout) {
  signal_and_wait(processes, SIGTERM, timeout);
  // After a takeover, the pid file names a supervisor, which cannot forward
  // SIGKILL.
  ProcessMap daemons;
  for (const auto& [name, process] : processes) {
    if (process.wait_for_exit(Clock::now())) continue;
    if (auto daemon = Process::open(fuse::find_child_daemon(process.get_pid())))
      daemons.emplace(name, std::move(*daemon));
  }
  signal_and_wait(daemons, SIGKILL, kKillTimeout);
  const std::optional<std::string> name =
      signal_and_wait(processes, SIGKILL, kKillTimeout);
  if (!name.has_value()) return {};
  return make_error(ErrorCode::kTimeout, "{} (pid {}) survived SIGKILL", *name,
                    processes.at(*name).get_pid());
}

std::vector<std::string> list_process_names(const ClusterLayout& layout) {
  std::vector<std::string> names;
  if (!fs::exists(layout.get_run_directory())) return names;
  for (const auto& entry : fs::directory_iterator(layout.get_run_directory())) {
    if (entry.path().extension() == ".pid") {
      names.push_back(entry.path().stem());
    }
  }
  return names;
}

}  // namespace

Result<void> stop_cluster(const ClusterLayout& layout) {
  const std::vector<std::string> names = list_process_names(layout);
  ProcessMap replicas;
  ProcessMap block_servers;
  ProcessMap members;
  for (const std::string& name : names) {
    std::optional<Process> process = find_process(layout, name);
    if (!process.has_value()) continue;
    process->send_signal(SIGCONT);
    ProcessMap& processes = name.starts_with(kMetadataServerPrefix) ? replicas
                            : name.starts_with(kBlockServerPrefix)
                                ? block_servers
                                : members;
    processes.emplace(name, std::move(*process));
  }

  const Duration timeout =
      replicas.empty() ? kIsolatedTerminationTimeout : kTerminationTimeout;
  const std::array results = {terminate_processes(members, timeout),
                              terminate_processes(block_servers, timeout),
                              terminate_processes(replicas, timeout)};
  ASSIGN_OR_RETURN(const std::multiset<fs::path> mount_points,
                   list_fuse_mounts(layout.get_mount_directory()));
  for (const fs::path& mount_point : mount_points) {
    RETURN_IF_ERROR(detach_mount(mount_point));
  }
  for (const Result<void>& result : results) RETURN_IF_ERROR(result);
  for (const std::string& name : names) fs::remove(layout.get_pid_path(name));
  return {};
}

}  // namespace arenafs
