// An LD_PRELOAD library that blocks each read of /proc/TID/syscall while the
// file $ARENAFS_INSPECTION_STALL exists. Linux 6.12 to 6.17 block it for as
// long as the scheduler keeps the sleeping thread queued.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

constexpr useconds_t kPollIntervalMicroseconds = 10000;

bool must_stall(int descriptor) {
  static const char* const path = secure_getenv("ARENAFS_INSPECTION_STALL");
  std::error_code error;
  return access(path, F_OK) == 0 &&
         std::filesystem::read_symlink(
             "/proc/thread-self/fd/" + std::to_string(descriptor), error)
                 .filename() == "syscall";
}

}  // namespace

// The parameter names of the C library are reserved identifiers.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size,
                         off_t offset) {
  while (must_stall(descriptor)) usleep(kPollIntervalMicroseconds);
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}
