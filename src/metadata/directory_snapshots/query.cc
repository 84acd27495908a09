#include "metadata/directory_snapshots/query.h"

#include <sys/stat.h>

#include "metadata/directory_snapshots/catalog.h"
#include "metadata/directory_snapshots/view.h"
#include "metadata/inodes.h"
#include "protocol/directory_snapshot.h"
#include "protocol/limits.h"
#include "protocol/own_entry_cookie.h"

namespace arenafs::metadata {
namespace {

constexpr size_t kFirstSliceCount = 16;
constexpr size_t kRowsPerPage = 1024;

void add_entry(std::string_view name, InodeId inode_id, uint32_t file_type,
               uint64_t cookie, uint64_t snapshot_id,
               proto::QueryResult& result) {
  proto::DirectoryEntry& entry = *result.add_entries();
  entry.set_name(std::string(name));
  entry.set_inode_id(to_integer(inode_id));
  entry.set_mode(file_type);
  entry.set_cookie(cookie);
  entry.set_snapshot_id(snapshot_id);
}

// Cookies start at 3.
uint64_t get_cookie(SnapshotId snapshot_id) {
  return to_integer(snapshot_id) + 2;
}

Result<proto::QueryResult> query_inode(const State& state,
                                       const SnapshotView& view,
                                       InodeId inode_id,
                                       const proto::Query::GetInode& request) {
  ASSIGN_OR_RETURN(const InodeRow* inode, view.find_inode(inode_id));
  RETURN_IF_ERROR(check_file_range(request.extent_map_offset(), 0));
  proto::QueryResult result;
  view.store_attributes(inode_id, *result.mutable_attributes());
  if (S_ISREG(inode->mode)) {
    const SlicePage page = view.list_slices(
        inode_id, request.extent_map_offset(),
        request.has_extent_map_offset() ? kRowsPerPage : kFirstSliceCount);
    proto::ExtentMap& extent_map = *result.mutable_extent_map();
    extent_map.set_start_offset(request.extent_map_offset());
    extent_map.set_end_offset(page.end_offset);
    for (const FileSlice& slice : page.slices)
      store_slice(state, slice, *extent_map.add_slices());
  } else if (S_ISLNK(inode->mode)) {
    result.set_symlink_target(view.get_details(inode_id).symlink_target());
  }
  if (request.with_extended_attributes()) {
    *result.mutable_extended_attributes() =
        view.get_details(inode_id).extended_attributes();
  }
  return result;
}

Result<void> check_directory(const SnapshotView& view, InodeId inode_id) {
  ASSIGN_OR_RETURN(const InodeRow* inode, view.find_inode(inode_id));
  if (S_ISDIR(inode->mode)) return {};
  return make_error(ErrorCode::kNotDirectory, "inode_id={} is not a directory",
                    inode_id);
}

Result<proto::QueryResult> query_directory(
    const SnapshotView& view, const proto::Query::ListDirectory& request) {
  const InodeId inode_id{request.inode_id()};
  RETURN_IF_ERROR(check_directory(view, inode_id));
  proto::QueryResult result;
  view.store_attributes(inode_id, *result.mutable_attributes());
  const uint64_t snapshot_id = to_integer(view.get_id());
  const bool is_own_entry = request.after_cookie() == kOwnEntryCookie;
  if (inode_id == view.get_snapshot().root_id) {
    result.set_parent_id(to_integer(inode_id));
    result.set_parent_snapshot_id(kSnapshotListId);
    if (is_own_entry)
      add_entry(view.get_snapshot().name, inode_id, S_IFDIR,
                get_cookie(view.get_id()), snapshot_id, result);
  } else {
    const std::vector<EntryKey> links = view.list_links(inode_id);
    const EntryRow* entry =
        links.empty() ? nullptr : view.find_entry(links.front());
    if (entry == nullptr) {
      return make_error(ErrorCode::kStaleInode,
                        "inode_id={} is not in snapshot_id={}", inode_id,
                        snapshot_id);
    }
    result.set_parent_id(to_integer(links.front().parent_id));
    result.set_parent_snapshot_id(snapshot_id);
    if (is_own_entry)
      add_entry(entry->name.get_text(), inode_id, S_IFDIR, links.front().cookie,
                snapshot_id, result);
  }
  ViewPage<EntryRow> page;
  if (request.after_cookie() < kMaxUint64)
    page =
        view.list_entries(inode_id, request.after_cookie() + 1, kRowsPerPage);
  for (const auto& [cookie, entry] : page.rows) {
    add_entry(entry->name.get_text(), entry->inode_id, entry->file_type, cookie,
              snapshot_id, result);
  }
  result.set_is_last_page(!page.next_position);
  if (page.next_position) result.set_resume_cookie(*page.next_position - 1);
  return result;
}

Result<proto::QueryResult> query_snapshot(const State& state,
                                          const proto::Query& query) {
  ASSIGN_OR_RETURN(
      const SnapshotView view,
      SnapshotView::open_view(state, SnapshotId{query.snapshot_id()}));
  if (query.has_list_directory())
    return query_directory(view, query.list_directory());
  if (query.has_get_inode())
    return query_inode(state, view, InodeId{query.get_inode().inode_id()},
                       query.get_inode());
  const InodeId parent_id{query.lookup().parent_id()};
  RETURN_IF_ERROR(check_directory(view, parent_id));
  const EntryRow* entry = view.find_entry(parent_id, query.lookup().name());
  if (entry == nullptr) return proto::QueryResult();
  return query_inode(state, view, entry->inode_id, {});
}

// The list has the permissions that its directory has now.
Result<proto::QueryResult> describe_list(const State& state, InodeId root_id,
                                         bool with_extended_attributes) {
  const auto snapshots = get_snapshots(state, root_id);
  if (snapshots.empty())
    return make_error(ErrorCode::kStaleInode, "inode_id={} has no snapshots",
                      root_id);
  InodeRow inode = state.inodes.get_row(root_id);
  inode.link_count = 2 + std::distance(snapshots.begin(), snapshots.end());
  inode.modification_time =
      state.directory_snapshots.get_row(find_newest_snapshot(state, root_id))
          .time;
  proto::QueryResult result;
  store_attributes(root_id, inode, *result.mutable_attributes());
  result.mutable_attributes()->set_snapshot_id(kSnapshotListId);
  if (with_extended_attributes) {
    *result.mutable_extended_attributes() =
        get_live_details(state, root_id).extended_attributes();
  }
  return result;
}

Result<proto::QueryResult> query_list(const State& state,
                                      const proto::Query& query,
                                      InodeId root_id) {
  ASSIGN_OR_RETURN(proto::QueryResult result,
                   describe_list(state, root_id,
                                 query.get_inode().with_extended_attributes()));
  if (query.has_get_inode()) return result;
  if (query.has_lookup()) {
    const SnapshotId snapshot_id =
        find_named_snapshot(state, root_id, query.lookup().name());
    if (snapshot_id == SnapshotId{}) return proto::QueryResult();
    return query_inode(state,
                       SnapshotView::open_view(state, snapshot_id).get_value(),
                       root_id, {});
  }
  const uint64_t after_cookie = query.list_directory().after_cookie();
  result.set_parent_id(to_integer(root_id));
  if (after_cookie == kOwnEntryCookie)
    add_entry(kSnapshotListName, root_id, S_IFDIR, 0, kSnapshotListId, result);
  for (const auto& [owner_id, snapshot_id] : get_snapshots(state, root_id)) {
    if (get_cookie(snapshot_id) <= after_cookie) continue;
    add_entry(state.directory_snapshots.get_row(snapshot_id).name, root_id,
              S_IFDIR, get_cookie(snapshot_id), to_integer(snapshot_id),
              result);
  }
  result.set_is_last_page(true);
  return result;
}

}  // namespace

bool is_snapshot_query(const State& state, const proto::Query& query) {
  return query.snapshot_id() != 0 ||
         is_snapshot_list(state, InodeId{query.lookup().parent_id()},
                          query.lookup().name());
}

Result<proto::QueryResult> run_snapshot_query(const State& state,
                                              const proto::Query& query,
                                              CacheKeyList& read_keys) {
  if (!query.has_lookup() && !query.has_get_inode() &&
      !query.has_list_directory()) {
    return make_error(ErrorCode::kNotSupported,
                      "this query does not apply to snapshot_id={}",
                      query.snapshot_id());
  }
  if (query.snapshot_id() != 0 && query.snapshot_id() != kSnapshotListId) {
    read_keys.push_back(make_snapshot_key(SnapshotId{query.snapshot_id()}));
    return query_snapshot(state, query);
  }
  const InodeId root_id{query.has_lookup() ? query.lookup().parent_id()
                        : query.has_get_inode()
                            ? query.get_inode().inode_id()
                            : query.list_directory().inode_id()};
  // Each creation and deletion of a snapshot changes the root's key.
  read_keys.push_back({root_id});
  if (query.snapshot_id() != 0) return query_list(state, query, root_id);
  read_keys.push_back({root_id, kSnapshotListName});
  return describe_list(state, root_id, /*with_extended_attributes=*/false);
}

}  // namespace arenafs::metadata
