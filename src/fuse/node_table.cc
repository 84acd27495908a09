#include "fuse/node_table.h"

#include <algorithm>
#include <climits>

namespace arenafs::fuse {
namespace {

constexpr uint64_t kMaxAliasCount = UINT64_MAX >> kInodeIdBitCount;

}  // namespace

fuse_ino_t NodeTable::add_lookup(const Location& location,
                                 InodeId directory_id) {
  fuse_ino_t node = find_node(location, directory_id);
  if (node == 0) node = choose_node(directory_id);
  ++set_location(node, location).lookup_count;
  return node;
}

void NodeTable::add_alias(const Location& location, fuse_ino_t node) {
  const InodeId directory_id = get_inode_id(node);
  if (find_node(location, directory_id) == node) {
    set_location(choose_node(directory_id), location);
  }
}

void NodeTable::add_unnamed_lookup(fuse_ino_t node) {
  if (node != FUSE_ROOT_ID) ++directories_[make_key(node)].lookup_count;
}

void NodeTable::forget_lookups(fuse_ino_t node, uint64_t lookup_count) {
  const auto position = directories_.find(make_key(node));
  if (position == directories_.end()) return;
  Directory& directory = position->second;
  directory.lookup_count -= std::min(directory.lookup_count, lookup_count);
  if (directory.lookup_count > 0) return;
  remove_from_entry(node, directory.location);
  directories_.erase(position);
}

void NodeTable::clear_entry(const Location& location) {
  const auto entry = entries_.find(location);
  if (entry != entries_.end()) entry->second.is_cleared = true;
}

void NodeTable::record_move(fuse_ino_t node, const Location& target) {
  if (directories_.contains(make_key(node))) set_location(node, target);
}

void NodeTable::record_removal(fuse_ino_t node) {
  const auto position = directories_.find(make_key(node));
  if (position == directories_.end()) return;
  Directory& directory = position->second;
  remove_from_entry(node, directory.location);
  clear_entry(directory.location);
  directory.is_removed = true;
}

fuse_ino_t NodeTable::find_node(const Location& location,
                                InodeId directory_id) const {
  const auto entry = entries_.find(location);
  if (entry == entries_.end()) return 0;
  const auto& nodes = entry->second.nodes;
  const auto node =
      std::find_if(nodes.rbegin(), nodes.rend(), [&](fuse_ino_t candidate) {
        return get_inode_id(candidate) == directory_id;
      });
  return node == nodes.rend() ? 0 : *node;
}

const NodeTable::Location* NodeTable::find_location(fuse_ino_t node) const {
  const auto position = directories_.find(make_key(node));
  return position == directories_.end() || position->second.is_removed ||
                 position->second.location.first == 0
             ? nullptr
             : &position->second.location;
}

fuse_ino_t NodeTable::find_last_node(const Location& location) const {
  const auto entry = entries_.find(location);
  if (entry == entries_.end() || entry->second.is_cleared) return 0;
  return entry->second.nodes.back();
}

fuse_ino_t NodeTable::get_any_node(InodeId directory_id) const {
  const auto end = directories_.upper_bound({directory_id, UINT64_MAX});
  const auto latest =
      std::max_element(directories_.lower_bound({directory_id, 0}), end,
                       [](const auto& left, const auto& right) {
                         return left.second.sequence < right.second.sequence;
                       });
  return latest == end ? to_integer(directory_id) : latest->first.second;
}

fuse_ino_t NodeTable::make_alias(InodeId inode_id) {
  const uint64_t index = alias_count_++ % kMaxAliasCount + 1;
  return index << kInodeIdBitCount | to_integer(inode_id);
}

fuse_ino_t NodeTable::choose_node(InodeId directory_id) {
  // The kernel connects the node of a file handle by a lookup of its name.
  for (auto position = directories_.lower_bound({directory_id, 0});
       position != directories_.end() && position->first.first == directory_id;
       ++position) {
    const Directory& directory = position->second;
    if (directory.location.first == 0 && !directory.is_removed) {
      return position->first.second;
    }
  }
  fuse_ino_t node = to_integer(directory_id);
  // If the kernel holds every alias, it has to move one.
  for (uint64_t attempt_count = 0;
       attempt_count < kMaxAliasCount && directories_.contains(make_key(node));
       ++attempt_count) {
    node = make_alias(directory_id);
  }
  return node;
}

NodeTable::Directory& NodeTable::set_location(fuse_ino_t node,
                                              const Location& location) {
  Directory& directory = directories_[make_key(node)];
  if (find_last_node(location) != node) {
    remove_from_entry(node, directory.location);
    directory.location = location;
    Entry& entry = entries_[location];
    entry.nodes.push_back(node);
    entry.is_cleared = false;
  }
  directory.sequence = ++location_count_;
  return directory;
}

void NodeTable::remove_from_entry(fuse_ino_t node, const Location& location) {
  const auto entry = entries_.find(location);
  if (entry == entries_.end()) return;
  auto& nodes = entry->second.nodes;
  nodes.erase(std::remove(nodes.begin(), nodes.end(), node), nodes.end());
  if (nodes.empty()) entries_.erase(entry);
}

}  // namespace arenafs::fuse
