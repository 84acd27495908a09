// An LD_PRELOAD library that stalls the disks of a process. Writes and syncs
// block while the file $ARENAFS_STALL_DIRECTORY/PID exists. Each call that
// blocks appends a line with its byte count, or 0 for a sync, to that file.

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <string>

namespace {

constexpr useconds_t kPollIntervalMicroseconds = 5000;

void wait_while_stalled(size_t byte_count) {
  static const char* const directory = secure_getenv("ARENAFS_STALL_DIRECTORY");
  if (directory == nullptr) return;
  const std::string path =
      std::string(directory) + "/" + std::to_string(getpid());
  const int descriptor = open(path.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC);
  if (descriptor < 0) return;
  const std::string line = std::to_string(byte_count) + "\n";
  if (write(descriptor, line.data(), line.size()) < 0) std::abort();
  close(descriptor);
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
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
