#include "metadata/path_cache.h"

#include <algorithm>
#include <vector>

#include "metadata/directories.h"

namespace arenafs::metadata {

std::optional<std::string> PathCache::find_truncated_path(InodeId inode_id) {
  if (inode_id == kRootInodeId) return "/";
  // From the inode up to below its first cached ancestor.
  std::vector<const EntryRow*> entries;
  size_t added_length = 0;
  while (!paths_.contains(inode_id)) {
    const std::optional<EntryKey> key = find_first_link(state_, inode_id);
    const EntryRow* entry = key ? state_.entries.find_row(*key) : nullptr;
    if (entry == nullptr) return std::nullopt;
    entries.push_back(entry);
    added_length += 1 + entry->name.get_text().size();
    inode_id = key->parent_id;
  }
  std::string_view prefix = paths_.at(inode_id);
  prefix.remove_prefix(prefix.size() -
                       std::min(prefix.size(), kMaxListedPathLength + 1));
  if (entries.empty()) return truncate_path(std::string(prefix));

  // The views require that the buffer is never reallocated.
  std::string& buffer = buffers_.emplace_back();
  buffer.reserve(prefix.size() + added_length);
  buffer = prefix;
  std::reverse(entries.begin(), entries.end());
  for (const EntryRow* entry : entries) {
    buffer.append("/").append(entry->name.get_text());
    paths_.emplace(entry->inode_id, buffer);
  }
  return truncate_path(buffer);
}

}  // namespace arenafs::metadata
