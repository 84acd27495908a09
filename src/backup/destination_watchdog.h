#pragma once

#include <string>
#include <thread>

namespace arenafs::backup {

// Ends the process with an error if it is not destroyed within 10 s. It
// encloses one call on the destination of a backup, which cannot be cancelled.
class DestinationWatchdog {
 public:
  explicit DestinationWatchdog(std::string path);

 private:
  std::jthread thread_;
};

}  // namespace arenafs::backup
