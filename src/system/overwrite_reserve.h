#pragma once

#include <cerrno>
#include <memory>
#include <mutex>
#include <string>

#include "base/buffer.h"
#include "system/descriptor.h"

namespace arenafs {

// Whether the file system is full, or a quota is exhausted.
inline bool is_space_error(int64_t error_number) {
  return error_number == ENOSPC || error_number == EDQUOT;
}

// Overwrites blocks of a file on a full file system. On Btrfs every overwrite
// allocates, and on XFS that of a block which a copy shares. A hidden file
// holds preallocated blocks, whose first write does not. Such a block is
// written, and then cloned into the file. Releasing the space instead would let
// any other writer take it first.
//
// Thread-safe. Every method blocks.
class OverwriteReserve {
 public:
  // Returns null unless `file`, which was opened as `path`, is on Btrfs or XFS.
  static std::unique_ptr<OverwriteReserve> try_create(const Descriptor& file,
                                                      const std::string& path);

  struct Limits {
    uint64_t max_block_count;
    // The blocks to free before a clone that lacked space is repeated. Zero
    // disables the repetition.
    uint64_t released_block_count;
  };

  OverwriteReserve(Descriptor reserve, Limits limits);

  // Allocates the missing blocks, as far as there is space. Those that a
  // snapshot shares count as missing.
  void refill_blocks();
  // Durably writes the first kBlockSize bytes of `source` to `file`. Returns
  // whether it has succeeded.
  bool write_block(const Descriptor& file, uint64_t offset, ByteSpan source);

 private:
  // Uses up the last block. Returns zero or an errno.
  int clone_block(const Descriptor& file, uint64_t offset, ByteSpan source);

  const Descriptor reserve_;
  const Limits limits_;
  std::mutex mutex_;
  uint64_t block_count_ = 0;
};

}  // namespace arenafs
