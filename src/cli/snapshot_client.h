// An administrator's requests about directory snapshots.
#pragma once

#include <string>
#include <vector>

#include "cli/admin_client.h"
#include "metadata/directory_snapshots/diff.h"

namespace arenafs {

struct SnapshotDirectory {
  // Zero for every directory.
  uint64_t inode_id = 0;
  // From the root of the file system.
  std::string path;
  // Oldest first.
  std::vector<proto::DirectorySnapshot> snapshots;
  std::vector<proto::SnapshotSchedule> schedules;

  // kNotFound, with a message for the user.
  Result<proto::DirectorySnapshot> find_snapshot(const std::string& name) const;
};

// `path` is as for inspect_path(). An empty one selects every directory.
Result<SnapshotDirectory> fetch_snapshot_directory(AdminClient& client,
                                                   const std::string& path);
// Leaves the path empty.
Result<SnapshotDirectory> fetch_snapshot_directory(AdminClient& client,
                                                   InodeId inode_id);

Result<proto::DirectorySnapshotResponse> run_snapshot_command(
    AdminClient& client, const proto::DirectorySnapshotCommand& command);
Result<proto::DirectorySnapshot> create_snapshot(
    AdminClient& client, const SnapshotDirectory& directory,
    const std::string& name);
Result<void> delete_snapshot(AdminClient& client, uint64_t snapshot_id);
Result<metadata::PathChanges> fetch_changes(AdminClient& client,
                                            uint64_t old_id, uint64_t new_id);

}  // namespace arenafs
