// Tests whether storage belongs to a local cluster.
#pragma once

#include <filesystem>
#include <string>

#include "cli/cluster/layout.h"

namespace arenafs {

// Returns whether a process holds the lock of the file `path`.
bool is_file_locked(const std::filesystem::path& path);

// Returns whether the LUN file `path` is not in use, and either has a label of
// `volume_id` or holds no data at all.
bool is_unused_lun_of_volume(const std::filesystem::path& path,
                             const std::string& volume_id);

// Records that the cluster has started in its directory. Fails if it is a copy
// of another directory that still exists and has the same LUN files.
Result<void> claim_storage(const ClusterLayout& layout, const Config& config);

}  // namespace arenafs
