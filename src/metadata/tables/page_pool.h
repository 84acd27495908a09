#pragma once

#include <cstddef>
#include <memory_resource>

namespace arenafs::metadata {

inline constexpr size_t kTablePageSize = 4096;

// Allocates blocks of up to kTablePageSize bytes. A large pool is backed by
// transparent huge pages, because TLB misses dominate a random lookup
// (journal/state-store.md). Its destruction returns them to the kernel.
class PagePool final : public std::pmr::unsynchronized_pool_resource {
 public:
  PagePool();
};

}  // namespace arenafs::metadata
