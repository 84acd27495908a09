#include "metadata/tables/page_pool.h"

#include <sys/mman.h>

#include "base/check.h"
#include "base/units.h"

namespace arenafs::metadata {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;
constexpr size_t kMaxBlocksPerChunk = 16384;

class HugePageResource final : public std::pmr::memory_resource {
 private:
  void* do_allocate(size_t size, size_t alignment) override {
    if (size < kHugePageSize) {
      return std::pmr::new_delete_resource()->allocate(size, alignment);
    }
    void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    CHECK(address != MAP_FAILED, "cannot allocate size={} for a table", size);
    // A kernel without huge pages refuses the advice, which costs only speed.
    madvise(address, size, MADV_HUGEPAGE);
    return address;
  }

  void do_deallocate(void* address, size_t size, size_t alignment) override {
    if (size < kHugePageSize) {
      std::pmr::new_delete_resource()->deallocate(address, size, alignment);
    } else {
      CHECK(munmap(address, size) == 0);
    }
  }

  bool do_is_equal(const memory_resource& other) const noexcept override {
    return this == &other;
  }
};

HugePageResource huge_page_resource;

}  // namespace

PagePool::PagePool()
    : unsynchronized_pool_resource(
          {.max_blocks_per_chunk = kMaxBlocksPerChunk,
           .largest_required_pool_block = kTablePageSize},
          &huge_page_resource) {}

}  // namespace arenafs::metadata
