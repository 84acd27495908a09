// The names of the backups in a directory, and the removal of old ones.
#pragma once

#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "backup/backup.pb.h"
#include "runtime/storage.h"

namespace arenafs::backup {

// Returns the file name of a backup that is created now. Names sort by time.
std::string generate_backup_name();

// Whether generate_backup_name() can have returned `name`, or its partial file
// has it.
bool is_generated_name(std::string_view name);

// Returns the expired_snapshot_names of the volume's backups in `directory`.
Task<Result<std::set<std::string>>> list_expired_snapshots(
    Storage& storage, std::filesystem::path directory, std::string volume_id);

struct ExpiredBackups {
  std::vector<std::string> paths;
  // Delete these first: without its file, nothing may identify a snapshot.
  std::vector<std::string> snapshot_names;
};

// Returns all but the newest `keep_count` backups of the volume up to
// `new_path`, which has `new_header`, and the abandoned partial files before
// them. A file with a later name, which a concurrent command can have written,
// neither counts nor expires. Nor does one whose header names another volume or
// is unreadable.
Task<Result<ExpiredBackups>> find_expired_backups(
    Storage& storage, std::filesystem::path new_path,
    proto::BackupHeader new_header, uint32_t keep_count);

// Skips the files that a concurrent command has removed.
Task<Result<void>> remove_backups(Storage& storage,
                                  std::vector<std::string> paths);

}  // namespace arenafs::backup
