#include "fuse/file_names.h"

namespace arenafs::fuse {

void FileNames::add_name(InodeId inode_id, const Location& location) {
  sequences_[{inode_id, location}] = ++last_sequence_;
  inode_ids_.emplace(location, inode_id);
}

std::vector<FileNames::Name> FileNames::list_names(InodeId inode_id,
                                                   const Location& excluded,
                                                   size_t max_count) const {
  std::vector<Name> names;
  for (auto position = sequences_.lower_bound({inode_id, {}});
       position != sequences_.end() && position->first.first == inode_id &&
       names.size() < max_count;
       ++position) {
    if (position->first.second != excluded) {
      names.push_back({position->first.second, position->second});
    }
  }
  return names;
}

InodeId FileNames::find_last_inode(const Location& location) const {
  std::pair<uint64_t, InodeId> last;
  for (auto position = inode_ids_.lower_bound({location, InodeId{}});
       position != inode_ids_.end() && position->first == location;
       ++position) {
    last = std::max(
        last, {sequences_.at({position->second, location}), position->second});
  }
  return last.second;
}

void FileNames::remove_name(InodeId inode_id, const Name& name) {
  const auto position = sequences_.find({inode_id, name.location});
  if (position == sequences_.end() || position->second != name.sequence) return;
  sequences_.erase(position);
  inode_ids_.erase({name.location, inode_id});
}

void FileNames::remove_inode(InodeId inode_id) {
  auto position = sequences_.lower_bound({inode_id, {}});
  while (position != sequences_.end() && position->first.first == inode_id) {
    inode_ids_.erase({position->first.second, inode_id});
    position = sequences_.erase(position);
  }
}

void FileNames::remove_names(fuse_ino_t parent) {
  auto position = inode_ids_.lower_bound({{parent, ""}, InodeId{}});
  while (position != inode_ids_.end() && position->first.first == parent) {
    sequences_.erase({position->second, position->first});
    position = inode_ids_.erase(position);
  }
}

}  // namespace arenafs::fuse
