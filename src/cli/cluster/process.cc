#include "cli/cluster/process.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <deque>
#include <fstream>

#include "config/local_file.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTeardownTimeout = 10s;
constexpr size_t kLogTailLineCount = 15;
constexpr std::streamoff kLogTailSize = 16 * kKiB;

// Returns an empty string if the file cannot be read.
std::string read_optional_file(const fs::path& path) {
  Result<std::string> contents = read_local_file(path, kGiB);
  return contents.has_error() ? "" : std::move(contents).get_value();
}

// Starts this executable in the cluster's directory, with default signal
// handling and no descriptors but the standard ones.
Result<pid_t> spawn_self(const ClusterLayout& layout,
                         std::vector<std::string> arguments,
                         int output_descriptor, int error_descriptor,
                         bool is_detached) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error_descriptor, STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null",
                                   O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawn_file_actions_addchdir_np(&actions,
                                       layout.get_directory().c_str());

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF |
                               (is_detached ? POSIX_SPAWN_SETSID : 0));

  // Under the tarball's launcher, /proc/self/exe is the loader.
  const char* launcher = std::getenv("ARENAFS_LAUNCHER");
  std::string executable =
      fs::canonical(launcher != nullptr ? launcher : "/proc/self/exe");
  std::vector<char*> argument_pointers = {executable.data()};
  for (std::string& argument : arguments) {
    argument_pointers.push_back(argument.data());
  }
  argument_pointers.push_back(nullptr);

  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, executable.c_str(), &actions, &attributes,
                  argument_pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) return pid;
  errno = error_number;
  return make_errno_error("run", executable);
}

// Replaces the file atomically. It need not survive a power loss.
Result<void> write_pid_file(const fs::path& path, pid_t pid) {
  const fs::path temporary_path = path.string() + ".new";
  std::ofstream stream(temporary_path);
  stream << pid << '\n';
  stream.close();
  if (stream.fail() || rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_error("write", path);
  }
  return {};
}

std::string read_memory_file(int descriptor) {
  return read_optional_file(fmt::format("/proc/self/fd/{}", descriptor));
}

}  // namespace

std::optional<Process> Process::open(pid_t pid) {
  const auto descriptor = static_cast<int>(syscall(SYS_pidfd_open, pid, 0));
  if (descriptor < 0) return std::nullopt;
  return Process(pid, descriptor);
}

Process::~Process() {
  if (descriptor_ >= 0) close(descriptor_);
}

void Process::send_signal(int signal_number) const {
  syscall(SYS_pidfd_send_signal, descriptor_, signal_number, nullptr, 0);
}

bool Process::wait_for_exit(Clock::time_point deadline) const {
  const auto timeout = std::chrono::ceil<std::chrono::milliseconds>(
      std::max<Duration>(deadline - Clock::now(), 0s));
  pollfd entry{.fd = descriptor_, .events = POLLIN};
  return poll(&entry, 1, static_cast<int>(timeout.count())) == 1;
}

bool Process::is_paused() const {
  const std::string status = absl::AsciiStrToLower(
      read_optional_file(fmt::format("/proc/{}/status", pid_)));
  return absl::StrContains(status, "\nstate:\tt");
}

std::optional<Process> find_process(const ClusterLayout& layout,
                                    const std::string& name) {
  pid_t pid = 0;
  if (!absl::SimpleAtoi(read_optional_file(layout.get_pid_path(name)), &pid)) {
    return std::nullopt;
  }
  std::optional<Process> process = Process::open(pid);
  if (!process.has_value()) return std::nullopt;

  const fs::path process_directory = fmt::format("/proc/{}", pid);
  const Clock::time_point deadline = Clock::now() + kTeardownTimeout;
  do {
    const std::string command_line =
        read_optional_file(process_directory / "cmdline");
    std::error_code error;
    const fs::path working_directory =
        fs::read_symlink(process_directory / "cwd", error);
    const bool is_in_cluster = working_directory == layout.get_directory();
    if (error != std::errc::no_such_file_or_directory &&
        !(is_in_cluster && command_line.empty())) {
      const std::string name_arguments =
          fmt::format("{0}--name{0}{1}{0}", '\0', name);
      if (is_in_cluster && absl::StrContains(command_line, name_arguments))
        return process;
      break;
    }
    // The main thread is exiting, and the others can still hold ports and
    // locks. Or the process is in the execve(2) that ends a takeover.
  } while (!process->wait_for_exit(Clock::now() + 10ms) &&
           Clock::now() < deadline);
  return std::nullopt;
}

