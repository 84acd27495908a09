#include "fuse/takeover/supervisor.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <atomic>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/units.h"
#include "fuse/mount_points.h"
#include "fuse/transport/connection_watchdog.h"
#include "fuse/transport/dead_mount.h"
#include "fuse/transport/mount_copies.h"
#include "system/descriptor.h"
#include "system/system_runtime.h"

namespace arenafs::fuse {
namespace {

// In a daemon, the ID of its supervisor.
constexpr const char* kSupervisorVariable = "ARENAFS_SUPERVISOR_PID";
// In a former daemon that becomes the supervisor, the ID of its successor.
constexpr const char* kDaemonVariable = "ARENAFS_DAEMON_PID";
// In a daemon whose supervisor restarts it, "DEVICE:PATH" of the dead mount, or
// an empty string.
constexpr const char* kDeadMountVariable = "ARENAFS_DEAD_MOUNT";
// There too, the result of read_mount_flags() for the last daemon's mount.
constexpr const char* kFlagsVariable = "ARENAFS_DEAD_MOUNT_FLAGS";
// There too, if it exists, the path of a recent mount inside that one.
constexpr const char* kSubmountVariable = "ARENAFS_DEAD_MOUNT_SUBMOUNT";
// There too, recent results of list_submount_parents(), separated by commas.
constexpr const char* kParentsVariable = "ARENAFS_DEAD_MOUNT_SUBMOUNT_PARENTS";
constexpr int kFirstInheritedDescriptor = 3;
constexpr Duration kMinRestartDelay = 100ms;
constexpr Duration kMaxRestartDelay = 5s;

pid_t read_process_variable(const char* name) {
  const char* text = std::getenv(name);
  pid_t process_id = 0;
  return text != nullptr && absl::SimpleAtoi(text, &process_id) ? process_id
                                                                : 0;
}

// The arguments and the environment for execve(2).
struct Command {
  Command(const std::string& executable_path, std::vector<std::string> added)
      : arguments{executable_path}, variables(std::move(added)) {
    // The tarball's launcher puts the loader's arguments first.
    std::ifstream file("/proc/self/cmdline");
    for (std::string text; std::getline(file, text, '\0');) {
      if (arguments.size() > 1 || text == "mount") arguments.push_back(text);
    }
    for (char** entry = environ; *entry != nullptr; ++entry) {
      const std::string_view text = *entry;
      if (!text.starts_with("ARENAFS_LAUNCHER=") &&
          !text.starts_with(kSupervisorVariable) &&
          !text.starts_with(kSuccessorVariable))
        variables.emplace_back(text);
    }
  }

  static std::vector<char*> list_pointers(std::vector<std::string>& texts) {
    std::vector<char*> pointers(texts.size() + 1);
    std::ranges::transform(texts, pointers.begin(),
                           [](std::string& text) { return text.data(); });
    return pointers;
  }

  std::vector<std::string> arguments;
  std::vector<std::string> variables;
};

// A daemon sends these with the ID of its successor, and with its device.
int get_successor_signal() { return SIGRTMIN; }
int get_device_signal() { return SIGRTMIN + 1; }

sigset_t prepare_supervision() {
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number :
       {SIGTERM, SIGINT, SIGCHLD, get_successor_signal(), get_device_signal()})
    sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

class Supervisor {
 public:
  // Returns the wait status of the last successor of `daemon_id`.
  int wait_for_daemon(pid_t daemon_id) {
    while (true) {
      int status = 0;
      const pid_t exited_id = waitpid(-1, &status, WNOHANG);
      // A daemon names its successor before it exits.
      daemon_id = handle_signals(daemon_id, exited_id > 0 ? 0s : 1s);
      if (exited_id < 0) return W_EXITCODE(EXIT_FAILURE, 0);
      if (exited_id == 0) sample_submount();
      if (exited_id != daemon_id) continue;
      // After a crash in a takeover, the successor can have the mount.
      daemon_id = status == 0 ? 0 : find_child_daemon(getpid());
      if (daemon_id == 0) return status;
      if (is_stopping_) kill(daemon_id, SIGTERM);
    }
  }

