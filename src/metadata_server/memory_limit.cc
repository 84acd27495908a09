#include "metadata_server/memory_limit.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/machine_memory.h"
#include "base/units.h"

namespace arenafs::metadata_server {
namespace {

// Covers the backlog and the cache of the log.
constexpr uint64_t kFixedReserveSize = 512 * kMiB;

}  // namespace

uint64_t find_state_size_limit() {
  const uint64_t memory_size = find_memory_size();
  const uint64_t limit = std::max(
      memory_size / 8,
      memory_size / 4 * 3 - std::min(memory_size / 4 * 3, kFixedReserveSize));
  spdlog::info("memory_size={} limits the metadata to {} bytes", memory_size,
               limit);
  return limit;
}

}  // namespace arenafs::metadata_server
