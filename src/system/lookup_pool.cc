#include "system/lookup_pool.h"

#include <sys/eventfd.h>

#include <deque>
#include <map>
#include <mutex>
#include <system_error>
#include <thread>

namespace arenafs {

struct LookupPool::SharedState {
  ResolveFunction resolve;
  // Guards the following members.
  std::mutex mutex;
  // The queued and the running lookups, by address.
  std::map<std::string, std::shared_ptr<NameLookup>> lookups;
  std::deque<std::string> queued_addresses;
  size_t thread_count = 0;
};

LookupPool::LookupPool(size_t max_thread_count, ResolveFunction resolve)
    : max_thread_count_(max_thread_count),
      state_(std::make_shared<SharedState>()) {
  state_->resolve = std::move(resolve);
}

Result<std::shared_ptr<NameLookup>> LookupPool::start_lookup(
    const std::string& address) {
  const std::lock_guard lock(state_->mutex);
  if (const auto pending = state_->lookups.find(address);
      pending != state_->lookups.end()) {
    return pending->second;
  }
  Descriptor event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (event.get() < 0)
    return Error{ErrorCode::kUnavailable, describe_errno(errno)};
  if (state_->thread_count < max_thread_count_) {
    try {
      std::thread([state = state_] { run_lookups(*state); }).detach();
    } catch (const std::system_error& error) {
      return Error{ErrorCode::kUnavailable, error.what()};
    }
    ++state_->thread_count;
  }
  const std::shared_ptr<NameLookup> lookup(new NameLookup{std::move(event)});
  state_->lookups.emplace(address, lookup);
  state_->queued_addresses.push_back(address);
  return lookup;
}

void LookupPool::run_lookups(SharedState& state) {
  std::unique_lock lock(state.mutex);
  while (!state.queued_addresses.empty()) {
    const std::string address = std::move(state.queued_addresses.front());
    state.queued_addresses.pop_front();
    lock.unlock();
    Result<SocketAddresses> result = state.resolve(address);
    lock.lock();
    const std::shared_ptr<NameLookup> lookup =
        state.lookups.extract(address).mapped();
    lookup->result = std::move(result);
    lookup->is_complete = true;
    eventfd_write(lookup->event.get(), 1);
  }
  --state.thread_count;
}

}  // namespace arenafs
