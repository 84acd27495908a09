#include "cli/sync/mailbox.h"

#include <fcntl.h>

#include <utility>

#include "system/event_loop.h"

namespace arenafs::tree_sync {

void Mailbox::post_function(std::function<void()> function) {
  const std::scoped_lock lock(mutex_);
  // The event is never read: each write is a new edge.
  if (functions_.empty()) eventfd_write(event_.get(), 1);
  functions_.push_back(std::move(function));
}

Task<Result<void>> Mailbox::run_functions(SystemRuntime& runtime) {
  CO_ASSIGN_OR_RETURN(const auto event,
                      runtime.get_event_loop().watch(
                          Descriptor(fcntl(event_.get(), F_DUPFD_CLOEXEC, 0))));
  for (std::vector<std::function<void()>> batch;; batch.clear()) {
    {
      const std::scoped_lock lock(mutex_);
      batch.swap(functions_);
    }
    for (const std::function<void()>& function : batch) {
      if (!function) co_return {};
      function();
    }
    co_await event->input.changed.wait();
  }
}

}  // namespace arenafs::tree_sync
