#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"
#include "config/config.h"
#include "net/credentials.h"
#include "system/descriptor.h"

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

// Marks `name` as in use on this machine until the result is closed, with a
// shared lock on its key file, which only a holder of the key can take. If
// `must_be_unused`, fails with kBusy unless every earlier mark ends within 5 s.
Result<Descriptor> lock_member_name(const Config& config,
                                    const std::string& name,
                                    bool must_be_unused);

// Creates the file with mode 0600. Never replaces one.
Result<void> store_key(const Config& config, const std::string& name,
                       const Key& key);

}  // namespace arenafs
