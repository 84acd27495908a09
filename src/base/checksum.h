#pragma once

#include <cstdint>

#include "base/buffer.h"

namespace arenafs {

// Returns the CRC-64/XZ of `bytes`. To checksum a concatenation, pass the
// checksum of the preceding bytes as `prefix_checksum`.
uint64_t compute_checksum(ByteSpan bytes, uint64_t prefix_checksum = 0);

}  // namespace arenafs
