#pragma once

#include <map>
#include <optional>

#include "system/descriptor.h"

namespace arenafs {

// Memfds that the daemon no longer uses. It cannot free the pages of a sealed
// one, so they are its cost until the last process has unmapped and closed it.
class RetiredMemory {
 public:
  struct Usage {
    uid_t uid = 0;
    uint64_t size = 0;
  };

  // Does nothing if the kernel grants no inotify(7) watch.
  void add_memory(int descriptor, Usage usage);
  // Returns those that still exist, by their watch descriptor.
  const std::map<int, Usage>& poll_usage();

 private:
  std::optional<Descriptor> notifier_;
  std::map<int, Usage> usage_by_watch_;
};

}  // namespace arenafs
