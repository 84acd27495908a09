#include "cli/trash_restore.h"

#include <sys/stat.h>

#include <algorithm>
#include <map>
#include <optional>

#include "cli/directory_privacy.h"
#include "cli/text_output.h"
#include "cli/trash_client.h"
#include "protocol/file_path.h"

namespace arenafs {
namespace {

using Item = TrashSelection::Item;

bool is_name_conflict(const Result<void>& result) {
  return result.has_error(ErrorCode::kAlreadyExists) ||
         result.has_error(ErrorCode::kIsDirectory) ||
         result.has_error(ErrorCode::kNotDirectory);
}

class TrashRestorer {
 public:
  TrashRestorer(AdminClient& client, TrashTree& tree,
                const TrashSelection& selection, TrashRestoreMode mode)
      : client_(client), tree_(tree), selection_(selection), mode_(mode) {
    for (size_t index = 0; index < tree.nodes.size(); ++index) {
      for (const proto::TrashEntry& entry : tree.nodes[index].entries) {
        if (S_ISDIR(entry.attributes().mode()))
          deleted_directories_[entry.attributes().inode_id()] = {index, &entry};
      }
    }
  }

  Result<TrashRestoreResult> restore_items() {
    std::optional<Error> first_error;
    uint64_t failed_count = 0;
    for (const Item& item : selection_.items) {
      const std::string& path = tree_.nodes[item.node_index].path;
      const Result<void> result = restore_item(item);
      if (is_name_conflict(result) && selection_.is_one_entry) {
        return make_error(ErrorCode::kAlreadyExists,
                          "cannot restore {}: a name in that path now has "
                          "another type, so rename it",
                          format_json(path));
      }
      if (is_name_conflict(result)) {
        result_.skipped_paths.push_back(path);
      } else if (result.has_error()) {
        if (++failed_count == 1) {
          first_error =
              make_error(result.get_error().code, "cannot restore {}: {}",
                         format_json(path), result.get_error().message);
        }
        if (is_transport_error(result.get_error())) break;
      }
    }
    for (const size_t index : selection_.omitted_indexes)
      result_.omitted_paths.push_back(tree_.nodes[index].path);
    if (!first_error) return std::move(result_);
    return make_error(first_error->code, "{} ({} failed, and {} were restored)",
                      first_error->message, failed_count,
                      result_.restored_count);
  }

 private:
  Result<void> restore_item(const Item& item) {
    const proto::TrashEntry& entry = *item.entry;
    if (S_ISDIR(entry.attributes().mode())) {
      deleted_directories_[entry.attributes().inode_id()] = item;
      RETURN_IF_ERROR(provide_directory(entry.attributes().inode_id()));
      return {};
    }
    ASSIGN_OR_RETURN(const uint64_t parent_id,
                     provide_directory(entry.parent_id()));
    // A journal must not join another database than its own.
    for (const std::string_view name : list_base_names(entry.name())) {
      const auto base = skipped_files_.find({entry.parent_id(), name});
      // An overwrite before the deletion has left the two files together.
      if (base == skipped_files_.end() ||
          (base->second->cause() != proto::TrashEntry::REMOVED &&
           base->second->id() < entry.id())) {
        continue;
      }
      result_.omitted_paths.push_back(tree_.nodes[item.node_index].path);
      return {};
    }
    const Result<uint64_t> restored = send_restore(item, parent_id);
    if (restored.has_error(ErrorCode::kAlreadyExists))
      skipped_files_[{entry.parent_id(), entry.name()}] = &entry;
    if (restored.has_error()) return restored.get_error();
    return {};
  }

  // Returns the live directory that takes the entries of `directory_id`.
  Result<uint64_t> provide_directory(uint64_t directory_id) {
    // A tree can be too deep for recursion.
    std::vector<const Item*> missing;
    while (!live_ids_.contains(directory_id)) {
      const auto deleted = deleted_directories_.find(directory_id);
      if (deleted == deleted_directories_.end()) {
        live_ids_.emplace(directory_id, directory_id);
        break;
      }
      const proto::TrashEntry& entry = *deleted->second.entry;
      missing.push_back(&deleted->second);
      directory_id = entry.restored_inode_id() != 0 ? entry.restored_inode_id()
                                                    : entry.parent_id();
    }
    Result<uint64_t> live_id = live_ids_.at(directory_id);
    for (; !missing.empty(); missing.pop_back()) {
      const Item& item = *missing.back();
      if (!live_id.has_error() && item.entry->restored_inode_id() == 0)
        live_id = restore_directory(item, live_id.get_value());
      live_ids_.emplace(item.entry->attributes().inode_id(), live_id);
    }
    return live_id;
  }

  // Uses a directory that has taken the name, unless it protects less.
  Result<uint64_t> restore_directory(const Item& item, uint64_t parent_id) {
    TrashNode& node = tree_.nodes[item.node_index];
    const proto::Attributes& deleted = item.entry->attributes();
    if (!node.live_directory) {
      Result<uint64_t> inode_id = send_restore(item, parent_id);
      if (!inode_id.has_error())
        node.live_directory.emplace(deleted).set_inode_id(inode_id.get_value());
      if (!inode_id.has_error(ErrorCode::kAlreadyExists)) return inode_id;
      ASSIGN_OR_RETURN(node.live_directory,
                       fetch_subdirectory(client_, parent_id, node.name));
      if (!node.live_directory) return inode_id;
    }
    RETURN_IF_ERROR(
        check_directory_privacy(node.path, *node.live_directory, deleted));
    return node.live_directory->inode_id();
  }

  // Returns the inode that has the name.
  Result<uint64_t> send_restore(const Item& item, uint64_t parent_id) {
    proto::TrashCommand command;
    proto::TrashCommand::Restore& restore = *command.mutable_restore();
    restore.set_id(item.entry->id());
    restore.set_inode_id(item.entry->attributes().inode_id());
    restore.set_parent_id(parent_id);
    restore.set_name(item.entry->name());
    // Whoever names one file expects it in place of the present version.
    restore.set_replaces_file(mode_ != TrashRestoreMode::kKeepFiles ||
                              selection_.is_one_entry);
    restore.set_superseded_id(item.superseded_id);
    restore.set_is_undo(mode_ == TrashRestoreMode::kUndoReplacements);
    ASSIGN_OR_RETURN(const proto::TrashResponse response,
                     run_trash_command(client_, command));
    ++result_.restored_count;
    return response.inode_id();
  }

  AdminClient& client_;
  TrashTree& tree_;
  const TrashSelection& selection_;
  TrashRestoreMode mode_;
  // Both by the inode id that the entries have as their parent.
  absl::flat_hash_map<uint64_t, Item> deleted_directories_;
  absl::flat_hash_map<uint64_t, Result<uint64_t>> live_ids_;
  // Those whose names other files have taken, by parent and name.
  std::map<std::pair<uint64_t, std::string_view>, const proto::TrashEntry*>
      skipped_files_;
  TrashRestoreResult result_;
};

}  // namespace

Result<TrashRestoreResult> restore_trash(AdminClient& client,
                                         const std::string& volume_path,
                                         const TrashRestoreOptions& options) {
  ASSIGN_OR_RETURN(TrashTree tree, fetch_trash_tree(client, volume_path));
  ASSIGN_OR_RETURN(const TrashSelection selection,
                   select_trash_entries(tree, options));
  return TrashRestorer(client, tree, selection, options.mode).restore_items();
}

}  // namespace arenafs
