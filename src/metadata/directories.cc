#include "metadata/directories.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <sodium/crypto_shorthash.h>
#include <sys/stat.h>

#include <algorithm>
#include <vector>

#include "metadata/directory_snapshots/catalog.h"
#include "metadata/directory_totals.h"
#include "metadata/inodes.h"
#include "metadata/state_machine.h"
#include "protocol/file_mode.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

static_assert(kEntropySize == crypto_shorthash_KEYBYTES);
static_assert(sizeof(uint64_t) == crypto_shorthash_BYTES);

Result<void> check_name(std::string_view name) {
  if (name.size() > kMaxNameLength) {
    return make_error(ErrorCode::kNameTooLong, "name length={} exceeds {}",
                      name.size(), kMaxNameLength);
  }
  const auto is_reserved = [](char byte) { return byte == '/' || byte == 0; };
  if (name.empty() || name == "." || name == ".." ||
      std::any_of(name.begin(), name.end(), is_reserved)) {
    return make_error(ErrorCode::kInvalidArgument, "name=\"{}\" is invalid",
                      absl::CHexEscape(std::string(name)));
  }
  return {};
}

Error make_entry_error(ErrorCode code, const EntrySlot& slot,
                       std::string_view problem) {
  return make_error(code, "name=\"{}\" in parent_id={} {}",
                    absl::CHexEscape(std::string(slot.name)),
                    slot.key.parent_id, problem);
}

Result<EntrySlot> search_directory(const State& state, InodeId parent_id,
                                   std::string_view name) {
  RETURN_IF_ERROR(check_name(name));
  const uint64_t first_cookie = compute_first_cookie(state, name);
  const EntryKey end_key{parent_id, first_cookie + kCookiesPerHash};
  EntryKey free_key{parent_id, first_cookie};
  const auto& rows = state.entries.get_rows();
  for (auto iterator = rows.lower_bound(free_key);
       iterator != rows.end() && iterator->first < end_key; ++iterator) {
    const auto& [key, entry] = *iterator;
    if (entry.name.get_text() == name) {
      return EntrySlot{key, name, entry.inode_id, entry.file_type};
    }
    if (key == free_key) ++free_key.cookie;
  }
  if (free_key == end_key) free_key.cookie = 0;
  return EntrySlot{free_key, name};
}

InodeRow& touch_parent(Context& context, const EntrySlot& slot) {
  context.effects.changed_keys.push_back(
      {slot.key.parent_id, std::string(slot.name)});
  InodeRow& parent = touch_inode(context, slot.key.parent_id);
  parent.modification_time = context.time;
  parent.data_version = context.log_index;
  return parent;
}

}  // namespace

uint64_t compute_first_cookie(const State& state, std::string_view name) {
  uint64_t hash = 0;
  crypto_shorthash(reinterpret_cast<unsigned char*>(&hash),
                   reinterpret_cast<const unsigned char*>(name.data()),
                   name.size(),
                   reinterpret_cast<const unsigned char*>(
                       state.globals.name_hash_key.data()));
  // A cookie is a positive off_t, and the lowest ones belong to "." and "..".
  return std::max(round_down(hash >> 1, kCookiesPerHash), kCookiesPerHash);
}

Result<const InodeRow*> find_directory(const State& state, InodeId inode_id) {
  ASSIGN_OR_RETURN(const InodeRow* inode, find_inode(state, inode_id));
  if (!S_ISDIR(inode->mode)) {
    return make_error(ErrorCode::kNotDirectory,
                      "inode_id={} is not a directory", inode_id);
  }
  return inode;
}

Result<EntrySlot> find_entry(const State& state, InodeId parent_id,
                             std::string_view name) {
  Result<EntrySlot> slot = search_directory(state, parent_id, name);
  // Only a directory has entries, so a match saves the search for the parent.
  if (slot.has_error() || !slot.get_value().is_present()) {
    RETURN_IF_ERROR(find_directory(state, parent_id));
  }
  return slot;
}

Result<EntrySlot> read_entry(Context& context, InodeId parent_id,
                             std::string_view name) {
  context.effects.read_keys.push_back({parent_id});
  ASSIGN_OR_RETURN(const InodeRow* parent,
                   find_directory(context.state, parent_id));
  if (parent->link_count == 0) {
    return make_error(ErrorCode::kNotFound, "parent_id={} was removed",
                      parent_id);
  }
  ASSIGN_OR_RETURN(const EntrySlot slot,
                   search_directory(context.state, parent_id, name));
  context.effects.read_keys.push_back({parent_id, std::string(name)});
  if (is_snapshot_list(context.state, parent_id, name)) {
    return make_entry_error(ErrorCode::kReadOnly, slot, "lists snapshots");
  }
  return slot;
}

Result<void> check_present(const EntrySlot& slot) {
  if (slot.is_present()) return {};
  return make_entry_error(ErrorCode::kNotFound, slot, "does not exist");
}

Result<void> check_insertable(const EntrySlot& slot) {
  if (slot.is_present()) {
    return make_entry_error(ErrorCode::kAlreadyExists, slot, "exists");
  }
  if (slot.key.cookie == 0) {
    return make_entry_error(ErrorCode::kNoSpace, slot,
                            "has too many hash collisions");
  }
  return {};
}

