#pragma once

#include <sys/eventfd.h>

#include <functional>
#include <mutex>
#include <vector>

#include "system/descriptor.h"
#include "system/system_runtime.h"

namespace arenafs::tree_sync {

// Passes functions from any thread to the tasks of one runtime.
class Mailbox {
 public:
  // Thread-safe. An empty `function` ends run_functions().
  void post_function(std::function<void()> function);
  // Calls the functions in order.
  Task<Result<void>> run_functions(SystemRuntime& runtime);

 private:
  const Descriptor event_{eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)};
  std::mutex mutex_;
  std::vector<std::function<void()>> functions_;
};

}  // namespace arenafs::tree_sync
