#include "metadata/trash/entries.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <algorithm>

#include "metadata/extended_attributes.h"
#include "metadata/extent_map.h"
#include "metadata/file_flags.h"
#include "metadata/inodes.h"
#include "metadata/pending_holes.h"
#include "metadata/trash/removals.h"
#include "protocol/extent_format.h"
#include "protocol/file_mode.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

// The slices that one command examines or copies.
constexpr size_t kMaxTrashSliceCount = 8192;

void insert_trash_entry(Context& context, TrashRow row) {
  State& state = context.state;
  row.deletion_seconds = context.time.seconds;
  if (const MemberRow* member = state.members.find_row(context.sender))
    row.member_name = member->name;
  if (row.uid == kUnprivilegedRootId) row.uid = 0;
  const TrashId id{context.log_index};
  index_row(state, state.indexes, id, row);
  CHECK(state.trash_entries.append_row(id, std::move(row)));
}

// Returns the footprints of the extents that only this file references. Beyond
// its first `slices`, it assumes that none is shared.
uint64_t estimate_exclusive_bytes(const State& state, InodeId inode_id,
                                  const std::vector<FileSlice>& slices) {
  // A snapshot may reference them, and saves the slices only at their erasure.
  if (!state.former_roots
           .get_range({inode_id, InodeId{}}, {inode_id, InodeId{kMaxUint64}})
           .empty()) {
    return 0;
  }
  uint64_t byte_count = state.inodes.get_row(inode_id).mapped_bytes;
  absl::flat_hash_map<uint64_t, uint64_t> slice_counts;
  for (const FileSlice& slice : slices) {
    byte_count -= slice.row.length;
    const ExtentRow& extent = state.extents.get_row(slice.row.extent_address);
    if (++slice_counts[slice.row.extent_address] == extent.reference_count)
      byte_count += get_footprint(extent.data_length);
  }
  return byte_count;
}

struct KeptLink {
  EntryKey link;
  uint64_t keep_seconds = 0;
};

// A truncation does not say through which name it came. Returns the first link
// under the longest policy. It visits each directory once.
KeptLink find_longest_kept_link(const State& state, InodeId inode_id) {
  KeptLink best;
  absl::flat_hash_set<InodeId> visited_ids;
  for (const auto& [key, empty] : get_links(state, inode_id)) {
    for (InodeId directory_id = key.entry.parent_id;
         directory_id != InodeId{} && visited_ids.insert(directory_id).second;
         directory_id = state.directories.get_row(directory_id).parent_id) {
      const uint64_t* seconds = state.trash_policies.find_row(directory_id);
      if (seconds == nullptr) continue;
      if (*seconds > best.keep_seconds) best = {key.entry, *seconds};
      break;
    }
  }
  return best;
}

}  // namespace

uint64_t find_keep_seconds(const State& state, InodeId directory_id) {
  const auto& policies = state.trash_policies.get_rows();
  if (policies.empty()) return 0;
  // Saves the walk on a volume with one policy.
  if (policies.size() == 1 && policies.begin()->first == kRootInodeId)
    return policies.begin()->second;
  while (directory_id != InodeId{}) {
    if (const uint64_t* seconds = state.trash_policies.find_row(directory_id))
      return *seconds;
    directory_id = state.directories.get_row(directory_id).parent_id;
  }
  return 0;
}

void record_deletion(Context& context, const EntrySlot& slot,
                     proto::TrashEntry::Cause cause, uint32_t uid,
                     uint64_t min_keep_seconds) {
  const uint64_t keep_seconds = std::max(
      min_keep_seconds, find_keep_seconds(context.state, slot.key.parent_id));
  const std::optional<uint64_t> child_expiry =
      find_child_expiry(context.state, slot.inode_id);
  if (keep_seconds == 0 && !child_expiry) return;
  insert_trash_entry(
      context, {.inode_id = slot.inode_id,
                .parent_id = slot.key.parent_id,
                .name = std::string(slot.name),
                .expiry_seconds = std::max(context.time.seconds + keep_seconds,
                                           child_expiry.value_or(0)),
                .uid = uid,
                .cause = static_cast<uint32_t>(cause)});
}

std::optional<InodeId> record_truncation(Context& context, InodeId inode_id,
                                         uint32_t uid) {
  State& state = context.state;
  InodeRow original = state.inodes.get_row(inode_id);
  const std::optional<EntryKey> first_link = find_first_link(state, inode_id);
  if (original.size == 0 || !first_link) return std::nullopt;
  if (context.rules_version >= 7) {
    state.truncation_copies.erase_row(inode_id);
    // The size changes only in the command that finishes the hole.
    const std::optional<PendingHole> hole = find_pending_hole(state, inode_id);
    if (hole && find_erase_start(context, inode_id, hole->start, hole->end) !=
                    hole->start) {
      return std::nullopt;
    }
  }
  const auto [link, keep_seconds] =
      context.rules_version >= 6 && original.link_count > 1
          ? find_longest_kept_link(state, inode_id)
          : KeptLink{*first_link,
                     find_keep_seconds(state, first_link->parent_id)};
  if (keep_seconds == 0) return std::nullopt;
  std::vector<FileSlice> slices = list_visible_slices(
      state, inode_id, 0, original.size, kMaxTrashSliceCount + 1);
  const bool is_stepwise = slices.size() > kMaxTrashSliceCount;
  if (is_stepwise && context.rules_version < 7) return std::nullopt;
  if (is_stepwise) slices.clear();

  original.link_count = 0;
  original.mapped_bytes = 0;
  original.has_extended_attributes = false;
  set_file_flag(original, FileFlag::kTruncatedSlices, false);
  const InodeId copy_id = insert_inode(context, original);
  {
    FileEditor editor(context, copy_id);
    for (const FileSlice& slice : slices)
      editor.insert_slice(slice.clip_to(0, original.size));
    editor.get_inode().access_time = original.access_time;
    editor.get_inode().modification_time = original.modification_time;
  }
  if (is_stepwise) state.truncation_copies.put_row(inode_id, copy_id);
  copy_extended_attributes(state, inode_id, copy_id);
  insert_trash_entry(
      context,
      {.inode_id = copy_id,
       .parent_id = link.parent_id,
       .name = std::string(state.entries.get_row(link).name.get_text()),
       .expiry_seconds = context.time.seconds + keep_seconds,
       .uid = uid,
       .cause = proto::TrashEntry::TRUNCATED});
  return copy_id;
}

