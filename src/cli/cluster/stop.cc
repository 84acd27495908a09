#include "cli/cluster/stop.h"

#include <csignal>
#include <map>

#include "cli/cluster/mount_table.h"
#include "cli/cluster/process.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

using ProcessMap = std::map<std::string, Process>;

// The time between SIGTERM and SIGKILL.
constexpr Duration kTerminationTimeout = 10s;
// The same for members that have no replica to commit their writes to.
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
  ProcessMap servers;
  ProcessMap members;
  bool has_replica = false;
  for (const std::string& name : names) {
    std::optional<Process> process = find_process(layout, name);
    if (!process.has_value()) continue;
    process->send_signal(SIGCONT);
    const bool is_replica = name.starts_with(kMetadataServerPrefix);
    has_replica |= is_replica;
    (is_replica || name.starts_with(kBlockServerPrefix) ? servers : members)
        .emplace(name, std::move(*process));
  }

  const Result<void> member_result = terminate_processes(
      members, has_replica ? kTerminationTimeout : kIsolatedTerminationTimeout);
  const Result<void> server_result =
      terminate_processes(servers, kTerminationTimeout);
  ASSIGN_OR_RETURN(const std::multiset<fs::path> mount_points,
                   list_fuse_mounts(layout.get_mount_directory()));
  for (const fs::path& mount_point : mount_points) {
    RETURN_IF_ERROR(detach_mount(mount_point));
  }
  if (member_result.has_error()) return member_result.get_error();
  if (server_result.has_error()) return server_result.get_error();
  for (const std::string& name : names) fs::remove(layout.get_pid_path(name));
  return {};
}

}  // namespace arenafs
