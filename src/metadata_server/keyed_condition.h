#pragma once

#include <map>

#include "runtime/synchronization.h"

namespace arenafs::metadata_server {

// One condition variable per key, allocated only while it has waiters.
template <typename Key>
class KeyedCondition {
 public:
  explicit KeyedCondition(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Completes after a notification of `key`, or at `deadline`.
  Task<void> wait_for_key(Key key, TimePoint deadline) {
    Entry& entry = entries_.try_emplace(key, scheduler_).first->second;
    ++entry.waiter_count;
    co_await entry.condition.wait(deadline);
    if (--entry.waiter_count == 0) entries_.erase(key);
  }

  void notify_key(Key key) {
    const auto entry = entries_.find(key);
    if (entry != entries_.end()) entry->second.condition.notify_all();
  }

  void notify_all() {
    for (auto& [key, entry] : entries_) entry.condition.notify_all();
  }

 private:
  struct Entry {
    explicit Entry(Scheduler& scheduler) : condition(scheduler) {}

    Condition condition;
    size_t waiter_count = 0;
  };

  Scheduler& scheduler_;
  std::map<Key, Entry> entries_;
};

}  // namespace arenafs::metadata_server
