#pragma once

#include <array>
#include <cstdint>

#include "base/buffer.h"

namespace arenafs {

// A 64-bit checksum that depends on a seed. A CRC gives one value to all data
// that ends with its own CRC, whatever its initial value. Here, two inputs of
// equal length collide only for a fraction of about 2^-63 of the seeds.
//
// Each segment of 1 KiB is reduced to two sums by NH, the hash of UMAC, and the
// checksum is the CRC-64 of the sums. docs/formats.md defines it.
class KeyedChecksum {
 public:
  static constexpr size_t kSegmentSize = 1024;
  // The second sum of a segment uses the key from its second word on.
  using Key = std::array<uint64_t, kSegmentSize / sizeof(uint64_t) + 1>;
  using Sums = std::array<uint64_t, 2>;

  explicit KeyedChecksum(uint64_t seed);

  void add_bytes(ByteSpan bytes);
  // Returns the checksum of the bytes since the previous call.
  uint64_t finish_block();

 private:
  void add_segment(const std::byte* segment);
  void fold_sums();

  Key key_;
  std::array<std::byte, kSegmentSize> partial_segment_;
  size_t partial_size_ = 0;
  // Of the segments that `checksum_` does not cover yet.
  std::array<Sums, 64> sums_;
  size_t sums_count_ = 0;
  uint64_t checksum_ = 0;
};

}  // namespace arenafs
