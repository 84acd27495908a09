#pragma once

#include <cstdint>

namespace arenafs {

// Bytes of a file that a Stream of the same runtime can send once, without a
// copy. A write to their range of the file can still change them.
class PinnedBytes {
 public:
  virtual ~PinnedBytes() = default;

  virtual uint64_t get_size() const = 0;
};

}  // namespace arenafs
