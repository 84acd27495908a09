#include "base/checksum.h"

#include <isa-l/crc64.h>

namespace arenafs {

uint64_t compute_checksum(ByteSpan bytes, uint64_t prefix_checksum) {
  return crc64_ecma_refl(prefix_checksum,
                         reinterpret_cast<const unsigned char*>(bytes.data()),
                         bytes.size());
}

}  // namespace arenafs
