#pragma once

#include <cstddef>
#include <memory_resource>

namespace arenafs::metadata {

inline constexpr size_t kTablePageSize = 4096;

// Allocates blocks of up to kTablePageSize bytes. A large pool is backed by
// transparent huge pages, because TLB misses dominate a random lookup
// (journal/state-store.md). All pools share the blocks of over half that size,
// so one table reuses the pages that another has freed, and the kernel gets
// back each huge page without a block. Every block must be deallocated.
class PagePool final : public std::pmr::unsynchronized_pool_resource {
 public:
  PagePool();

 private:
  void* do_allocate(size_t size, size_t alignment) override;
  void do_deallocate(void* address, size_t size, size_t alignment) override;
};

// The memory that the shared blocks of this process occupy, free ones included.
size_t get_page_memory_size();

}  // namespace arenafs::metadata
