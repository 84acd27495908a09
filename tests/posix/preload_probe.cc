// Usage: preload_probe signals|vfork|fork|cancel|longjmp FILE ABSENT_PATH
//
// Makes calls in the states that Python cannot reach, and exits with 1 after a
// wrong result. FILE must be readable only by root, and hold its own path.
#include <fcntl.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csetjmp>
#include <csignal>
#include <fstream>
#include <string>
#include <string_view>
#include <thread>

namespace {

constexpr uid_t kUnprivilegedId = 65534;
constexpr int kSignalCount = 300;
constexpr int kChildCount = 30;

const char* file_path;
const char* absent_path;
std::atomic<int> signal_count;

// Safe in a signal handler and in a child of vfork(2).
void require_condition(bool condition, std::string_view message) {
  if (condition) return;
  syscall(SYS_write, STDERR_FILENO, message.data(), message.size());
  _exit(1);
}

void check_calls() {
  const std::string_view content = file_path;
  struct stat status {};
  require_condition(stat(file_path, &status) == 0 &&
                        static_cast<size_t>(status.st_size) == content.size(),
                    "stat(FILE) is wrong");
  require_condition(stat(absent_path, &status) != 0 && errno == ENOENT,
                    "stat(ABSENT_PATH) is wrong");
  std::array<char, 1024> buffer{};
  const int descriptor = open(file_path, O_RDONLY);
  require_condition(read(descriptor, buffer.data(), buffer.size() - 1) > 0 &&
                        content == buffer.data() && close(descriptor) == 0,
                    "the content of FILE is wrong");
}

void handle_signal(int /*signal_number*/) {
  const int saved_errno = errno;
  check_calls();
  errno = saved_errno;
  // One-shot, so that a slow handler cannot starve the interrupted call.
  const itimerval timer{.it_value = {.tv_usec = 50}};
  if (++signal_count < kSignalCount) setitimer(ITIMER_REAL, &timer, nullptr);
}

// Nearly every signal interrupts the library.
void check_signal_handlers() {
  require_condition(signal(SIGALRM, handle_signal) != SIG_ERR, "signal failed");
  handle_signal(SIGALRM);
  for (int index = 0; signal_count < kSignalCount; ++index) {
    require_condition(access(file_path, R_OK) == 0, "access(FILE) failed");
    if (index % 1000 == 0) check_calls();
  }
}

// Whether the library has a descriptor of a directory.
bool has_path_descriptor() {
  for (int number = 3; number < 1024; ++number) {
    const int flags = fcntl(number, F_GETFL);
    if (flags >= 0 && (flags & O_PATH) != 0) return true;
  }
  return false;
}

bool has_shared_memory() {
  std::ifstream stream("/proc/self/maps");
  for (std::string line; std::getline(stream, line);) {
    if (line.find("memfd:arenafs-preload") != std::string::npos) return true;
  }
  return false;
}

// The child has other descriptors and credentials than the state that it has
// inherited or, after vfork(2), shares.
[[noreturn]] void run_child(bool shares_memory) {
  const bool had_descriptor = !shares_memory && has_path_descriptor();
  require_condition(!had_descriptor,
                    "a child of fork(2) has inherited a descriptor");
  require_condition(shares_memory || !has_shared_memory(),
                    "a child of fork(2) has inherited a table");
  // Without a cache lease, the library forwards the calls.
  do {
    check_calls();
  } while (!shares_memory && !has_path_descriptor());
  syscall(SYS_close_range, 3, ~0U, 0);
  check_calls();
  require_condition(syscall(SYS_setuid, kUnprivilegedId) == 0, "setuid failed");
  require_condition(access(file_path, R_OK) != 0 && errno == EACCES &&
                        open(file_path, O_RDONLY) < 0 && errno == EACCES,
                    "an unprivileged child can read FILE");
  _exit(0);
}

void check_child(bool shares_memory) {
  // NOLINTBEGIN(clang-analyzer-*fork): programs make such calls after vfork.
  const pid_t process_id = shares_memory ? vfork() : fork();
  if (process_id == 0) run_child(shares_memory);
  // NOLINTEND(clang-analyzer-*fork)
  int status = -1;
  waitpid(process_id, &status, 0);
  require_condition(status == 0, "a child failed");
}

// Another thread is inside the library at most forks.
void check_children(bool shares_memory) {
  const std::jthread thread([](const std::stop_token& token) {
    while (!token.stop_requested()) {
      require_condition(access(file_path, R_OK) == 0, "access(FILE) failed");
    }
  });
  for (int index = 0; index < kChildCount; ++index) {
    check_child(shares_memory);
    check_calls();
  }
}

// Blocks in the open of a FIFO at ABSENT_PATH.
void* open_fifo(void* /*argument*/) {
  open(absent_path, O_RDONLY);
  require_condition(false, "the open of a FIFO has returned");
  return nullptr;
}

void cancel_open() {
  pthread_t thread{};
  pthread_create(&thread, nullptr, open_fifo, nullptr);
  usleep(50'000);
  pthread_cancel(thread);
  pthread_join(thread, nullptr);
}

// Whether the main thread sleeps in open_fifo()'s own system call.
bool is_main_thread_opening() {
  std::ifstream call("/proc/self/syscall");
  int64_t number = 0;
  std::string directory;
  std::string path;
  std::string flags;
  call >> number >> directory >> path >> flags;
  return number == SYS_openat && flags == "0x0";
}

void jump_out_of_open() {
  static sigjmp_buf target;
  require_condition(
      signal(SIGALRM, [](int) { siglongjmp(target, 1); }) != SIG_ERR,
      "signal failed");
  if (sigsetjmp(target, 1) != 0) return;
  // A timer could interrupt an earlier step on a slow machine.
  std::thread([main_thread = pthread_self()] {
    do {
      usleep(50'000);
    } while (!is_main_thread_opening());
    pthread_kill(main_thread, SIGALRM);
  }).detach();
  open_fifo(nullptr);
}

void check_abandoned_calls(void (*abandon_call)()) {
  require_condition(mkfifo(absent_path, S_IRUSR) == 0, "mkfifo failed");
  for (int index = 0; index < 10 || !has_path_descriptor(); ++index) {
    struct stat status {};
    require_condition(stat(absent_path, &status) == 0,
                      "stat of the FIFO failed");
    abandon_call();
  }
  require_condition(setuid(kUnprivilegedId) == 0, "setuid failed");
  require_condition(!has_path_descriptor() && !has_shared_memory(),
                    "an abandoned call has kept a descriptor or a table");
}

}  // namespace

int main(int argument_count, char** arguments) {
  require_condition(argument_count == 4, "expected 3 arguments");
  const std::string_view mode = arguments[1];
  file_path = arguments[2];
  absent_path = arguments[3];
  check_calls();
  if (mode == "signals") {
    check_signal_handlers();
  } else if (mode == "cancel" || mode == "longjmp") {
    check_abandoned_calls(mode == "cancel" ? cancel_open : jump_out_of_open);
  } else {
    check_children(mode == "vfork");
  }
}
