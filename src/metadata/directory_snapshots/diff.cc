#include "metadata/directory_snapshots/diff.h"

#include <sys/stat.h>

#include <algorithm>
#include <vector>

#include "metadata/directory_snapshots/view.h"
#include "metadata/row_budget.h"

namespace arenafs::metadata {
namespace {

// A response ends once it has examined this many rows, or has this size.
constexpr size_t kRowsPerPage = 512;
constexpr size_t kPageSize = 256 * 1024;

std::string join_path(const std::string& parent_path, std::string_view name) {
  return parent_path.empty() ? std::string(name)
                             : fmt::format("{}/{}", parent_path, name);
}

// Ignores the versions, which also change with snapshots and restores. The data
// version of a file stays, because a commit can leave the times alone.
std::string serialize_visible_fields(proto::Attributes attributes) {
  attributes.clear_snapshot_id();
  if (!S_ISREG(attributes.mode())) attributes.clear_data_version();
  return attributes.SerializeAsString();
}

class PageBuilder {
 public:
  PageBuilder(SnapshotView old_view, SnapshotView new_view)
      : old_view_(old_view), new_view_(new_view) {}

  // Every difference has a saved inode or entry with an id from that of the
  // earlier snapshot to before the later one. Pruning only lowers ids, so a
  // descending scan misses no row.
  void add_saved_changes(const State& state,
                         const proto::SnapshotDiffCursor& cursor) {
    const bool is_forward = old_view_.get_id() < new_view_.get_id();
    const SnapshotView& earlier = is_forward ? old_view_ : new_view_;
    const SnapshotId later_id =
        std::max(old_view_.get_id(), new_view_.get_id());
    const InodeId root_id = earlier.get_snapshot().root_id;
    const ChangeKey first{SnapshotId{cursor.snapshot_id()},
                          static_cast<ChangeKind>(cursor.kind()),
                          InodeId{cursor.inode_id()}, cursor.position()};
    const auto& snapshots = state.directory_snapshots.get_rows();
    for (auto snapshot = snapshots.lower_bound(later_id);
         snapshot->first != earlier.get_id();) {
      --snapshot;
      const SnapshotId snapshot_id = snapshot->first;
      if (snapshot->second.root_id != root_id ||
          (cursor.snapshot_id() != 0 && snapshot_id > first.snapshot_id))
        continue;
      const auto& rows = state.snapshot_changes.get_rows();
      const ChangeKey end{snapshot_id, ChangeKind::kSlice};
      for (auto row = rows.lower_bound(snapshot_id == first.snapshot_id
                                           ? first
                                           : ChangeKey{snapshot_id});
           row != rows.end() && row->first < end; ++row) {
        if (!add_saved_change(earlier, row->first,
                              row->first == first ? cursor.link_index() : 0))
          return;
      }
    }
  }

  // Lists the old entries, then the new ones. The cursor's `kind` tells which.
  void add_entries(const std::string& parent_path,
                   const proto::SnapshotDiffCursor& cursor) {
    const SnapshotView& view = cursor.kind() == 0 ? old_view_ : new_view_;
    const InodeId parent_id = view.resolve_path(parent_path);
    ViewPage<EntryRow> page;
    if (!view.find_inode(parent_id).has_error())
      page = view.list_entries(parent_id, cursor.position(), kRowsPerPage);
    for (const auto& [cookie, entry] : page.rows) {
      if (is_full()) {
        page.next_position = cookie;
        break;
      }
      ++row_count_;
      add_path(join_path(parent_path, entry->name.get_text()));
    }
    if (page.next_position) {
      response_.mutable_next_cursor()->set_kind(cursor.kind());
      response_.mutable_next_cursor()->set_position(*page.next_position);
    } else if (cursor.kind() == 0) {
      response_.mutable_next_cursor()->set_kind(1);
    }
  }

  proto::DirectorySnapshotResponse take_response() {
    return std::move(response_);
  }

 private:
  bool is_full() const {
    return row_count_ >= kRowsPerPage || size_ >= kPageSize ||
           (row_count_ > 0 && budget_.is_exhausted());
  }

  void add_path(const std::string& path) {
    proto::PathChange change;
    if (const InodeId inode_id = old_view_.resolve_path(path);
        inode_id != InodeId{}) {
      old_view_.store_attributes(inode_id, *change.mutable_old_attributes());
    }
    if (const InodeId inode_id = new_view_.resolve_path(path);
        inode_id != InodeId{}) {
      new_view_.store_attributes(inode_id, *change.mutable_new_attributes());
    }
    if (serialize_visible_fields(change.old_attributes()) ==
        serialize_visible_fields(change.new_attributes()))
      return;
    change.set_path(path);
    size_ += change.ByteSizeLong();
    *response_.add_changes() = std::move(change);
  }

