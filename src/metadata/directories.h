// Directory entries and paths.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "metadata/context.h"

namespace arenafs::metadata {

// The names with one hash share this many consecutive cookies.
inline constexpr uint64_t kCookiesPerHash = 8;

// One name in one directory, present or absent.
struct EntrySlot {
  // For an absent name: where to insert it, with a zero cookie if all cookies
  // of its hash are taken.
  EntryKey key;
  std::string_view name;
  // Zero for an absent name.
  InodeId inode_id{};
  uint16_t file_type = 0;

  bool is_present() const { return inode_id != InodeId{}; }
};

// Returns the lowest cookie that `name` can have.
uint64_t compute_first_cookie(const State& state, std::string_view name);

// kStaleInode or kNotDirectory.
Result<const InodeRow*> find_directory(const State& state, InodeId inode_id);

// `name` must outlive the slot. Errors: those of find_directory(), kNameTooLong
// and kInvalidArgument. read_entry() also records the cache keys, and fails
// with kNotFound in a removed directory.
Result<EntrySlot> find_entry(const State& state, InodeId parent_id,
                             std::string_view name);
Result<EntrySlot> read_entry(Context& context, InodeId parent_id,
                             std::string_view name);

// kNotFound for an absent name.
Result<void> check_present(const EntrySlot& slot);
// kAlreadyExists for a present name, and kNoSpace if it has no cookie.
Result<void> check_insertable(const EntrySlot& slot);
// Whether the user `uid` may remove a present name: kNotPermitted in a sticky
// directory if it owns neither the directory nor the inode.
Result<void> check_sticky_bit(Context& context, const EntrySlot& slot,
                              uint32_t uid);
// Whether a present name may be deleted by a call that expects a directory or
// any other type: kNotDirectory, kIsDirectory or kNotEmpty.
Result<void> check_deletable(Context& context, const EntrySlot& slot,
                             bool expects_directory);

// Insert and erase an entry, and update the parent's times and link count. The
// link count of the named inode is unchanged.
void insert_entry(Context& context, const EntrySlot& slot, InodeId inode_id,
                  uint16_t file_type);
void erase_entry(Context& context, const EntrySlot& slot);
// Erases the entry and drops the link of its inode.
void unlink_entry(Context& context, const EntrySlot& slot, bool is_replaced);

// Makes the mounts check the parent's entries in their kernels' caches.
void advance_parent_version(Context& context, InodeId directory_id);
// Advances the directory's ACL version, and the data version of its parent.
void record_acl_change(Context& context, InodeId directory_id);

// Return the links of the inode, in all directories or in one.
using LinkRange =
    IteratorRange<Table<InodeLink, EmptyRow>::Map::const_iterator>;
LinkRange get_links(const State& state, InodeId inode_id);
LinkRange get_links(const State& state, InodeId inode_id, InodeId parent_id);
// Returns the entry of the inode with the lowest key, if it has one.
std::optional<EntryKey> find_first_link(const State& state, InodeId inode_id);
// Returns the absolute path through find_first_link(), if the inode has links.
std::optional<std::string> find_path(const State& state, InodeId inode_id);
inline constexpr size_t kMaxListedPathLength = 4096;
// Replaces all but the last kMaxListedPathLength bytes with "...". A tree can
// be deep enough for one path to exceed a message.
std::string truncate_path(std::string path);

// Returns kStaleInode if `expected_id` is an inode that has a link and is not
// `removed_id`. The kernel can safely mark any other inode as dead.
Result<void> check_removed_directory(const State& state, uint64_t expected_id,
                                     InodeId removed_id);

}  // namespace arenafs::metadata
