#include "cli/key_file.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include "config/local_file.h"

namespace arenafs {

namespace fs = std::filesystem;

fs::path get_key_path(const Config& config, const std::string& name) {
  return fs::path(config.key_directory) / (name + ".key");
}

Result<Key> load_key(const Config& config, const std::string& name) {
  const fs::path path = get_key_path(config, name);
  Result<std::string> contents = read_local_file(path, kKiB);
  if (contents.has_error(ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kNotFound,
                      "key file {} does not exist: copy it from the machine "
                      "on which `arenafs keygen` created it",
                      path.string());
  }
  ASSIGN_OR_RETURN(std::string text, std::move(contents));
  absl::StripAsciiWhitespace(&text);

  Key key{};
  if (text.size() != 2 * key.size() ||
      sodium_hex2bin(key.data(), key.size(), text.data(), text.size(), nullptr,
                     nullptr, nullptr) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "key file {} is invalid: expected {} hexadecimal digits",
                      path.string(), 2 * key.size());
  }
  if ((fs::status(path).permissions() & fs::perms::others_read) !=
      fs::perms::none) {
    spdlog::warn("key file {} is readable by all users: run chmod 600 on it",
                 path.string());
  }
  return key;
}

Result<Key> load_cluster_key(const Config& config) {
  return load_key(config, kClusterKeyName);
}

Result<Credentials> load_member_credentials(const Config& config,
                                            const Principal& principal) {
  ASSIGN_OR_RETURN(const Key key, load_key(config, principal.name));
  return Credentials{config.volume_id, principal, key};
}

Result<void> store_key(const Config& config, const std::string& name,
                       const Key& key) {
  RETURN_IF_ERROR(create_local_directory(config.key_directory));
  return create_local_file(get_key_path(config, name),
                           fmt::format("{:02x}\n", fmt::join(key, "")), 0600);
}

}  // namespace arenafs