  // Counts one examined row. Sets the cursor to it instead if the page is full.
  bool admit_row(const ChangeKey& key, uint64_t link_index) {
    if (!is_full()) {
      ++row_count_;
      return true;
    }
    proto::SnapshotDiffCursor& cursor = *response_.mutable_next_cursor();
    cursor.set_snapshot_id(to_integer(key.snapshot_id));
    cursor.set_kind(to_integer(key.kind));
    cursor.set_inode_id(to_integer(key.inode_id));
    cursor.set_position(key.position);
    cursor.set_link_index(link_index);
    return false;
  }

  // Paths of the earlier snapshot suffice: each other one lies at or below a
  // changed entry. Returns false if the page is full.
  bool add_saved_change(const SnapshotView& earlier, const ChangeKey& key,
                        uint64_t first_link_index) {
    if (!admit_row(key, first_link_index)) return false;
    if (earlier.find_inode(key.inode_id).has_error()) return true;
    if (key.kind == ChangeKind::kEntry) {
      const std::optional<std::string> parent_path =
          earlier.find_path(key.inode_id);
      for (const SnapshotView* view : {&old_view_, &new_view_}) {
        const EntryRow* entry = view->find_entry({key.inode_id, key.position});
        if (parent_path && entry != nullptr)
          add_path(join_path(*parent_path, entry->name.get_text()));
      }
      return true;
    }
    if (key.inode_id == earlier.get_snapshot().root_id) add_path("");
    const std::vector<EntryKey> links = earlier.list_links(key.inode_id);
    for (uint64_t index = first_link_index; index < links.size(); ++index) {
      if (index > first_link_index && !admit_row(key, index)) return false;
      if (const std::optional<std::string> path =
              earlier.find_path(links[index]))
        add_path(*path);
    }
    return true;
  }

  SnapshotView old_view_;
  SnapshotView new_view_;
  proto::DirectorySnapshotResponse response_;
  size_t row_count_ = 0;
  size_t size_ = 0;
  PageBudget budget_;
};

// Whether the saved rows can omit differences below the path.
bool needs_listing(const proto::PathChange& change) {
  return change.old_attributes().inode_id() !=
             change.new_attributes().inode_id() &&
         (S_ISDIR(change.old_attributes().mode()) ||
          S_ISDIR(change.new_attributes().mode()));
}

}  // namespace

Result<proto::DirectorySnapshotResponse> compare_snapshots(
    const State& state, const proto::SnapshotDiffRequest& request) {
  ASSIGN_OR_RETURN(
      const SnapshotView old_view,
      SnapshotView::open_view(state, SnapshotId{request.old_id()}));
  ASSIGN_OR_RETURN(
      const SnapshotView new_view,
      SnapshotView::open_view(state, SnapshotId{request.new_id()}));
  if (old_view.get_snapshot().root_id != new_view.get_snapshot().root_id) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "old_id={} and new_id={} are snapshots of different directories",
        request.old_id(), request.new_id());
  }
  PageBuilder builder(old_view, new_view);
  if (request.has_parent_path()) {
    builder.add_entries(request.parent_path(), request.cursor());
  } else {
    builder.add_saved_changes(state, request.cursor());
  }
  return builder.take_response();
}

Result<PathChanges> collect_changes(uint64_t old_id, uint64_t new_id,
                                    const DiffFetcher& fetch) {
  proto::SnapshotDiffRequest request;
  request.set_old_id(old_id);
  request.set_new_id(new_id);
  PathChanges changes;
  std::vector<std::string> unlisted_paths;
  while (true) {
    ASSIGN_OR_RETURN(const proto::DirectorySnapshotResponse page,
                     fetch(request));
    for (const proto::PathChange& change : page.changes()) {
      if (changes.emplace(change.path(), change).second &&
          needs_listing(change))
        unlisted_paths.push_back(change.path());
    }
    *request.mutable_cursor() = page.next_cursor();
    if (page.has_next_cursor()) continue;
    if (unlisted_paths.empty()) return changes;
    request.set_parent_path(std::move(unlisted_paths.back()));
    unlisted_paths.pop_back();
  }
}

}  // namespace arenafs::metadata
