// An LD_PRELOAD library that stalls the disks of a process. While the file
// $ARENAFS_STALL_DIRECTORY/PID exists, a call blocks if its byte count (0 for a
// sync) is at least the number in that file. It then appends a line to the
// file.

#include <dlfcn.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstdarg>
#include <cstdlib>
#include <fstream>
#include <string>

namespace {

constexpr useconds_t kPollIntervalMicroseconds = 5000;

void wait_while_stalled(size_t byte_count) {
  static const char* const directory = secure_getenv("ARENAFS_STALL_DIRECTORY");
  if (directory == nullptr) return;
  const std::string path =
      std::string(directory) + "/" + std::to_string(getpid());
  // This mode does not create the file.
  std::fstream file(path, std::ios::in | std::ios::out);
  size_t min_byte_count = 0;
  if (!(file >> min_byte_count) || byte_count < min_byte_count) return;
  file.seekp(0, std::ios::end) << "blocked\n" << std::flush;
  while (access(path.c_str(), F_OK) == 0) usleep(kPollIntervalMicroseconds);
}

}  // namespace

// The parameter names of the C library are reserved identifiers.
// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pwrite(int descriptor, const void* data, size_t size,
                          off_t offset) {
  wait_while_stalled(size);
  return syscall(SYS_pwrite64, descriptor, data, size, offset);
}

extern "C" int fdatasync(int descriptor) {
  wait_while_stalled(0);
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

extern "C" int fsync(int descriptor) {
  wait_while_stalled(0);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

// The C library has no function for io_submit.
extern "C" ssize_t syscall(ssize_t number, ...) noexcept {
  static const auto call_system =
      reinterpret_cast<decltype(&syscall)>(dlsym(RTLD_NEXT, "syscall"));
  std::array<void*, 6> arguments{};
  va_list list;
  va_start(list, number);
  for (void*& argument : arguments) argument = va_arg(list, void*);
  va_end(list);
  if (number == SYS_io_submit) {
    wait_while_stalled((*static_cast<iocb**>(arguments[2]))->aio_nbytes);
  }
  // A reconfiguration syncs the file system.
  if (number == SYS_fsconfig) wait_while_stalled(0);
  return call_system(number, arguments[0], arguments[1], arguments[2],
                     arguments[3], arguments[4], arguments[5]);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
