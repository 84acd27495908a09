#include "metadata/directory_snapshots/view.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <filesystem>

#include "metadata/directories.h"
#include "metadata/directory_snapshots/catalog.h"
#include "metadata/extended_attributes.h"
#include "metadata/inodes.h"
#include "metadata/pending_holes.h"
#include "protocol/directory_snapshot.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

// Bounds the time of one page in which most keys are later than the snapshot.
constexpr size_t kMaxAbsentKeyCount = 4096;

template <typename Key, typename Row>
const Row* find_visible_row(const Table<Key, Row>& live,
                            const Table<SavedKey, Row>& saved,
                            const SavedKey& key) {
  const Row* version = find_version(saved, key);
  if (version == nullptr) return live.find_row({key.inode_id, key.position});
  return is_absent(*version) ? nullptr : version;
}

// Merges the live and the saved keys of one inode, from `key.position` on.
template <typename Key, typename Row>
ViewPage<Row> list_visible_rows(const Table<Key, Row>& live,
                                const Table<SavedKey, Row>& saved, SavedKey key,
                                size_t max_count) {
  ViewPage<Row> page;
  for (size_t absent_count = 0;; ++key.position) {
    const auto live_rows = live.get_range({key.inode_id, key.position},
                                          {key.inode_id, kMaxUint64});
    const auto saved_rows =
        saved.get_range({key.root_id, key.inode_id, key.position},
                        {key.root_id, key.inode_id, kMaxUint64});
    if (live_rows.empty() && saved_rows.empty()) return page;
    key.position =
        saved_rows.empty() ? kMaxUint64 : saved_rows.begin()->first.position;
    if (!live_rows.empty()) {
      const auto& [inode_id, position] = live_rows.begin()->first;
      key.position = std::min(key.position, position);
    }
    const Row* row = find_visible_row(live, saved, key);
    if (row == nullptr ? absent_count++ == kMaxAbsentKeyCount
                       : page.rows.size() == max_count) {
      page.next_position = key.position;
      return page;
    }
    if (row != nullptr) page.rows.emplace_back(key.position, row);
  }
}

}  // namespace

proto::SavedInodeDetails get_live_details(const State& state,
                                          InodeId inode_id) {
  proto::SavedInodeDetails details;
  if (const std::string* target = state.symlink_targets.find_row(inode_id))
    details.set_symlink_target(*target);
  for (const auto& [key, value] : get_extended_attributes(state, inode_id)) {
    proto::ExtendedAttribute& attribute = *details.add_extended_attributes();
    attribute.set_name(key.name);
    attribute.set_value(value);
  }
  bool is_first = true;
  for (const auto& [link, row] : get_links(state, inode_id)) {
    if (std::exchange(is_first, false)) continue;
    proto::SavedInodeDetails::Link& further_link = *details.add_further_links();
    further_link.set_parent_id(to_integer(link.entry.parent_id));
    further_link.set_cookie(link.entry.cookie);
  }
  if (const std::optional<PendingHole> hole =
          find_pending_hole(state, inode_id)) {
    details.set_hole_start(hole->start);
    details.set_hole_end(hole->end);
  }
  return details;
}

Result<SnapshotView> SnapshotView::open_view(const State& state,
                                             SnapshotId snapshot_id) {
  ASSIGN_OR_RETURN(const DirectorySnapshotRow* snapshot,
                   find_snapshot(state, snapshot_id));
  return SnapshotView(state, snapshot_id, *snapshot);
}

Result<const InodeRow*> SnapshotView::find_inode(InodeId inode_id) const {
  if (inode_id > snapshot_->last_inode_id) {
    return make_error(ErrorCode::kStaleInode,
                      "inode_id={} is later than snapshot_id={}", inode_id,
                      id_);
  }
  const SavedInodeRow* version =
      find_version(state_->saved_inodes, make_key(inode_id));
  if (version == nullptr) return metadata::find_inode(*state_, inode_id);
  return &version->inode;
}

proto::SavedInodeDetails SnapshotView::get_details(InodeId inode_id) const {
  const SavedKey key = make_key(inode_id);
  if (find_version(state_->saved_inodes, key) == nullptr)
    return get_live_details(*state_, inode_id);
  proto::SavedInodeDetails details;
  if (const std::string* serialized = state_->saved_inode_details.find_row(
          state_->saved_inodes.get_rows().lower_bound(key)->first)) {
    CHECK(details.ParseFromString(*serialized));
  }
  return details;
}

EntryKey SnapshotView::get_first_link(InodeId inode_id) const {
  const SavedInodeRow* version =
      find_version(state_->saved_inodes, make_key(inode_id));
  return version != nullptr
             ? version->first_link
             : find_first_link(*state_, inode_id).value_or(EntryKey{});
}

std::vector<EntryKey> SnapshotView::list_links(InodeId inode_id) const {
  std::vector<EntryKey> links{get_first_link(inode_id)};
  if (links.front().parent_id == InodeId{}) return {};
  const proto::SavedInodeDetails details = get_details(inode_id);
  for (const proto::SavedInodeDetails::Link& link : details.further_links()) {
    links.push_back({InodeId{link.parent_id()}, link.cookie()});
  }
  return links;
}

void SnapshotView::store_attributes(InodeId inode_id,
                                    proto::Attributes& attributes) const {
  metadata::store_attributes(inode_id, *find_inode(inode_id).get_value(),
                             attributes);
  attributes.set_snapshot_id(to_integer(id_));
}

