// A reference file system that stores every byte and shares no code with the
// state machine.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

namespace arenafs::metadata {

// The nonce of an extent and an offset in it. Zeros denote a hole.
using ByteOrigin = std::pair<uint64_t, uint64_t>;

struct ModelInode {
  bool is_directory = false;
  std::map<std::string, uint64_t> entries;
  std::vector<ByteOrigin> bytes;
  // The directory whose totals count this inode.
  uint64_t charged_id = 0;
  // Once set, `charged_id` is a directory that had a quota, or zero.
  bool is_unlinked = false;
  uint64_t byte_limit = UINT64_MAX;
  uint64_t inode_limit = UINT64_MAX;
  bool is_leased = false;
  // Present from a crash of the lease's holder until a repair.
  std::optional<std::set<uint64_t>> rewritten_offsets;

  void write_bytes(uint64_t offset, const std::vector<ByteOrigin>& data,
                   bool is_hole = false) {
    if (data.empty()) return;
    bytes.resize(std::max(bytes.size(), offset + data.size()));
    std::copy(data.begin(), data.end(), &bytes[offset]);
    if (!rewritten_offsets) return;
    for (uint64_t index = 0; !is_hole && index < data.size(); ++index)
      rewritten_offsets->insert(offset + index);
    if (rewritten_offsets->size() == bytes.size()) rewritten_offsets.reset();
  }
};

struct ModelTotals {
  uint64_t used_bytes = 0;
  uint64_t file_count = 0;
  uint64_t directory_count = 0;

  void add_inode(const ModelInode& inode) {
    ++(inode.is_directory ? directory_count : file_count);
    used_bytes +=
        inode.bytes.size() - std::ranges::count(inode.bytes, ByteOrigin());
  }
};

// The operations return whether they succeed.
class Model {
 public:
  std::map<uint64_t, ModelInode>& get_inodes() { return inodes_; }

  // Returns zero for an absent name.
  uint64_t find_entry(uint64_t parent_id, const std::string& name) {
    const auto& entries = inodes_.at(parent_id).entries;
    return entries.contains(name) ? entries.at(name) : 0;
  }

  uint32_t count_links(uint64_t inode_id) {
    uint32_t count = inode_id == 1 ? 1 : 0;
    for (const auto& [parent_id, parent] : inodes_) {
      for (const auto& [name, id] : parent.entries) count += id == inode_id;
    }
    const ModelInode& inode = inodes_.at(inode_id);
    if (count == 0 || !inode.is_directory) return count;
    for (const auto& [name, id] : inode.entries) count += is_directory(id);
    return count + 1;
  }

  bool create_inode(uint64_t parent_id, const std::string& name,
                    bool is_directory) {
    if (!is_insertable(parent_id, name)) return false;
    inodes_[++last_inode_id_].is_directory = is_directory;
    inodes_.at(parent_id).entries[name] = last_inode_id_;
    inodes_.at(last_inode_id_).charged_id = parent_id;
    return true;
  }

  bool link_inode(uint64_t inode_id, uint64_t parent_id,
                  const std::string& name) {
    if (!is_insertable(parent_id, name) || is_directory(inode_id) ||
        count_links(inode_id) == 0) {
      return false;
    }
    inodes_.at(parent_id).entries[name] = inode_id;
    return true;
  }

  bool remove_name(uint64_t parent_id, const std::string& name,
                   bool expects_directory) {
    const uint64_t inode_id = find_entry(parent_id, name);
    if (inode_id == 0 || !is_deletable(inode_id, expects_directory))
      return false;
    inodes_.at(parent_id).entries.erase(name);
    return true;
  }

  bool rename_entry(uint64_t source_parent_id, const std::string& source_name,
                    uint64_t target_parent_id, const std::string& target_name,
                    bool is_exchange) {
    const uint64_t source = find_entry(source_parent_id, source_name);
    const uint64_t target = find_entry(target_parent_id, target_name);
    if (source == 0 || contains_inode(source, target_parent_id)) return false;
    if (source == target) return true;
    const bool is_allowed =
        is_exchange   ? target != 0 && !contains_inode(target, source_parent_id)
        : target == 0 ? is_insertable(target_parent_id, target_name)
                      : is_deletable(target, is_directory(source));
    if (!is_allowed || (target != 0 && inodes_.at(source).rewritten_offsets) ||
        (is_exchange && inodes_.at(target).rewritten_offsets)) {
      return false;
    }
    inodes_.at(source_parent_id).entries.erase(source_name);
    if (is_exchange) inodes_.at(source_parent_id).entries[source_name] = target;
    inodes_.at(target_parent_id).entries[target_name] = source;
    move_charge(source, source_parent_id, target_parent_id);
    if (is_exchange) move_charge(target, target_parent_id, source_parent_id);
    return true;
  }