  // Waits up to `timeout` for the first one. Returns the current daemon.
  pid_t handle_signals(pid_t daemon_id, Duration timeout) {
    timespec time{timeout / 1s, (timeout % 1s).count()};
    for (siginfo_t info; sigtimedwait(&signals_, &info, &time) > 0; time = {}) {
      if (info.si_signo == SIGCHLD) continue;
      if (info.si_signo == get_device_signal()) {
        device_ = static_cast<uint32_t>(info.si_value.sival_int);
        continue;
      }
      if (info.si_signo != get_successor_signal()) {
        is_stopping_ = true;
      } else if (info.si_pid == daemon_id) {
        daemon_id = info.si_value.sival_int;
      }
      if (is_stopping_ && daemon_id != 0) kill(daemon_id, SIGTERM);
    }
    return daemon_id;
  }

  // Ends early only at a stop signal.
  void wait_for_stop(Duration timeout) {
    using Clock = std::chrono::steady_clock;
    const Clock::time_point deadline = Clock::now() + timeout;
    for (; !is_stopping_ && timeout > 0s; timeout = deadline - Clock::now())
      handle_signals(/*daemon_id=*/0, timeout);
  }

  bool is_stopping() const { return is_stopping_; }
  // Returns the last result of report_device() since the previous call.
  std::optional<dev_t> take_device() { return std::exchange(device_, {}); }
  // Returns a mount that was inside the daemon's about 1 s before its end.
  std::optional<std::string> take_submount() {
    const auto [older, newer] = std::exchange(submount_samples_, {});
    return newer ? newer : older;
  }
  // Returns the copies of the daemon's mount that had a submount at that time.
  std::set<int> take_submount_parents() {
    auto [older, newer] = std::exchange(parent_samples_, {});
    older.merge(newer);
    return older;
  }

 private:
  // If a lookup is in progress when the connection ends, the kernel detaches
  // the mounts on that name. The latest sample can follow that.
  void sample_submount() {
    const auto now = std::chrono::steady_clock::now();
    if (!device_ || now < sample_time_ + 1s) return;
    sample_time_ = now;
    submount_samples_ = {submount_samples_.second, find_submount(*device_)};
    parent_samples_ = {parent_samples_.second, list_submount_parents(*device_)};
  }

