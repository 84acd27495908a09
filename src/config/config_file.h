#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "base/result.h"
#include "config/config.h"

namespace arenafs {

inline constexpr uint64_t kMaxConfigFileSize = 4 * kMiB;

// Parses and validates `text`, the contents of the file at the absolute `path`.
// An error is kInvalidArgument and starts with "PATH:LINE: KEY:".
Result<Config> parse_config(std::string_view text,
                            const std::filesystem::path& path);

// Reads the file at `path` and calls parse_config().
Result<Config> load_config(const std::filesystem::path& path);

// Returns the TOML text of the volume, the servers and the monitoring ports of
// `config`, with paths as they are. The rest is omitted, so it gets its
// defaults.
std::string format_config(const Config& config);

}  // namespace arenafs
