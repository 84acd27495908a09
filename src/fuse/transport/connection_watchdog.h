#pragma once

#include <sys/types.h>

#include <memory>
#include <semaphore>
#include <thread>

#include "base/result.h"
#include "system/descriptor.h"

namespace arenafs::fuse {

// A child process that aborts the FUSE connection if the daemon is killed.
//
// The kernel ends a connection when its device is closed. But an invalidation
// waits uninterruptibly for pages whose requests a killed daemon never answers,
// and its thread keeps the device open.
class ConnectionWatchdog {
 public:
  static constexpr const char* kProcessName = "fuse-watchdog";

  // `device` is that of the mount. Blocks. Needs a mounted fusectl file system,
  // or CAP_SYS_ADMIN.
  static Result<std::unique_ptr<ConnectionWatchdog>> start_process(
      dev_t device);

  // Ends the process without an abort.
  ~ConnectionWatchdog();

 private:
  ConnectionWatchdog() = default;

  // Returns at the destruction. The process watches the calling thread.
  void supervise_process(int abort_descriptor);

  // The errno of fork(2).
  int error_number_ = 0;
  std::binary_semaphore started_{0};
  std::binary_semaphore stop_requested_{0};
  std::thread thread_;
};

}  // namespace arenafs::fuse
