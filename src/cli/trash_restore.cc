#include "cli/trash_restore.h"

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <optional>

#include "cli/volume_path.h"

namespace arenafs {
namespace {

bool is_directory(const proto::TrashEntry& entry) {
  return S_ISDIR(entry.attributes().mode());
}

// Only a restore replaces a file without being a member.
bool is_replaced_by_restore(const proto::TrashEntry& entry) {
  return entry.cause() == proto::TrashEntry::REPLACED &&
         entry.member_name().empty();
}

// Whether a user who could not search `deleted` may be able to search
// `present`. The entries have no ACLs, so any extended attribute can stand for
// one.
bool admits_more_users(const proto::Attributes& present,
                       const proto::Attributes& deleted) {
  constexpr uint32_t kSearchBits = S_IXGRP | S_IXOTH;
  if ((deleted.mode() & kSearchBits) == kSearchBits &&
      !deleted.has_extended_attributes()) {
    return false;
  }
  return present.uid() != deleted.uid() || present.gid() != deleted.gid() ||
         (present.mode() & ~deleted.mode() & kSearchBits) != 0;
}

class TrashRestorer {
 public:
  // `all_entries` is the whole trash, oldest first.
  TrashRestorer(AdminClient& client, std::vector<proto::TrashEntry> all_entries,
                TrashRestoreMode mode)
      : client_(client), mode_(mode) {
    for (proto::TrashEntry& entry : all_entries) {
      if (!is_directory(entry)) continue;
      const std::string path = entry.path();
      deleted_directories_[path].push_back(std::move(entry));
    }
  }

  Result<TrashRestoreResult> restore_entries(
      const std::vector<proto::TrashEntry>& entries) {
    // A directory precedes its contents.
    std::map<std::string, const proto::TrashEntry*> newest_entries;
    for (const proto::TrashEntry& entry : entries)
      newest_entries[entry.path()] = &entry;
    std::optional<Error> first_error;
    uint64_t failed_count = 0;
    for (const auto& [path, entry] : newest_entries) {
      if (!is_selected(*entry)) continue;
      const Result<void> result = restore_path(*entry);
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
    if (!first_error) return std::move(result_);
    return make_error(first_error->code, "{} ({} failed, and {} were restored)",
                      first_error->message, failed_count,
                      result_.restored_count);
  }

 private:
  static bool is_name_conflict(const Result<void>& result) {
    return result.has_error(ErrorCode::kAlreadyExists) ||
           result.has_error(ErrorCode::kIsDirectory) ||
           result.has_error(ErrorCode::kNotDirectory);
  }

  bool is_selected(const proto::TrashEntry& entry) const {
    return is_replaced_by_restore(entry)
               ? mode_ != TrashRestoreMode::kReplaceFiles
               : mode_ != TrashRestoreMode::kUndoReplacements;
  }

  Result<void> restore_path(const proto::TrashEntry& entry) {
    if (!entry.path().starts_with('/')) {
      return make_error(ErrorCode::kInvalidArgument,
                        "its path is longer than 4096 bytes");
    }
    RETURN_IF_ERROR(check_ancestors(entry));
    if (is_directory(entry)) {
      RETURN_IF_ERROR(provide_directory(entry.path(), &entry));
    } else {
      RETURN_IF_ERROR(restore_entry(entry));
    }
    return {};
  }

  // Refuses a directory that has taken the name of one that protected `entry`.
  Result<void> check_ancestors(const proto::TrashEntry& entry) {
    // From the root down, because each step can restore a directory.
    const auto parent_path = std::filesystem::path(entry.path()).parent_path();
    std::filesystem::path path;
    for (const std::filesystem::path& name : parent_path) {
      path /= name;
      const auto versions = deleted_directories_.find(path);
      if (versions == deleted_directories_.end()) continue;
      // A directory is deleted after its contents.
      const auto ancestor = std::ranges::upper_bound(
          versions->second, entry.id(), {}, &proto::TrashEntry::id);
      if (ancestor == versions->second.end()) continue;
      const proto::Attributes& deleted = ancestor->attributes();
      ASSIGN_OR_RETURN(const proto::Attributes present,
                       provide_directory(path));
      if (!admits_more_users(present, deleted)) continue;
      return make_error(
          ErrorCode::kAccessDenied,
          "{} is another directory now, which can admit more users than the "
          "deleted one: rename it, or give it uid={} gid={} mode={:04o}",
          format_json(path.string()), deleted.uid(), deleted.gid(),
          deleted.mode() & ALLPERMS);
    }
    return {};
  }

  // If the directory is absent, it restores `entry`, by default the newest one.
  Result<proto::Attributes> provide_directory(
      const std::string& path, const proto::TrashEntry* entry = nullptr) {
    if (const auto known = directories_.find(path); known != directories_.end())
      return known->second;
    const Result<proto::InodeInfo> info = fetch_inode_info(client_, path, 0);
    if (!info.has_error()) {
      const proto::Attributes& attributes = info.get_value().attributes();
      if (!S_ISDIR(attributes.mode()))
        return make_error(ErrorCode::kNotDirectory, "it is not a directory");
      return directories_[path] = attributes;
    }
    if (!info.has_error(ErrorCode::kNotFound)) return info.get_error();
    if (entry == nullptr) {
      if (!deleted_directories_.contains(path)) {
        return make_error(ErrorCode::kNotFound, "{} is no longer in the trash",
                          format_json(path));
      }
      entry = &deleted_directories_.at(path).back();
    }
    const Result<uint64_t> inode_id = restore_entry(*entry);
    // The reply to an earlier attempt was lost, or someone else was faster.
    if (inode_id.has_error(ErrorCode::kAlreadyExists))
      return provide_directory(path, entry);
    if (inode_id.has_error()) return inode_id.get_error();
    proto::Attributes& attributes = directories_[path] = entry->attributes();
    attributes.set_inode_id(inode_id.get_value());
    return attributes;
  }

  // Returns the inode that has the name.
  Result<uint64_t> restore_entry(const proto::TrashEntry& entry) {
    const std::filesystem::path path = entry.path();
    ASSIGN_OR_RETURN(const proto::Attributes parent,
                     provide_directory(path.parent_path()));
    proto::TrashCommand command;
    proto::TrashCommand::Restore& restore = *command.mutable_restore();
    restore.set_id(entry.id());
    restore.set_inode_id(entry.attributes().inode_id());
    restore.set_parent_id(parent.inode_id());
    restore.set_name(path.filename());
    restore.set_replaces_file(mode_ != TrashRestoreMode::kKeepFiles);
    ASSIGN_OR_RETURN(const proto::TrashResponse response,
                     run_trash_command(client_, command));
    ++result_.restored_count;
    return response.inode_id();
  }

  AdminClient& client_;
  TrashRestoreMode mode_;
  // By path, oldest first.
  std::map<std::string, std::vector<proto::TrashEntry>> deleted_directories_;
  std::map<std::string, proto::Attributes> directories_;
  TrashRestoreResult result_;
};

}  // namespace

Result<TrashRestoreResult> restore_trash_entries(
    AdminClient& client, const std::vector<proto::TrashEntry>& entries,
    TrashRestoreMode mode) {
  ASSIGN_OR_RETURN(TrashListing trash, fetch_volume_trash(client, "/"));
  return TrashRestorer(client, std::move(trash.entries), mode)
      .restore_entries(entries);
}

}  // namespace arenafs