  const sigset_t signals_ = prepare_supervision();
  bool is_stopping_ = false;
  std::optional<dev_t> device_;
  std::chrono::steady_clock::time_point sample_time_;
  std::pair<std::optional<std::string>, std::optional<std::string>>
      submount_samples_;
  std::pair<std::set<int>, std::set<int>> parent_samples_;
};

// Returns the wait status.
int run_daemon(Supervisor& supervisor, const std::string& executable_path,
               const std::optional<MountLocation>& dead) {
  setenv(kDeadMountVariable,
         dead ? fmt::format("{}:{}", dead->device, dead->path).c_str() : "",
         /*replace=*/1);
  const Result<pid_t> daemon_id = spawn_daemon(executable_path);
  if (!daemon_id.has_error())
    return supervisor.wait_for_daemon(daemon_id.get_value());
  spdlog::error("{}", daemon_id.get_error().message);
  return W_EXITCODE(EXIT_FAILURE, 0);
}

// The previous daemon is the parent until it has exited. Returns false if the
// supervisor has ended, because its ID can have been reused.
bool wait_for_adoption(pid_t supervisor_id) {
  for (int count = 0; count < 1000 && getppid() != supervisor_id; ++count)
    std::this_thread::sleep_for(10ms);
  return getppid() == supervisor_id;
}

int convert_to_exit_code(int status) {
  return WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status);
}

// Unlike get_executable_path(), it follows a later change of a symbolic link.
std::string get_start_path() {
  const char* launcher = std::getenv("ARENAFS_LAUNCHER");
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const char* started = reinterpret_cast<const char*>(getauxval(AT_EXECFN));
  const std::string path =
      std::filesystem::absolute(launcher != nullptr ? launcher : started);
  // These name a descriptor or a process.
  return path.starts_with("/proc/") || path.starts_with("/dev/fd/")
             ? get_executable_path()
             : path;
}

// `device` is empty if the daemon has ended before it could report one.
// Leaves only the lowest of a stack of dead mounts, which so stays bounded.
std::optional<MountLocation> locate_dead_mount(std::optional<dev_t> device,
                                               const std::string& path) {
  std::optional<MountLocation> dead =
      device ? find_mount(*device, path) : find_dead_mount(path);
  if (device && dead)
    setenv(kFlagsVariable, read_mount_flags(*dead).c_str(), /*replace=*/1);
  while (dead && is_dead_mount(*dead)) {
    const std::optional<dev_t> covered = find_covered_device(dead->device);
    if (covered) detach_dead_mount(*dead);
    if (!covered || dead->is_at_path()) return dead;
    dead->device = *covered;
  }
  return std::nullopt;
}

int run_daemons(std::string mount_point) {
  // The caller's locks, pipes and files must not last as long as the mount.
  close_range(kFirstInheritedDescriptor, ~0U, /*flags=*/0);
  Supervisor supervisor;
  const std::string executable_path = get_start_path();
  std::optional<MountLocation> dead = locate_dead_mount({}, mount_point);
  for (Duration delay = kMinRestartDelay;;
       delay = std::min(2 * delay, kMaxRestartDelay)) {
    const auto start_time = std::chrono::steady_clock::now();
    const int code =
        convert_to_exit_code(run_daemon(supervisor, executable_path, dead));
    if (std::chrono::steady_clock::now() - start_time > kMaxRestartDelay)
      delay = kMinRestartDelay;
    const std::optional<dev_t> device = supervisor.take_device();
    const std::optional<MountLocation> replaced =
        std::exchange(dead, locate_dead_mount(device, mount_point));
    if (!dead) {
      // Before Linux 6.5, it can have stayed below the mount that has ended.
      if (replaced) detach_dead_mount(*replaced);
      return code;
    }
    mount_point = dead->path;
    if (const std::optional<std::string> path = supervisor.take_submount())
      setenv(kSubmountVariable, path->c_str(), /*replace=*/1);
    if (device) {
      setenv(kParentsVariable,
             absl::StrJoin(supervisor.take_submount_parents(), ",").c_str(),
             /*replace=*/1);
    }
    if (!supervisor.is_stopping()) {
      spdlog::error("the daemon has ended with exit_code={}; mounting {} again",
                    code, mount_point);
      supervisor.wait_for_stop(delay);
    }
    if (supervisor.is_stopping()) detach_dead_mount(*dead);
    // An unmount ends the restarts.
    if (!is_dead_mount(*dead)) return code;
  }
}

}  // namespace

pid_t find_child_daemon(pid_t parent_id) {
  std::ifstream children(fmt::format("/proc/{0}/task/{0}/children", parent_id));
  for (pid_t child_id = 0; children >> child_id;) {
    std::string name;
    std::ifstream(fmt::format("/proc/{}/comm", child_id)) >> name;
    if (name != ConnectionWatchdog::kProcessName) return child_id;
  }
  return 0;
}

std::string get_executable_path() {
  // Under the tarball's launcher, /proc/self/exe is the loader.
  const char* launcher = std::getenv("ARENAFS_LAUNCHER");
  return std::filesystem::canonical(launcher != nullptr ? launcher
                                                        : "/proc/self/exe");
}

