#include "metadata/directory_snapshots/catalog.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "metadata/directories.h"
#include "metadata/inodes.h"
#include "metadata/path_cache.h"
#include "metadata/row_budget.h"
#include "protocol/directory_snapshot.h"

namespace arenafs::metadata {
namespace {

constexpr int kSnapshotsPerPage = 128;
constexpr InodeId kMaxInodeId{kMaxUint64};

void add_snapshot(const State& state, InodeId root_id, SnapshotId max_id,
                  CoveringSnapshots& snapshots) {
  const SnapshotId snapshot_id = find_newest_snapshot(state, root_id, max_id);
  if (snapshot_id == SnapshotId{}) return;
  auto* const known =
      std::ranges::find(snapshots, root_id, &CoveringSnapshot::root_id);
  if (known == snapshots.end()) {
    snapshots.push_back({root_id, snapshot_id});
  } else {
    known->snapshot_id = std::max(known->snapshot_id, snapshot_id);
  }
}

// Adds the inode's own snapshots, and those of the roots that it has left.
void add_own_snapshots(const State& state, InodeId inode_id,
                       CoveringSnapshots& snapshots) {
  add_snapshot(state, inode_id, kMaxSnapshotId, snapshots);
  for (const auto& [key, max_id] : state.former_roots.get_range(
           {inode_id, InodeId{}}, {inode_id, kMaxInodeId})) {
    add_snapshot(state, key.root_id, max_id, snapshots);
  }
}

InodeId get_parent_id(const State& state, InodeId directory_id) {
  const DirectoryRow* directory = state.directories.find_row(directory_id);
  return directory == nullptr ? InodeId{} : directory->parent_id;
}

proto::DirectorySnapshot make_description(const State& state, PathCache& paths,
                                          SnapshotId snapshot_id) {
  const DirectorySnapshotRow& row =
      state.directory_snapshots.get_row(snapshot_id);
  proto::DirectorySnapshot snapshot;
  snapshot.set_id(to_integer(snapshot_id));
  snapshot.set_root_id(to_integer(row.root_id));
  snapshot.set_name(row.name);
  store_time(row.time, *snapshot.mutable_time());
  snapshot.set_used_bytes(row.totals.used_bytes);
  snapshot.set_file_count(row.totals.file_count);
  snapshot.set_directory_count(row.totals.directory_count);
  snapshot.set_replaced_bytes(row.replaced_bytes);
  snapshot.set_period_seconds(row.period_seconds);
  snapshot.set_path(paths.find_truncated_path(row.root_id).value_or(""));
  return snapshot;
}

}  // namespace

CacheKey make_snapshot_key(SnapshotId snapshot_id) {
  return {InodeId{to_integer(snapshot_id)}, kSnapshotKeyName};
}

Result<const DirectorySnapshotRow*> find_snapshot(const State& state,
                                                  SnapshotId snapshot_id) {
  const DirectorySnapshotRow* snapshot =
      state.directory_snapshots.find_row(snapshot_id);
  if (snapshot == nullptr || snapshot->is_deleted) {
    return make_error(ErrorCode::kStaleInode,
                      "the snapshot with snapshot_id={} was deleted",
                      snapshot_id);
  }
  return snapshot;
}

SnapshotId find_newest_snapshot(const State& state, InodeId root_id,
                                SnapshotId max_id) {
  const auto& index = state.indexes.root_snapshots;
  const auto next = index.upper_bound({root_id, max_id});
  if (next == index.begin() || std::prev(next)->first != root_id) return {};
  return std::prev(next)->second;
}

SnapshotId find_named_snapshot(const State& state, InodeId root_id,
                               std::string_view name) {
  for (const auto& [owner_id, snapshot_id] : get_snapshots(state, root_id)) {
    if (state.directory_snapshots.get_row(snapshot_id).name == name)
      return snapshot_id;
  }
  return {};
}

bool is_snapshot_list(const State& state, InodeId parent_id,
                      std::string_view name) {
  return name == kSnapshotListName && !get_snapshots(state, parent_id).empty();
}

bool is_after_all_snapshots(const State& state, InodeId inode_id) {
  const auto& rows = state.directory_snapshots.get_rows();
  return rows.empty() || std::prev(rows.end())->second.last_inode_id < inode_id;
}

CoveringSnapshots list_enclosing_snapshots(const State& state,
                                           InodeId directory_id) {
  CoveringSnapshots snapshots;
  for (; directory_id != InodeId{};
       directory_id = get_parent_id(state, directory_id)) {
    add_own_snapshots(state, directory_id, snapshots);
  }
  return snapshots;
}

CoveringSnapshots list_covering_snapshots(const State& state,
                                          InodeId inode_id) {
  if (is_after_all_snapshots(state, inode_id)) return {};
  // The first step uses the links: a rename changes `directories` before them.
  const LinkRange links = get_links(state, inode_id);
  CoveringSnapshots snapshots;
  if (!links.empty() && std::next(links.begin()) == links.end()) {
    snapshots =
        list_enclosing_snapshots(state, links.begin()->first.entry.parent_id);
  } else {
    absl::flat_hash_set<InodeId> visited_ids;
    for (auto link = links.begin(); link != links.end();) {
      const InodeId parent_id = link->first.entry.parent_id;
      for (InodeId directory_id = parent_id;
           directory_id != InodeId{} && visited_ids.insert(directory_id).second;
           directory_id = get_parent_id(state, directory_id)) {
        add_own_snapshots(state, directory_id, snapshots);
      }
      link = get_links(state, inode_id, parent_id).end();
    }
  }
  add_own_snapshots(state, inode_id, snapshots);
  const auto precedes_inode = [&](const CoveringSnapshot& snapshot) {
    return state.directory_snapshots.get_row(snapshot.snapshot_id)
               .last_inode_id < inode_id;
  };
  snapshots.erase(
      std::remove_if(snapshots.begin(), snapshots.end(), precedes_inode),
      snapshots.end());
  return snapshots;
}

proto::DirectorySnapshot describe_snapshot(const State& state,
                                           SnapshotId snapshot_id) {
  PathCache paths(state);
  return make_description(state, paths, snapshot_id);
}

proto::DirectorySnapshotResponse list_snapshots(
    const State& state, const proto::DirectorySnapshotRequest::List& request) {
  const auto is_selected = [&](InodeId root_id) {
    return request.root_id() == 0 || root_id == InodeId{request.root_id()};
  };
  proto::DirectorySnapshotResponse response;
  PathCache paths(state);
  const PageBudget budget;
  const auto& rows = state.directory_snapshots.get_rows();
  for (auto row = rows.upper_bound(SnapshotId{request.after_id()});
       row != rows.end(); ++row) {
    if (row->second.is_deleted || !is_selected(row->second.root_id)) continue;
    if (response.snapshots_size() == kSnapshotsPerPage ||
        (!response.snapshots().empty() && budget.is_exhausted())) {
      return response;
    }
    *response.add_snapshots() = make_description(state, paths, row->first);
  }
  response.set_is_last_page(true);
  for (const auto& [key, row] : state.snapshot_schedules.get_rows()) {
    if (!is_selected(key.root_id)) continue;
    proto::SnapshotSchedule& schedule = *response.add_schedules();
    schedule.set_root_id(to_integer(key.root_id));
    schedule.set_period_seconds(key.period_seconds);
    schedule.set_keep_count(row.keep_count);
    schedule.set_path(paths.find_truncated_path(key.root_id).value_or(""));
  }
  return response;
}

}  // namespace arenafs::metadata