const EntryRow* SnapshotView::find_entry(const EntryKey& key) const {
  if (key.parent_id > snapshot_->last_inode_id) return nullptr;
  return find_visible_row(state_->entries, state_->saved_entries,
                          make_key(key.parent_id, key.cookie));
}

const EntryRow* SnapshotView::find_entry(InodeId parent_id,
                                         std::string_view name) const {
  const uint64_t first_cookie = compute_first_cookie(*state_, name);
  for (uint64_t index = 0; index < kCookiesPerHash; ++index) {
    const EntryRow* entry = find_entry({parent_id, first_cookie + index});
    if (entry != nullptr && entry->name.get_text() == name) return entry;
  }
  return nullptr;
}

ViewPage<EntryRow> SnapshotView::list_entries(InodeId inode_id,
                                              uint64_t first_cookie,
                                              size_t max_count) const {
  return list_visible_rows(state_->entries, state_->saved_entries,
                           make_key(inode_id, first_cookie), max_count);
}

// The slice is live, or carries this snapshot's id or a later one. Each of
// those sets has no overlaps, so it has one candidate.
uint64_t SnapshotView::find_slice_start(InodeId inode_id,
                                        uint64_t offset) const {
  const auto spans_offset = [&](uint64_t start) {
    const SliceRow* row = find_visible_row(state_->slices, state_->saved_slices,
                                           make_key(inode_id, start));
    return row != nullptr && start + row->length > offset;
  };
  for (const FileSlice& slice :
       metadata::list_slices(*state_, inode_id, offset, offset + 1, 1)) {
    if (spans_offset(slice.file_offset)) return slice.file_offset;
  }
  const auto& starts = state_->indexes.saved_slice_starts;
  for (auto first = starts.lower_bound({inode_id, id_});
       first != starts.end() && first->inode_id == inode_id;
       first = starts.upper_bound({inode_id, first->snapshot_id, kMaxUint64})) {
    if (first->file_offset > offset) continue;
    const uint64_t start =
        std::prev(starts.upper_bound({inode_id, first->snapshot_id, offset}))
            ->file_offset;
    if (spans_offset(start)) return start;
  }
  return offset;
}

SlicePage SnapshotView::list_slices(InodeId inode_id, uint64_t offset,
                                    size_t max_count) const {
  const ViewPage<SliceRow> rows = list_visible_rows(
      state_->slices, state_->saved_slices,
      make_key(inode_id, find_slice_start(inode_id, offset)), max_count);
  const proto::SavedInodeDetails details = get_details(inode_id);
  SlicePage page{.end_offset = rows.next_position.value_or(kMaxFileSize)};
  for (const auto& [file_offset, row] : rows.rows) {
    // A page can end at a later key within its last slice.
    page.end_offset = std::max(page.end_offset, file_offset + row->length);
    if (file_offset < details.hole_start() ||
        file_offset >= details.hole_end()) {
      page.slices.push_back({file_offset, *row});
    }
  }
  return page;
}

std::optional<std::string> SnapshotView::find_path(const EntryKey& link) const {
  std::vector<std::string> names;
  // Directories outside the tree have versions of different times, whose links
  // can form a cycle. A path has each directory of the tree at most once.
  for (EntryKey key = link; names.size() <= snapshot_->totals.directory_count;
       key = get_first_link(key.parent_id)) {
    const EntryRow* entry = find_entry(key);
    if (entry == nullptr) break;
    names.emplace_back(entry->name.get_text());
    if (key.parent_id == snapshot_->root_id)
      return absl::StrJoin(names.rbegin(), names.rend(), "/");
  }
  return std::nullopt;
}

std::optional<std::string> SnapshotView::find_path(InodeId inode_id) const {
  if (inode_id == snapshot_->root_id) return "";
  if (find_inode(inode_id).has_error()) return std::nullopt;
  for (const EntryKey& link : list_links(inode_id)) {
    std::optional<std::string> path = find_path(link);
    // The link of an inode that entered later can name another one's entry.
    if (path && resolve_path(*path) == inode_id) return path;
  }
  return std::nullopt;
}

InodeId SnapshotView::resolve_path(std::string_view path) const {
  InodeId inode_id = snapshot_->root_id;
  for (const std::filesystem::path& name : std::filesystem::path(path)) {
    const EntryRow* entry = find_entry(inode_id, name.native());
    if (entry == nullptr) return {};
    inode_id = entry->inode_id;
  }
  return inode_id;
}

std::optional<std::string> find_saved_slice_path(const State& state,
                                                 const SavedKey& key) {
  const SliceRow* row = state.saved_slices.find_row(key);
  for (SavedKey reader = key;;
       reader.snapshot_id = SnapshotId{to_integer(reader.snapshot_id) - 1}) {
    reader.snapshot_id =
        find_newest_snapshot(state, key.root_id, reader.snapshot_id);
    if (reader.snapshot_id == SnapshotId{} ||
        find_version(state.saved_slices, reader) != row)
      return std::nullopt;
    const SnapshotView view =
        SnapshotView::open_view(state, reader.snapshot_id).get_value();
    if (const std::optional<std::string> path = view.find_path(key.inode_id)) {
      return std::filesystem::path(
                 metadata::find_path(state, key.root_id).value_or("")) /
             kSnapshotListName / view.get_snapshot().name / *path;
    }
  }
}

}  // namespace arenafs::metadata
