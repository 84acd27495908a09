#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <string>

namespace arenafs {

// Returns the process-wide counter `name`, which lives until the process exits.
std::atomic<uint64_t>& get_counter(const std::string& name);

// Returns every counter that has been incremented.
std::map<std::string, uint64_t> get_counter_values();

}  // namespace arenafs

// Counts one execution of a path, such as "client.extent_relocated". Operators
// read the counters, and tests use them to prove that a fault path ran.
// Behaviour must never depend on them.
#define COUNT_EVENT(name)                                \
  [] {                                                   \
    static auto& counter = ::arenafs::get_counter(name); \
    counter.fetch_add(1, std::memory_order_relaxed);     \
  }()
