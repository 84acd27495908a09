#include "system/descriptor_table.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

#include "system/descriptor.h"

namespace arenafs {

void reserve_descriptor_table() {
  constexpr rlim_t kReservedCount = 16384;
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  const int last_number =
      static_cast<int>(std::min(limit.rlim_cur, kReservedCount)) - 1;
  // The table never shrinks. After a failure it grows on demand.
  const Descriptor copy(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, last_number));
}

}  // namespace arenafs
