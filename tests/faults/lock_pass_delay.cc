// An LD_PRELOAD library that delays the call by which a mount passes an inode's
// lock, as if its thread had to wait for a CPU.

#include <sys/syscall.h>
#include <unistd.h>

namespace {

constexpr useconds_t kDelayMicroseconds = 30'000;

}  // namespace

extern "C" int removexattr(const char* path, const char* name) {
  usleep(kDelayMicroseconds);
  return static_cast<int>(syscall(SYS_removexattr, path, name));
}
