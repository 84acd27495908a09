#include "metadata/tables/page_pool.h"

#include <absl/container/btree_map.h>
#include <sys/mman.h>

#include <cstdint>
#include <mutex>
#include <numeric>
#include <vector>

#include "base/check.h"
#include "base/units.h"

namespace arenafs::metadata {
namespace {

constexpr size_t kHugePageSize = 2 * kMiB;
constexpr size_t kMaxBlocksPerChunk = 16384;

constexpr size_t kPagesPerChunk = kHugePageSize / kTablePageSize;

std::byte* map_memory(size_t size) {
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK(address != MAP_FAILED, "cannot allocate size={} for a table", size);
  // A kernel without huge pages refuses the advice, which costs only speed.
  madvise(address, size, MADV_HUGEPAGE);
  return static_cast<std::byte*>(address);
}

size_t get_chunk_offset(const std::byte* address) {
  return reinterpret_cast<uintptr_t>(address) % kHugePageSize;
}

// Returns one aligned huge page. It is the highest one of a larger mapping, so
// that it adjoins the previous chunk and the kernel merges both.
std::byte* map_chunk() {
  std::byte* start = map_memory(2 * kHugePageSize);
  const size_t tail_size = get_chunk_offset(start);
  std::byte* chunk = start + kHugePageSize - tail_size;
  CHECK(munmap(start, chunk - start) == 0);
  CHECK(tail_size == 0 || munmap(chunk + kHugePageSize, tail_size) == 0);
  return chunk;
}

// Thread-safe.
class SharedPages {
 public:
  void* allocate_page() {
    const std::scoped_lock lock(mutex_);
    if (free_indexes_.empty()) {
      std::vector<uint16_t> indexes(kPagesPerChunk);
      std::iota(indexes.rbegin(), indexes.rend(), 0);
      free_indexes_.emplace(map_chunk(), std::move(indexes));
      ++chunk_count_;
    }
    auto& [chunk, indexes] = *free_indexes_.begin();
    if (chunk == spare_chunk_) spare_chunk_ = nullptr;
    std::byte* page = chunk + indexes.back() * kTablePageSize;
    indexes.pop_back();
    if (indexes.empty()) free_indexes_.erase(free_indexes_.begin());
    return page;
  }

  void free_page(std::byte* page) {
    const size_t offset = get_chunk_offset(page);
    std::byte* chunk = page - offset;
    const std::scoped_lock lock(mutex_);
    std::vector<uint16_t>& indexes = free_indexes_[chunk];
    indexes.push_back(offset / kTablePageSize);
    if (indexes.size() < kPagesPerChunk) return;
    if (spare_chunk_ == nullptr) {
      spare_chunk_ = chunk;
    } else if (munmap(chunk, kHugePageSize) == 0) {
      // It fails, and the chunk stays usable, at the limit of mappings.
      free_indexes_.erase(chunk);
      --chunk_count_;
    }
  }

  size_t get_memory_size() {
    const std::scoped_lock lock(mutex_);
    return chunk_count_ * kHugePageSize;
  }

 private:
  std::mutex mutex_;
  // By chunk. It omits those without a free page.
  absl::btree_map<std::byte*, std::vector<uint16_t>> free_indexes_;
  // One empty chunk stays mapped, so that no single page maps one repeatedly.
  std::byte* spare_chunk_ = nullptr;
  size_t chunk_count_ = 0;
};

SharedPages& get_shared_pages() {
  // It outlives every table, also a static one.
  static auto* const pages = new SharedPages();
  return *pages;
}

bool is_shared_size(size_t size) {
  return size > kTablePageSize / 2 && size <= kTablePageSize;
}

class HugePageResource final : public std::pmr::memory_resource {
 private:
  void* do_allocate(size_t size, size_t alignment) override {
    if (size < kHugePageSize) {
      return std::pmr::new_delete_resource()->allocate(size, alignment);
    }
    return map_memory(size);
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

void* PagePool::do_allocate(size_t size, size_t alignment) {
  if (is_shared_size(size)) return get_shared_pages().allocate_page();
  return unsynchronized_pool_resource::do_allocate(size, alignment);
}

void PagePool::do_deallocate(void* address, size_t size, size_t alignment) {
  if (is_shared_size(size))
    return get_shared_pages().free_page(static_cast<std::byte*>(address));
  unsynchronized_pool_resource::do_deallocate(address, size, alignment);
}

size_t get_page_memory_size() { return get_shared_pages().get_memory_size(); }

}  // namespace arenafs::metadata