Result<Process> start_process(const ClusterLayout& layout,
                              const ProcessSpec& spec) {
  const fs::path log_path = layout.get_log_path(spec.name);
  const int log_descriptor =
      open(log_path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  if (log_descriptor < 0) return make_errno_error("open", log_path);
  const absl::Cleanup close_log = [&] { close(log_descriptor); };

  std::vector<std::string> arguments = {
      spec.command, "--config", layout.get_config_path(), "--name", spec.name};
  if (!spec.mount_point.empty()) arguments.push_back(spec.mount_point);
  // A signal before the PID file is written would leave an unlisted process.
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_BLOCK, &all_signals, &previous_signals);
  const absl::Cleanup restore_signals = [&] {
    pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  };
  ASSIGN_OR_RETURN(const pid_t pid,
                   spawn_self(layout, std::move(arguments), log_descriptor,
                              log_descriptor, /*is_detached=*/true));
  // The child is not reaped, so `pid` cannot be reused yet.
  absl::Cleanup kill_child = [pid] { kill(pid, SIGKILL); };
  std::optional<Process> process = Process::open(pid);
  if (!process.has_value()) return make_errno_error("watch", spec.name);
  RETURN_IF_ERROR(write_pid_file(layout.get_pid_path(spec.name), pid));
  std::move(kill_child).Cancel();
  return std::move(*process);
}

Result<std::string> run_subcommand(const ClusterLayout& layout,
                                   const std::vector<std::string>& arguments) {
  const int output_descriptor = memfd_create("stdout", MFD_CLOEXEC);
  const int error_descriptor = memfd_create("stderr", MFD_CLOEXEC);
  const absl::Cleanup close_descriptors = [&] {
    close(output_descriptor);
    close(error_descriptor);
  };
  if (output_descriptor < 0 || error_descriptor < 0) {
    return make_errno_error("capture the output of", arguments.front());
  }
  ASSIGN_OR_RETURN(const pid_t pid,
                   spawn_self(layout, arguments, output_descriptor,
                              error_descriptor, /*is_detached=*/false));
  int wait_status = 0;
  if (waitpid(pid, &wait_status, 0) != pid) {
    return make_errno_error("wait for", arguments.front());
  }
  if (wait_status == 0) return read_memory_file(output_descriptor);

  std::string message(absl::StripPrefix(
      absl::StripAsciiWhitespace(read_memory_file(error_descriptor)),
      "arenafs: "));
  if (WIFSIGNALED(wait_status)) {
    message += fmt::format(" (signal {})", WTERMSIG(wait_status));
  }
  return make_error(ErrorCode::kFailedPrecondition, "{}: {}", arguments.front(),
                    message);
}

std::string format_log_tail(const ClusterLayout& layout,
                            const std::string& name) {
  const fs::path path = layout.get_log_path(name);
  std::ifstream stream(path, std::ios::ate);
  stream.seekg(std::max<std::streamoff>(stream.tellg() - kLogTailSize, 0));
  std::deque<std::string> lines;
  for (std::string line; std::getline(stream, line);) {
    lines.push_back(line);
    if (lines.size() > kLogTailLineCount) lines.pop_front();
  }
  lines.push_front(fmt::format("{} ends with:", path.string()));
  return absl::StrJoin(lines, "\n  ");
}

}  // namespace arenafs
