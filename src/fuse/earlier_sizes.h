#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

namespace arenafs::fuse {

// A superset of the sizes that the kernel's inode can have had before the
// latest one. An append in flight can have taken its offset from any of them.
class EarlierSizes {
 public:
  bool contains(uint64_t size) const {
    return sizes_.size() > kMaxSizeCount ||
           std::ranges::count(sizes_, size) > 0;
  }
  void add_size(uint64_t size) {
    if (!contains(size)) sizes_.push_back(size);
  }
  // Follows a write that ends at `min_size`.
  void raise_sizes(uint64_t min_size) {
    for (uint64_t& size : sizes_) size = std::max(size, min_size);
  }

 private:
  friend class StateTransfer;

  // With more, the set contains every size.
  static constexpr size_t kMaxSizeCount = 31;

  std::vector<uint64_t> sizes_;
};

}  // namespace arenafs::fuse
