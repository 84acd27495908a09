#pragma once

#include <cstdint>
#include <string>

namespace arenafs {

// Returns HostIdentity::storage_id for the file or block device at `path`.
uint64_t read_storage_id(const std::string& path);

}  // namespace arenafs
