#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <string>

#include "system/descriptor.h"
#include "system/resolver.h"

namespace arenafs {

struct NameLookup {
  // An eventfd that becomes readable after `is_complete` is set.
  Descriptor event;
  // Only a thread of the pool accesses it until `is_complete` is set.
  Result<SocketAddresses> result = SocketAddresses();
  std::atomic<bool> is_complete = false;
};

// Runs blocking name lookups on at most `max_thread_count` threads. They end
// when the queue is empty, and can outlive the pool. Thread-safe.
class LookupPool {
 public:
  using ResolveFunction =
      std::function<Result<SocketAddresses>(const std::string& address)>;

  LookupPool(size_t max_thread_count, ResolveFunction resolve);

  // Returns the pending lookup of `address` if there is one, so the queue has
  // at most one entry for each address.
  Result<std::shared_ptr<NameLookup>> start_lookup(const std::string& address);

 private:
  struct SharedState;

  static void run_lookups(SharedState& state);

  const size_t max_thread_count_;
  const std::shared_ptr<SharedState> state_;
};

}  // namespace arenafs
