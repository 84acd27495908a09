// Reads a local tree. Every function blocks. None follows a symbolic link, so
// that the tree's users cannot redirect a copy that runs as root.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "client/extended_attribute_copy.h"
#include "system/descriptor.h"

namespace arenafs::tree_sync {

struct SourceEntry {
  struct stat status {};
  std::string symlink_target;
  ExtendedAttributeMap extended_attributes;
  // Has an attribute of another file system, such as system.nfs4_acl.
  bool has_unsupported_attribute = false;
  // Of a directory or a regular file.
  std::optional<Descriptor> descriptor;
};

Result<SourceEntry> read_source_entry(int directory, const std::string& name);

// Omits "." and "..".
Result<std::vector<std::string>> list_source_names(int directory);

struct SourceChunk {
  uint64_t offset = 0;
  // Empty only in the last chunk.
  Buffer data;
  bool is_last = false;
};

// Reads the data of a regular file in order, and skips its holes.
class SourceReader {
 public:
  explicit SourceReader(const SourceEntry& file) : file_(file) {}

  // Fails instead of the last chunk if the file has changed since `file` was
  // read.
  Result<SourceChunk> read_chunk();

 private:
  Result<void> find_next_data();

  const SourceEntry& file_;
  uint64_t offset_ = 0;
  uint64_t data_end_ = 0;
};

}  // namespace arenafs::tree_sync
