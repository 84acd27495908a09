#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

namespace arenafs::fuse {

// Numbers the cookies of one directory handle. The readdir(3) of a 32-bit
// program without large-file support fails at an offset above 2^31.
class ShortOffsets {
 public:
  uint64_t get_offset(uint64_t cookie);
  // Returns nothing for an offset that get_offset() has not returned, except 0.
  std::optional<uint64_t> find_cookie(uint64_t offset) const;

 private:
  std::vector<uint64_t> cookies_{0};
  absl::flat_hash_map<uint64_t, uint64_t> offsets_;
};

// Can block. False if /proc does not show the thread.
bool is_32_bit_process(pid_t thread_id);

}  // namespace arenafs::fuse
