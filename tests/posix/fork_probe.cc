// Usage: fork_probe fork|_Fork|clone|syscall FILE
//
// Forks after each system call that the preload library makes on another
// thread, and exits with 1 if a child keeps a descriptor or a shared mapping.
#include <dlfcn.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdarg>
#include <cstring>
#include <string_view>
#include <thread>

namespace {

constexpr int kEndExitCode = 2;

// Above the program's own descriptors.
int first_free_number;
std::string_view function_name;

// Of the system calls on this thread until it is suspended. Zero is never.
thread_local int remaining_call_count;
std::atomic<bool> is_fork_requested;
std::atomic<bool> is_thread_suspended;

void require_condition(bool condition, const char* message) {
  if (condition) return;
  std::ignore = write(STDERR_FILENO, message, std::strlen(message));
  _exit(1);
}

// It allocates no memory, which a child of clone(2) cannot do.
bool has_mapping(const char* name) {
  static std::array<char, 1 << 20> text;
  const int descriptor = open("/proc/self/maps", O_RDONLY);
  size_t size = 0;
  for (ssize_t count = 1; count > 0; size += count) {
    count = read(descriptor, &text[size], text.size() - size);
    require_condition(count >= 0, "cannot read /proc/self/maps");
  }
  close(descriptor);
  return std::string_view(text.data(), size).find(name) !=
         std::string_view::npos;
}

bool has_descriptor(int required_flags) {
  for (int number = first_free_number; number < 1024; ++number) {
    const int flags = fcntl(number, F_GETFL);
    if (flags >= 0 && (flags & required_flags) == required_flags) return true;
  }
  return false;
}

void change_credentials() {
  require_condition(syscall(SYS_setuid, getuid()) == 0, "setuid failed");
}

int run_child(void* /*argument*/) {
  if (function_name != "fork") change_credentials();
  require_condition(!has_descriptor(0), "a child has inherited a descriptor\n");
  require_condition(!has_mapping("memfd:arenafs"),
                    "a child has inherited a mapping\n");
  _exit(0);
}

pid_t start_child() {
  alignas(16) static std::array<char, 1 << 18> stack;
  if (function_name == "clone")
    return clone(run_child, stack.data() + stack.size(), SIGCHLD, nullptr);
  pid_t process_id = 0;
  if (function_name == "syscall") {
    process_id =
        syscall(SYS_clone, SIGCHLD, nullptr, nullptr, nullptr, nullptr);
  } else {
    process_id = function_name == "fork" ? fork() : _Fork();
  }
  if (process_id == 0) run_child(nullptr);
  return process_id;
}

// Makes the library obtain each kind of resource.
void use_mount(const char* path, int file) {
  std::array<char, 4096> buffer{};
  require_condition(mkdir(path, 0) != 0, "mkdir(FILE) succeeded");
  require_condition(pread(file, buffer.data(), buffer.size(), 0) > 0,
                    "pread failed");
}

// Returns whether the thread made `call_count` system calls.
bool check_fork_after(int call_count, const char* path, int file) {
  bool is_reached = false;
  is_fork_requested = false;
  std::thread thread([&] {
    remaining_call_count = call_count;
    use_mount(path, file);
    change_credentials();
    is_reached = remaining_call_count == 0;
    is_fork_requested = true;
    is_fork_requested.notify_all();
  });
  is_fork_requested.wait(false);
  const pid_t process_id = start_child();
  is_thread_suspended = false;
  is_thread_suspended.notify_all();
  int status = -1;
  waitpid(process_id, &status, 0);
  thread.join();
  require_condition(status == 0, "a child failed");
  return is_reached;
}

}  // namespace

// The library makes its system calls through this symbol.
extern "C" int64_t intercept_system_call(int64_t number,
                                         ...) __asm__("syscall");
extern "C" int64_t intercept_system_call(int64_t number, ...) {
  static const auto next_function =
      reinterpret_cast<decltype(&intercept_system_call)>(
          dlsym(RTLD_NEXT, "syscall"));
  va_list list;
  va_start(list, number);
  std::array<uintptr_t, 6> values{};
  for (uintptr_t& value : values) value = va_arg(list, uintptr_t);
  va_end(list);
  // The fork waits for the suspended thread.
  if (number == SYS_clock_nanosleep) {
    is_thread_suspended = false;
    is_thread_suspended.notify_all();
  }
  const int64_t result = next_function(number, values[0], values[1], values[2],
                                       values[3], values[4], values[5]);
  if (number != SYS_futex && remaining_call_count > 0 &&
      --remaining_call_count == 0) {
    const int saved_errno = errno;
    is_thread_suspended = true;
    is_fork_requested = true;
    is_fork_requested.notify_all();
    is_thread_suspended.wait(true);
    errno = saved_errno;
  }
  return result;
}

int main(int argument_count, char** arguments) {
  require_condition(argument_count == 3, "expected 2 arguments");
  function_name = arguments[1];
  const char* const path = arguments[2];
  const int file = open(path, O_RDONLY);
  first_free_number = file + 1;
  // Without a cache lease, the library forwards the calls.
  while (!has_descriptor(O_PATH) || !has_mapping("memfd:arenafs-preload"))
    use_mount(path, file);
  change_credentials();
  int call_count = 1;
  // A process attaches to a block cache at most once per second.
  for (;; ++call_count) {
    const pid_t process_id = fork();
    if (process_id == 0)
      _exit(check_fork_after(call_count, path, file) ? 0 : kEndExitCode);
    int status = -1;
    waitpid(process_id, &status, 0);
    if (WEXITSTATUS(status) == kEndExitCode) break;
    require_condition(status == 0, "a step failed");
  }
  require_condition(call_count > 30, "the library made too few system calls");
}
