#include "fuse/shared_reads/cache_sizing.h"

#include "base/machine_memory.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kSizingInterval = 1s;
constexpr uint64_t kSizingStep = 32 * kMiB;

}  // namespace

uint64_t find_max_extra_cache_size() {
  return round_down(std::min(find_memory_size() / 32, 8 * kGiB), kSizingStep);
}

// Caches grow only while a quarter of the machine's memory is available, and
// each takes an eighth of the excess. Any number of them therefore leave it.
Task<void> run_cache_sizing(Runtime& runtime, Client& client,
                            uint64_t max_size) {
  while (true) {
    const MachineMemory memory = read_machine_memory();
    const uint64_t excess_size =
        memory.available_size -
        std::min(memory.available_size, memory.total_size / 4);
    client.set_extra_cache_size(
        std::min(round_down(excess_size / 8, kSizingStep), max_size));
    co_await runtime.sleep_for(kSizingInterval);
  }
}

}  // namespace arenafs::fuse
