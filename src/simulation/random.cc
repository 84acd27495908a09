#include "simulation/random.h"

#include <algorithm>
#include <cstring>

namespace arenafs {

void Random::fill_bytes(MutableByteSpan destination) {
  while (!destination.empty()) {
    const uint64_t value = get_next();
    const size_t length = std::min(sizeof(value), destination.size());
    std::memcpy(destination.data(), &value, length);
    destination = destination.subspan(length);
  }
}

}  // namespace arenafs
