#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "net/credentials.h"

// A key file holds 64 hexadecimal digits.
namespace arenafs {

// The key of this name is the cluster key. No member can have it.
inline constexpr const char* kClusterKeyName = "cluster";

std::filesystem::path get_key_path(const Config& config,
                                   const std::string& name);

Result<Key> load_key(const Config& config, const std::string& name);
Result<Key> load_cluster_key(const Config& config);
Result<Credentials> load_member_credentials(const Config& config,
                                            const Principal& principal);

// Creates the file with mode 0600. Never replaces one.
Result<void> store_key(const Config& config, const std::string& name,
                       const Key& key);

}  // namespace arenafs