  // Passes the charges of removed names to the oldest directory with a name.
  void settle_charges() {
    for (auto& [inode_id, inode] : inodes_) {
      for (const auto& [parent_id, parent] : inodes_) {
        if (has_name(parent_id, inode_id)) {
          move_charge(inode_id, inode.charged_id, parent_id);
        }
      }
    }
    for (auto& [inode_id, inode] : inodes_) {
      if (count_links(inode_id) > 0 || inode.charged_id == 0) continue;
      if (!std::exchange(inode.is_unlinked, true) ||
          count_links(inode.charged_id) == 0) {
        inode.charged_id = find_quota_directory(inode.charged_id);
      }
    }
  }

  ModelTotals compute_totals(uint64_t directory_id) {
    ModelTotals totals;
    for (const auto& [inode_id, inode] : inodes_) {
      if (inode_id == 1 || count_links(inode_id) == 0 ||
          !contains_inode(directory_id, inode.charged_id)) {
        continue;
      }
      totals.add_inode(inode);
    }
    return totals;
  }

  // Whether the inodes with a name under a quota have risen since `before`, to
  // above its limit.
  bool exceeds_quota(Model& before) {
    return std::ranges::any_of(before.inodes_, [&](const auto& element) {
      const auto& [inode_id, inode] = element;
      if ((inode.byte_limit & inode.inode_limit) == UINT64_MAX) return false;
      const ModelTotals old = before.count_named_inodes(inode_id);
      const ModelTotals now = count_named_inodes(inode_id);
      return now.used_bytes > std::max(old.used_bytes, inode.byte_limit) ||
             now.file_count + now.directory_count >
                 std::max(old.file_count + old.directory_count,
                          inode.inode_limit);
    });
  }

  // Whether the data of a file has grown since `before`, to above a limit that
  // also counts the unlinked files.
  bool exceeds_byte_limit(Model& before) {
    return std::ranges::any_of(inodes_, [&](const auto& element) {
      const auto& [inode_id, inode] = element;
      return inode.byte_limit != UINT64_MAX &&
             count_all_bytes(inode_id) >
                 std::max(before.count_all_bytes(inode_id), inode.byte_limit);
    });
  }

 private:
  ModelTotals count_named_inodes(uint64_t directory_id) {
    ModelTotals totals;
    for (const auto& [inode_id, inode] : inodes_) {
      if (inode_id != directory_id && contains_inode(directory_id, inode_id))
        totals.add_inode(inode);
    }
    return totals;
  }

  uint64_t count_all_bytes(uint64_t directory_id) {
    ModelTotals totals = count_named_inodes(directory_id);
    for (const auto& [inode_id, inode] : inodes_) {
      if (inode.is_unlinked && contains_inode(directory_id, inode.charged_id))
        totals.add_inode(inode);
    }
    return totals.used_bytes;
  }

  uint64_t find_quota_directory(uint64_t directory_id) {
    if (directory_id == 0) return 0;
    const ModelInode& directory = inodes_.at(directory_id);
    return count_links(directory_id) > 0 &&
                   (directory.byte_limit & directory.inode_limit) != UINT64_MAX
               ? directory_id
               : find_quota_directory(directory.charged_id);
  }

  bool has_name(uint64_t parent_id, uint64_t inode_id) {
    return std::ranges::any_of(
        inodes_.at(parent_id).entries,
        [&](const auto& entry) { return entry.second == inode_id; });
  }

  // A charge stays while its directory has a name of the inode.
  void move_charge(uint64_t inode_id, uint64_t source_id, uint64_t target_id) {
    uint64_t& charged_id = inodes_.at(inode_id).charged_id;
    if (charged_id == source_id && !has_name(source_id, inode_id)) {
      charged_id = target_id;
    }
  }

  bool is_directory(uint64_t inode_id) {
    return inodes_.at(inode_id).is_directory;
  }

  bool is_insertable(uint64_t parent_id, const std::string& name) {
    return is_directory(parent_id) && count_links(parent_id) > 0 &&
           find_entry(parent_id, name) == 0;
  }

  bool is_deletable(uint64_t inode_id, bool expects_directory) {
    return is_directory(inode_id) == expects_directory &&
           inodes_.at(inode_id).entries.empty();
  }

  bool contains_inode(uint64_t outer_id, uint64_t inner_id) {
    const auto& entries = inodes_.at(outer_id).entries;
    return outer_id == inner_id ||
           std::any_of(entries.begin(), entries.end(), [&](const auto& entry) {
             return contains_inode(entry.second, inner_id);
           });
  }

  std::map<uint64_t, ModelInode> inodes_{{1, {.is_directory = true}}};
  uint64_t last_inode_id_ = 1;
};

}  // namespace arenafs::metadata
