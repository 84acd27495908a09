#pragma once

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

}  // namespace arenafs
