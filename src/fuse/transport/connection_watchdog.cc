#include "fuse/transport/connection_watchdog.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "fuse/transport/detached_mount.h"

namespace arenafs::fuse {
namespace {

constexpr const char* kControlDirectory = "/sys/fs/fuse/connections";
// The kernel's MINORBITS.
constexpr unsigned kMinorBitCount = 20;
// No service manager or terminal sends it.
constexpr int kParentExitSignal = SIGVTALRM;

// The descriptor has no effect once the connection has ended, even if another
// one gets the same `device`.
Descriptor open_abort_file(dev_t device) {
  const std::string name =
      fmt::format("{}/abort", major(device) << kMinorBitCount | minor(device));
  const std::string path = fmt::format("{}/{}", kControlDirectory, name);
  Descriptor file(open(path.c_str(), O_WRONLY | O_CLOEXEC));
  if (file.get() >= 0) return file;
  // A container rarely has the file system.
  const Descriptor root = create_detached_mount("fusectl");
  if (root.get() < 0) return file;
  return Descriptor(openat(root.get(), name.c_str(), O_WRONLY | O_CLOEXEC));
}

// Makes only async-signal-safe calls. Requires that all signals are blocked.
[[noreturn]] void watch_parent(pid_t parent_id, int abort_descriptor) {
  prctl(PR_SET_PDEATHSIG, kParentExitSignal);
  // Survives a signal to the daemon's process group.
  setsid();
  std::ignore = chdir("/");
  dup2(abort_descriptor, STDIN_FILENO);
  close_range(STDIN_FILENO + 1, ~0U, /*flags=*/0);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, kParentExitSignal);
  while (getppid() == parent_id && sigwaitinfo(&signals, nullptr) < 0) {
  }
  std::ignore = write(STDIN_FILENO, "1", 1);
  _exit(0);
}

}  // namespace

Result<std::unique_ptr<ConnectionWatchdog>> ConnectionWatchdog::start_process(
    dev_t device) {
  const Descriptor abort_file = open_abort_file(device);
  if (abort_file.get() < 0) {
    return make_error(ErrorCode::kIoError,
                      "cannot open the connection's abort file in {}: {}",
                      kControlDirectory, describe_errno(errno));
  }
  std::unique_ptr<ConnectionWatchdog> watchdog(new ConnectionWatchdog());
  try {
    watchdog->thread_ = std::thread(&ConnectionWatchdog::supervise_process,
                                    watchdog.get(), abort_file.get());
    watchdog->started_.acquire();
  } catch (const std::system_error& error) {
    watchdog->error_number_ = error.code().value();
  }
  if (watchdog->error_number_ == 0) return watchdog;
  return make_error(ErrorCode::kIoError, "cannot start the watchdog: {}",
                    describe_errno(watchdog->error_number_));
}

ConnectionWatchdog::~ConnectionWatchdog() {
  stop_requested_.release();
  if (thread_.joinable()) thread_.join();
}

void ConnectionWatchdog::supervise_process(int abort_descriptor) {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  // The process inherits it.
  prctl(PR_SET_NAME, kProcessName);
  const pid_t parent_id = getpid();
  const pid_t process_id = fork();
  if (process_id == 0) watch_parent(parent_id, abort_descriptor);
  if (process_id < 0) error_number_ = errno;
  started_.release();
  if (process_id < 0) return;
  stop_requested_.acquire();
  kill(process_id, SIGKILL);
  waitpid(process_id, nullptr, 0);
}

}  // namespace arenafs::fuse
