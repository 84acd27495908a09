#pragma once

#include <memory>

#include "base/buffer.h"
#include "system/descriptor.h"

namespace arenafs {

// A shared mapping of a whole file. Unlike pwrite(2), its writes do not take
// the inode's lock, so they run in parallel. See journal/data-copies.md.
class FileMapping {
 public:
  // Returns null unless `file` is a regular file on a tmpfs: elsewhere, a write
  // to a mapping first reads the old contents from the disk.
  static std::unique_ptr<FileMapping> map_if_in_memory(const Descriptor& file);

  explicit FileMapping(MutableByteSpan bytes) : bytes_(bytes) {}
  FileMapping(const FileMapping&) = delete;
  FileMapping& operator=(const FileMapping&) = delete;
  ~FileMapping();

  // Returns the length of the prefix of `source` that it wrote. A full file
  // system or a truncated file shortens it, and raises no SIGBUS. Thread-safe.
  size_t write(uint64_t offset, ByteSpan source) const;

 private:
  const MutableByteSpan bytes_;
};

}  // namespace arenafs
