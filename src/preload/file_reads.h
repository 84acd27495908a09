// Reads of regular files from the daemon's block cache.
#pragma once

#include <sys/uio.h>

#include <span>

#include "preload/block_attachments.h"

namespace arenafs::preload {

// One call on a descriptor. Its functions can change errno.
class CachedReader {
 public:
  explicit CachedReader(int descriptor);

  // If false, nothing else may be called.
  bool is_usable() const { return attachment_ != nullptr; }

  // As preadv(2). Returns nothing if the kernel must get the call, whose
  // vectors it can have overwritten.
  std::optional<size_t> read_at(std::span<const iovec> vectors, int64_t offset);

 private:
  bool request_load(uint64_t offset, uint64_t length);
  std::optional<shared_cache::FileEntry> find_file(uint64_t offset,
                                                   uint64_t length);
  // Copies the bytes at `offset`. The call ends at `call_end`.
  bool copy_range(const shared_cache::FileEntry& file, uint64_t offset,
                  std::span<char> destination, uint64_t call_end);

  int descriptor_;
  CheckedDescriptor checked_;
  std::optional<AttachmentUse> use_;
  const BlockAttachment* attachment_ = nullptr;
};

}  // namespace arenafs::preload
