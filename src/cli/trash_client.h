// An administrator's requests about the trash.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "cli/admin_client.h"
#include "protocol/trash.pb.h"

namespace arenafs {

struct TrashListing {
  // From the root of the file system.
  std::string path;
  // The entries with that path or below it, oldest first.
  std::vector<proto::TrashEntry> entries;
};

// Returns the path from the root. `path` is as for inspect_path(), but its last
// components need not exist.
Result<std::string> resolve_deleted_path(AdminClient& client,
                                         std::filesystem::path path);

// `path` is as for resolve_deleted_path().
Result<TrashListing> fetch_trash(AdminClient& client, const std::string& path);
// `volume_path` is normalized, and starts at the root.
Result<TrashListing> fetch_volume_trash(AdminClient& client,
                                        std::string volume_path);
// Returns the policies that apply at `volume_path` or below it.
Result<std::vector<proto::TrashPolicy>> fetch_trash_policies(
    AdminClient& client, const std::string& volume_path);

// Returns the bytes of the deleted files below each directory, by its path
// relative to that of `listing`, which is ".". A file with several names counts
// for the last one deleted, unless it still has a link.
std::map<std::string, uint64_t> sum_trash_bytes(const TrashListing& listing);

Result<proto::TrashResponse> run_trash_command(
    AdminClient& client, const proto::TrashCommand& command);

// Purges `entries`, except directories that other entries lie in.
Result<void> purge_trash_entries(AdminClient& client,
                                 std::vector<proto::TrashEntry> entries);

}  // namespace arenafs