Result<pid_t> spawn_daemon(const std::string& executable_path,
                           const std::vector<int>& descriptors) {
  const pid_t supervisor_id = read_process_variable(kSupervisorVariable);
  std::vector variables{
      fmt::format("{}={}", kSupervisorVariable,
                  supervisor_id != 0 ? supervisor_id : getpid())};
  if (!descriptors.empty())
    variables.push_back(fmt::format("{}=1", kSuccessorVariable));
  Command command(executable_path, std::move(variables));

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  const int end_number = kFirstInheritedDescriptor + descriptors.size();
  // No copy has the number of a target.
  std::vector<Descriptor> copies;
  for (int number = kFirstInheritedDescriptor; const int source : descriptors) {
    copies.emplace_back(fcntl(source, F_DUPFD_CLOEXEC, end_number));
    posix_spawn_file_actions_adddup2(&actions, copies.back().get(), number++);
  }
  posix_spawn_file_actions_addclosefrom_np(&actions, end_number);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, executable_path.c_str(), &actions, &attributes,
                  Command::list_pointers(command.arguments).data(),
                  Command::list_pointers(command.variables).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) return process_id;
  return make_error(ErrorCode::kIoError, "cannot run {}: {}", executable_path,
                    describe_errno(error_number));
}

std::optional<int> try_run_supervisor(const std::string& mount_point,
                                      bool restarts) {
  if (const pid_t daemon_id = read_process_variable(kDaemonVariable))
    return convert_to_exit_code(Supervisor().wait_for_daemon(daemon_id));
  if (!restarts || read_process_variable(kSupervisorVariable) != 0) return {};
  return run_daemons(mount_point);
}

void exit_to_successor(pid_t successor_id, const std::string& executable_path) {
  const pid_t supervisor_id = read_process_variable(kSupervisorVariable);
  if (supervisor_id == 0) prepare_supervision();
  // The other threads take signals until this process ends or is replaced.
  static std::atomic<pid_t> target_id;
  target_id = successor_id;
  for (const int number : {SIGTERM, SIGINT})
    std::signal(number, [](int) { kill(target_id, SIGTERM); });
  if (SystemRuntime::has_stop_signal()) kill(successor_id, SIGTERM);
  if (supervisor_id == 0) {
    Command command(executable_path,
                    {fmt::format("{}={}", kDaemonVariable, successor_id)});
    execve(executable_path.c_str(),
           Command::list_pointers(command.arguments).data(),
           Command::list_pointers(command.variables).data());
  } else if (wait_for_adoption(supervisor_id)) {
    sigqueue(supervisor_id, get_successor_signal(),
             {.sival_int = successor_id});
  }
#ifdef __SANITIZE_THREAD__
  // No thread is joined here, and the sanitizer's _exit() would report the idle
  // ones that have exited.
  syscall(SYS_exit_group, EXIT_SUCCESS);
#endif
  _exit(EXIT_SUCCESS);
}

std::optional<MountLocation> find_replaced_mount(
    const std::string& mount_point) {
  // A supervisor of version 0.6.0 names none.
  const char* text = std::getenv(kDeadMountVariable);
  if (text == nullptr) return find_dead_mount(mount_point);
  const std::pair<std::string, std::string> fields =
      absl::StrSplit(text, absl::MaxSplits(':', 1));
  MountLocation dead{.path = fields.second};
  if (!absl::SimpleAtoi(fields.first, &dead.device)) return std::nullopt;
  return dead;
}

std::optional<std::string> find_lost_submount(const MountLocation& dead) {
  const char* path = std::getenv(kSubmountVariable);
  return path != nullptr ? path : find_submount(dead);
}

std::set<int> list_recent_submount_parents() {
  const char* text = std::getenv(kParentsVariable);
  std::set<int> mount_ids;
  for (const auto field : absl::StrSplit(text != nullptr ? text : "", ',')) {
    if (int mount_id = 0; absl::SimpleAtoi(field, &mount_id))
      mount_ids.insert(mount_id);
  }
  return mount_ids;
}

std::vector<std::string> list_replaced_flags() {
  const char* text = std::getenv(kFlagsVariable);
  return absl::StrSplit(text != nullptr ? text : "", ',', absl::SkipEmpty());
}

void report_device(dev_t device) {
  const pid_t supervisor_id = read_process_variable(kSupervisorVariable);
  if (std::getenv(kDeadMountVariable) != nullptr &&
      getppid() == supervisor_id) {
    sigqueue(supervisor_id, get_device_signal(),
             {.sival_int = static_cast<int>(device)});
  }
}

}  // namespace arenafs::fuse
