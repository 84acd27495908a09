#include "cli/trash_restore.h"

#include <sys/stat.h>

#include <filesystem>
#include <map>

#include "cli/volume_path.h"

namespace arenafs {
namespace {

class TrashRestorer {
 public:
  TrashRestorer(AdminClient& client,
                const std::vector<proto::TrashEntry>& entries,
                bool replaces_files)
      : client_(client), replaces_files_(replaces_files) {
    add_directories(entries);
    for (const proto::TrashEntry& entry : entries)
      newest_entries_[entry.path()] = &entry;
  }

  Result<TrashRestoreResult> restore_entries() {
    // A directory precedes its contents.
    for (const auto& [path, entry] : newest_entries_) {
      const Result<uint64_t> inode_id = S_ISDIR(entry->attributes().mode())
                                            ? provide_directory(path)
                                            : restore_entry(*entry);
      if (is_name_conflict(inode_id)) {
        result_.skipped_paths.push_back(path);
      } else if (inode_id.has_error()) {
        return make_error(inode_id.get_error().code,
                          "cannot restore {}, after {} other entries: {}",
                          format_json(path), result_.restored_count,
                          inode_id.get_error().message);
      }
    }
    return std::move(result_);
  }

 private:
  static bool is_name_conflict(const Result<uint64_t>& result) {
    return result.has_error(ErrorCode::kAlreadyExists) ||
           result.has_error(ErrorCode::kIsDirectory) ||
           result.has_error(ErrorCode::kNotDirectory);
  }

  void add_directories(const std::vector<proto::TrashEntry>& entries) {
    for (const proto::TrashEntry& entry : entries) {
      if (S_ISDIR(entry.attributes().mode()))
        deleted_directories_[entry.path()] = entry;
    }
  }

  // Returns the inode of the directory, which it restores if it is absent.
  Result<uint64_t> provide_directory(const std::string& path) {
    if (const auto known = directory_ids_.find(path);
        known != directory_ids_.end())
      return known->second;
    const Result<proto::InodeInfo> info = fetch_inode_info(client_, path, 0);
    if (!info.has_error()) {
      const proto::Attributes& attributes = info.get_value().attributes();
      if (!S_ISDIR(attributes.mode()))
        return make_error(ErrorCode::kNotDirectory, "it is not a directory");
      return directory_ids_[path] = attributes.inode_id();
    }
    if (!info.has_error(ErrorCode::kNotFound)) return info.get_error();
    if (!deleted_directories_.contains(path)) {
      ASSIGN_OR_RETURN(const TrashListing listing,
                       fetch_volume_trash(client_, path));
      add_directories(listing.entries);
    }
    if (!deleted_directories_.contains(path)) {
      return make_error(ErrorCode::kNotFound, "{} is no longer in the trash",
                        format_json(path));
    }
    ASSIGN_OR_RETURN(const uint64_t inode_id,
                     restore_entry(deleted_directories_.at(path)));
    return directory_ids_[path] = inode_id;
  }

  // Takes a copy, because the search for its parent can replace the entry.
  Result<uint64_t> restore_entry(const proto::TrashEntry entry) {
    const std::filesystem::path path = entry.path();
    ASSIGN_OR_RETURN(const uint64_t parent_id,
                     provide_directory(path.parent_path()));
    proto::TrashCommand command;
    proto::TrashCommand::Restore& restore = *command.mutable_restore();
    restore.set_id(entry.id());
    restore.set_inode_id(entry.attributes().inode_id());
    restore.set_parent_id(parent_id);
    restore.set_name(path.filename());
    restore.set_replaces_file(replaces_files_);
    const Result<proto::TrashResponse> response =
        run_trash_command(client_, command);
    // The reply to an earlier attempt was lost, or someone else was faster.
    if (response.has_error(ErrorCode::kAlreadyExists) &&
        S_ISDIR(entry.attributes().mode()))
      return provide_directory(entry.path());
    if (response.has_error()) return response.get_error();
    ++result_.restored_count;
    return response.get_value().inode_id();
  }

  AdminClient& client_;
  bool replaces_files_;
  std::map<std::string, const proto::TrashEntry*> newest_entries_;
  std::map<std::string, proto::TrashEntry> deleted_directories_;
  std::map<std::string, uint64_t> directory_ids_;
  TrashRestoreResult result_;
};

}  // namespace

Result<TrashRestoreResult> restore_trash_entries(
    AdminClient& client, const std::vector<proto::TrashEntry>& entries,
    bool replaces_files) {
  return TrashRestorer(client, entries, replaces_files).restore_entries();
}

}  // namespace arenafs
