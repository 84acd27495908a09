// The checks of `format` that need the operating system's file system.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>

#include "base/result.h"
#include "config/config.h"

namespace arenafs {

// Fails unless a file of `size` bytes can be created and synced in `directory`,
// or in its nearest existing ancestor. Leaves nothing behind.
Result<void> check_directory_writable(const std::filesystem::path& directory,
                                      uint64_t size = 0);

// Fails unless the storage of `lun` can be written and can have `lun.size`.
Result<void> check_lun_writable(const LunConfig& lun);

// Fails unless each file system has room for all that a format writes to it.
Result<void> check_free_space(std::span<const LunConfig> luns,
                              std::span<const MetadataServerConfig> replicas);

}  // namespace arenafs
