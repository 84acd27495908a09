#pragma once

#include "cli/cluster/layout.h"

namespace arenafs {

// Writes the configuration `plan`, as plan_cluster() returned it, with a new
// volume id and free ports, creates the keys and formats the storage.
// It overwrites nothing. The configuration file appears last, and a failure
// removes what was created. So does the next call, after an interruption.
Result<void> create_cluster(const ClusterLayout& layout, Config plan,
                            uint32_t mount_count);

// Runs `keygen` for each of `members` that has no key. `config` is the contents
// of `config_path`.
Result<void> create_member_keys(const ClusterLayout& layout,
                                const std::filesystem::path& config_path,
                                const Config& config,
                                const std::vector<ProcessSpec>& members);

}  // namespace arenafs
