// The names of the backups in a directory, and the removal of old ones.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "runtime/storage.h"

namespace arenafs::backup {

// Returns the file name of a backup that is created now. Names sort by time.
std::string generate_backup_name();

// Removes all but the newest `keep_count` backups of `volume_id` up to
// `new_path`, and the abandoned partial files before them. A file with a later
// name, which a concurrent command can have written, neither counts nor is
// removed. Nor is one whose header names another volume or is unreadable.
// Returns the names of the removed backups.
Task<Result<std::vector<std::string>>> remove_old_backups(
    Storage& storage, std::filesystem::path new_path, std::string volume_id,
    uint32_t keep_count);

}  // namespace arenafs::backup
