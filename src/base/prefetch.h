#pragma once

#include <algorithm>
#include <cstddef>

namespace arenafs {

inline constexpr size_t kCacheLineSize = 64;

// Starts to load `size` bytes into the CPU's cache. `address` may be null.
inline void prefetch_bytes(const void* address, size_t size) {
  if (address == nullptr) return;
  for (size_t offset = 0; offset < size; offset += kCacheLineSize) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

// Starts to acquire the cache lines that the next appends to `container` write.
template <typename Container>
void prefetch_spare_capacity(const Container& container) {
  const size_t spare_size = (container.capacity() - container.size()) *
                            sizeof(typename Container::value_type);
  prefetch_bytes(container.data() + container.size(),
                 std::min(spare_size, 8 * kCacheLineSize));
}

}  // namespace arenafs
