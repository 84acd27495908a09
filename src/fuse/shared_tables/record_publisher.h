#pragma once

#include "fuse/file_system.h"
#include "fuse/shared_tables/domain_set.h"
#include "shared_cache/path_walk.h"

namespace arenafs::fuse {

// Adds the records that a walk of `path` reads to the table of `domain`, and
// stops where the domain lacks a permission. The caller must have verified that
// the domain can reach `start_inode_id`.
Task<void> publish_path(FileSystem& file_system, std::shared_ptr<Domain> domain,
                        uint64_t start_inode_id, std::string path,
                        shared_cache::WalkOptions options);

}  // namespace arenafs::fuse
