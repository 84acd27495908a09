#pragma once

#include <memory>
#include <mutex>
#include <string>

#include "base/buffer.h"
#include "system/descriptor.h"

namespace arenafs {

// Overwrites blocks of a file on a full Btrfs file system, where even an
// overwrite allocates. A hidden file holds preallocated blocks, whose first
// write does not. Such a block is written, and then cloned into the file.
// Releasing the space instead would let any other writer take it first.
//
// Thread-safe. Every method blocks.
class OverwriteReserve {
 public:
  // Returns null unless `file`, which was opened as `path`, is on Btrfs.
  static std::unique_ptr<OverwriteReserve> try_create(const Descriptor& file,
                                                      const std::string& path);

  explicit OverwriteReserve(Descriptor reserve);

  // Allocates the missing blocks, as far as there is space. Those that a
  // snapshot shares count as missing.
  void refill_blocks();
  // Durably writes the first kBlockSize bytes of `source` to `file`. Returns
  // whether it has succeeded.
  bool write_block(const Descriptor& file, uint64_t offset, ByteSpan source);

 private:
  const Descriptor reserve_;
  std::mutex mutex_;
  uint64_t block_count_ = 0;
};

}  // namespace arenafs
