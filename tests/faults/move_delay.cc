// An LD_PRELOAD library that holds a mount's thread after its lookup has moved
// a directory, as if it had to wait for a CPU.
//
// The file $ARENAFS_DELAY_TRIGGER holds a name. A successful statx(2) of that
// name returns once the file has been removed.

#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>
#include <string>

namespace {

constexpr useconds_t kPollIntervalMicroseconds = 1000;

}  // namespace

extern "C" int delay_statx(int directory, const char* path, int flags,
                           unsigned mask, void* status) __asm__("statx");
extern "C" int delay_statx(int directory, const char* path, int flags,
                           unsigned mask, void* status) {
  static const char* const trigger_path =
      secure_getenv("ARENAFS_DELAY_TRIGGER");
  if (syscall(SYS_statx, directory, path, flags, mask, status) != 0) return -1;
  std::string name;
  if (trigger_path == nullptr || !(std::ifstream(trigger_path) >> name) ||
      name != path)
    return 0;
  while (access(trigger_path, F_OK) == 0) usleep(kPollIntervalMicroseconds);
  return 0;
}