std::optional<InodeId> keep_truncated_slices(Context& context, InodeId inode_id,
                                             uint64_t start) {
  State& state = context.state;
  const InodeId* row = state.truncation_copies.find_row(inode_id);
  if (row == nullptr) return std::nullopt;
  const InodeId copy_id = *row;
  const std::optional<TrashId> id = find_trash_entry(state, copy_id);
  const bool is_kept = id && !state.trash_entries.get_row(*id).is_purging &&
                       state.inodes.get_row(inode_id).size == 0;
  if (!is_kept || start == 0) state.truncation_copies.erase_row(inode_id);
  if (!is_kept) return std::nullopt;
  FileEditor editor(context, copy_id);
  // Slices above that size remain from an earlier truncation.
  for (const FileSlice& slice : list_slices(
           state, inode_id, start, editor.get_inode().size, kMaxUint64)) {
    editor.insert_slice(slice);
  }
  return copy_id;
}

bool is_copy_incomplete(const State& state, InodeId copy_id) {
  const auto& rows = state.truncation_copies.get_rows();
  return std::any_of(rows.begin(), rows.end(),
                     [&](const auto& row) { return row.second == copy_id; });
}

std::optional<TrashId> find_trash_entry(const State& state, InodeId inode_id,
                                        TrashId after_id) {
  const auto& index = state.indexes.trash_inodes;
  const auto entry = index.upper_bound({inode_id, after_id});
  if (entry == index.end() || entry->first != inode_id) return std::nullopt;
  return entry->second;
}

std::optional<uint64_t> find_child_expiry(const State& state,
                                          InodeId directory_id) {
  const auto& index = state.indexes.trash_children;
  auto entry = index.upper_bound({directory_id, kMaxUint64, TrashId{}});
  if (entry == index.begin() || std::get<InodeId>(*--entry) != directory_id)
    return std::nullopt;
  return std::get<uint64_t>(*entry);
}

std::string find_trash_path(const State& state, TrashId id) {
  std::vector<std::string_view> names;
  InodeId parent_id{};
  // The ids increase towards the root, which bounds the loop in any state.
  for (std::optional<TrashId> next = id; next;
       next = find_trash_entry(state, parent_id, *next)) {
    const TrashRow& row = state.trash_entries.get_row(*next);
    if (has_restored_directory(state, row)) {
      parent_id = row.restored_inode_id;
      continue;
    }
    names.push_back(row.name);
    parent_id = row.parent_id;
  }
  return fmt::format(
      "{}/{}",
      parent_id == kRootInodeId ? "" : find_path(state, parent_id).value_or(""),
      fmt::join(names.rbegin(), names.rend(), "/"));
}

void erase_trash_entry(State& state, TrashId id) {
  const TrashRow& row = state.trash_entries.get_row(id);
  state.indexes.trash_inodes.erase({row.inode_id, id});
  state.indexes.trash_children.erase({row.parent_id, row.expiry_seconds, id});
  state.indexes.trash_expiries.erase({row.expiry_seconds, id});
  state.indexes.trash_names.erase(
      {row.parent_id, hash_trash_name(row.name), id});
  state.indexes.restored_directories.erase(row.restored_inode_id);
  state.trash_entries.erase_row(id);
}

size_t retain_inode(Context& context, InodeId inode_id) {
  State& state = context.state;
  if (state.retained_inodes.find_row(inode_id) != nullptr)
    release_retained_inode(state, inode_id);
  edit_inode(context, inode_id).is_reclaiming = true;
  const std::vector<FileSlice> slices =
      list_slices(state, inode_id, 0, kMaxFileSize, kMaxTrashSliceCount);
  const RetainedRow row{estimate_exclusive_bytes(state, inode_id, slices)};
  state.retained_inodes.put_row(inode_id, row);
  index_row(state, state.indexes, inode_id, row);
  return slices.size() + 1;
}

void release_retained_inode(State& state, InodeId inode_id) {
  state.indexes.trash_bytes -=
      state.retained_inodes.get_row(inode_id).exclusive_bytes;
  state.retained_inodes.erase_row(inode_id);
}

uint64_t estimate_trash_size(const State& state) {
  // The rows of a file with one extent, and the indexes of its entry.
  constexpr uint64_t kInodeSize = 400;
  return state.trash_entries.get_memory_size() +
         state.retained_inodes.get_rows().size() * kInodeSize;
}

}  // namespace arenafs::metadata
