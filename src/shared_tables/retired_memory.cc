#include "shared_tables/retired_memory.h"

#include <sys/inotify.h>

namespace arenafs {

void RetiredMemory::add_memory(int descriptor, Usage usage) {
  if (!notifier_ || notifier_->get() < 0) {
    notifier_.emplace(inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  }
  const int watch = inotify_add_watch(
      notifier_->get(), fmt::format("/proc/self/fd/{}", descriptor).c_str(),
      IN_DELETE_SELF);
  if (watch >= 0) usage_by_watch_[watch] = usage;
}

const std::map<int, RetiredMemory::Usage>& RetiredMemory::poll_usage() {
  // These events have no name.
  inotify_event event{};
  while (!usage_by_watch_.empty() &&
         read(notifier_->get(), &event, sizeof(event)) > 0) {
    usage_by_watch_.erase(event.wd);
  }
  // A user has few inotify instances, and a machine can have many mounts.
  if (usage_by_watch_.empty()) notifier_.reset();
  return usage_by_watch_;
}

}  // namespace arenafs