Result<void> check_sticky_bit(Context& context, const EntrySlot& slot,
                              uint32_t uid) {
  if (uid == 0) return {};
  if (uid == kUnprivilegedRootId) uid = 0;
  const InodeRow& parent = context.state.inodes.get_row(slot.key.parent_id);
  if ((parent.mode & S_ISVTX) == 0 || parent.uid == uid) return {};
  ASSIGN_OR_RETURN(const InodeRow* inode, read_inode(context, slot.inode_id));
  if (inode->uid == uid) return {};
  return make_entry_error(ErrorCode::kNotPermitted, slot,
                          "is protected by the sticky bit");
}

Result<void> check_deletable(Context& context, const EntrySlot& slot,
                             bool expects_directory) {
  if (!S_ISDIR(slot.file_type)) {
    if (!expects_directory) return {};
    return make_entry_error(ErrorCode::kNotDirectory, slot,
                            "is not a directory");
  }
  if (!expects_directory) {
    return make_entry_error(ErrorCode::kIsDirectory, slot, "is a directory");
  }
  context.effects.read_keys.push_back({slot.inode_id});
  if (!get_snapshots(context.state, slot.inode_id).empty()) {
    return make_entry_error(ErrorCode::kNotEmpty, slot, "has snapshots");
  }
  const auto children = context.state.entries.get_range(
      {slot.inode_id, 0}, {slot.inode_id, kMaxUint64});
  if (children.empty()) return {};
  return make_entry_error(ErrorCode::kNotEmpty, slot, "is not empty");
}

void insert_entry(Context& context, const EntrySlot& slot, InodeId inode_id,
                  uint16_t file_type) {
  InodeRow& parent = touch_parent(context, slot);
  if (S_ISDIR(file_type)) ++parent.link_count;
  context.state.entries.put_row(slot.key,
                                {inode_id, file_type, CompactName(slot.name)});
  context.state.links.put_row({inode_id, slot.key}, {});
}

void erase_entry(Context& context, const EntrySlot& slot) {
  InodeRow& parent = touch_parent(context, slot);
  if (S_ISDIR(slot.file_type)) --parent.link_count;
  context.state.entries.erase_row(slot.key);
  context.state.links.erase_row({slot.inode_id, slot.key});
}

void unlink_entry(Context& context, const EntrySlot& slot, bool is_replaced) {
  erase_entry(context, slot);
  InodeRow& inode = touch_inode(context, slot.inode_id);
  inode.link_count = S_ISDIR(inode.mode) ? 0 : inode.link_count - 1;
  if (inode.link_count == 0) {
    context.state.indexes.unlinked_inode_ids.insert(slot.inode_id);
    if (S_ISREG(inode.mode) && context.rules_version >= 2) {
      charge_unlinked_file(context.state, slot.inode_id, slot.key.parent_id);
    }
    context.effects.unlinked_inodes.push_back({slot.inode_id, is_replaced});
  }
}

void advance_parent_version(Context& context, InodeId directory_id) {
  if (const auto link = find_first_link(context.state, directory_id)) {
    edit_inode(context, link->parent_id).data_version = context.log_index;
  }
}

void record_acl_change(Context& context, InodeId directory_id) {
  edit_inode(context, directory_id).device_number = context.log_index;
  advance_parent_version(context, directory_id);
}

LinkRange get_links(const State& state, InodeId inode_id) {
  return state.links.get_range({inode_id, {}},
                               {inode_id, {InodeId{kMaxUint64}, kMaxUint64}});
}

LinkRange get_links(const State& state, InodeId inode_id, InodeId parent_id) {
  return state.links.get_range({inode_id, {parent_id, 0}},
                               {inode_id, {parent_id, kMaxUint64}});
}

std::optional<EntryKey> find_first_link(const State& state, InodeId inode_id) {
  const auto link = state.links.get_rows().lower_bound({inode_id, {}});
  if (link == state.links.get_rows().end() ||
      link->first.inode_id != inode_id) {
    return std::nullopt;
  }
  return link->first.entry;
}

std::optional<std::string> find_path(const State& state, InodeId inode_id) {
  std::vector<std::string> names;
  while (inode_id != kRootInodeId) {
    const std::optional<EntryKey> key = find_first_link(state, inode_id);
    // A scrubber also resolves paths in a state that violates the invariants.
    const EntryRow* entry = key ? state.entries.find_row(*key) : nullptr;
    if (entry == nullptr) return std::nullopt;
    names.emplace_back(entry->name.get_text());
    inode_id = key->parent_id;
  }
  return "/" + absl::StrJoin(names.rbegin(), names.rend(), "/");
}

std::string truncate_path(std::string path) {
  if (path.size() > kMaxListedPathLength) {
    path.replace(0, path.size() - kMaxListedPathLength, "...");
  }
  return path;
}

Result<void> check_removed_directory(const State& state, uint64_t expected_id,
                                     InodeId removed_id) {
  if (expected_id == 0 || InodeId{expected_id} == removed_id) return {};
  if (!find_first_link(state, InodeId{expected_id})) return {};
  return make_error(ErrorCode::kStaleInode,
                    "the name no longer refers to directory inode_id={}",
                    expected_id);
}

}  // namespace arenafs::metadata
