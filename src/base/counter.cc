#include "base/counter.h"

#include <mutex>

namespace arenafs {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<std::string, std::atomic<uint64_t>> counters;
};

Registry& get_registry() {
  static Registry registry;
  return registry;
}

}  // namespace

std::atomic<uint64_t>& get_counter(const std::string& name) {
  const std::scoped_lock lock(get_registry().mutex);
  return get_registry().counters[name];
}

std::map<std::string, uint64_t> get_counter_values() {
  const std::scoped_lock lock(get_registry().mutex);
  return {get_registry().counters.begin(), get_registry().counters.end()};
}

}  // namespace arenafs
