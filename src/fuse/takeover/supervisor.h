// The process that was started for a mount lasts as long as the mount, through
// takeovers and, if requested, crashes. Service managers and PID files
// therefore need no update. It forwards SIGTERM and SIGINT to the current
// daemon, and exits with its status.
#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "fuse/own_mount.h"

namespace arenafs::fuse {

// Set in the environment of a daemon that takes over a mount.
inline constexpr const char* kSuccessorVariable = "ARENAFS_IS_SUCCESSOR";

// Returns a child of the supervisor `parent_id` other than a watchdog, or zero.
pid_t find_child_daemon(pid_t parent_id);

// The path that runs this program.
std::string get_executable_path();

// Runs `executable_path` with this process's arguments. It inherits the
// standard streams, and `descriptors` from number 3 on. With those it is a
// successor.
Result<pid_t> spawn_daemon(const std::string& executable_path,
                           const std::vector<int>& descriptors = {});

// Returns the exit code of the mount if this process is its supervisor, and
// nothing in a daemon. With `restarts`, a daemon that leaves a dead mount
// without a stop signal is replaced.
std::optional<int> try_run_supervisor(const std::string& mount_point,
                                      bool restarts);

// Ends this daemon after `successor_id`, which runs `executable_path`, has
// taken the mount. Without a supervisor, this process becomes one.
[[noreturn]] void exit_to_successor(pid_t successor_id,
                                    const std::string& executable_path);

// In a daemon with `restarts`, returns the dead mount that it must replace.
// That can have been unmounted since.
std::optional<MountLocation> find_replaced_mount(
    const std::string& mount_point);
// Returns the path of a mount that was inside `dead` when its daemon ended. No
// path reaches it, so a replacement would uncover the directory below it.
std::optional<std::string> find_lost_submount(const MountLocation& dead);
// The results of list_submount_parents() shortly before that end.
std::set<int> list_recent_submount_parents();
// The options of the dead mount that override the arguments.
std::vector<std::string> list_replaced_flags();

inline constexpr dev_t kNoDevice = 0;
// Tells the supervisor which mount needs a new daemon when this one ends.
void report_device(dev_t device);

}  // namespace arenafs::fuse
