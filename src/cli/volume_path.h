#pragma once

#include <filesystem>
#include <string>

#include "cli/admin_client.h"

namespace arenafs {

// Asks the leader about `path`, which is a local path inside a mount of
// arenafs, or else starts at the root of the file system. Refuses a mount of
// another volume. Follows symbolic links, except in the last component. Does
// not access the mount, so it works while that is suspended or dead. The result
// has the first page of slices.
Result<proto::InodeInfo> inspect_any_path(AdminClient& client,
                                          const std::string& path);
// The same, but refuses a path in a snapshot, whose inode id would denote the
// live inode in a later request.
Result<proto::InodeInfo> inspect_path(AdminClient& client,
                                      const std::string& path);

// As inspect_path(), for the directory that has the last name of `path`, which
// need not exist. `path` has no final slash.
Result<proto::InodeInfo> inspect_parent(AdminClient& client,
                                        const std::filesystem::path& path);

// Sends one request for `volume_path`, which starts at the root.
Result<proto::InodeInfo> fetch_inode_info(AdminClient& client,
                                          const std::string& volume_path,
                                          uint64_t offset);

}  // namespace arenafs
