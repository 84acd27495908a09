#include <sodium.h>

#include <map>
#include <memory>

#include "cli/command.h"
#include "cli/commands.h"
#include "cli/key_file.h"

namespace arenafs {
namespace {

using NamesByRole = std::map<Role, std::vector<std::string>>;
using NamedKeys = std::vector<std::pair<std::string, Key>>;

Result<NamedKeys> derive_member_keys(const Config& config,
                                     const NamesByRole& names_by_role) {
  ASSIGN_OR_RETURN(const Key cluster_key, load_cluster_key(config));
  NamedKeys keys;
  for (const auto& [role, names] : names_by_role) {
    for (const std::string& name : names) {
      keys.emplace_back(
          name,
          derive_credentials(cluster_key, config.volume_id, {role, name}).key);
    }
  }
  return keys;
}

Result<void> store_new_keys(const Config& config, const NamedKeys& keys) {
  std::set<std::string> names;
  for (const auto& [name, key] : keys) {
    if (!names.insert(name).second) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the name {} is given twice", name);
    }
    if (std::filesystem::exists(get_key_path(config, name))) {
      return make_error(ErrorCode::kAlreadyExists,
                        "key file {} already exists, and is never overwritten",
                        get_key_path(config, name).string());
    }
  }
  for (const auto& [name, key] : keys) {
    RETURN_IF_ERROR(store_key(config, name, key));
    fmt::print("Created {}\n", get_key_path(config, name).string());
  }
  return {};
}

Result<void> run_keygen(const Config& config,
                        const NamesByRole& names_by_role) {
  const bool has_members =
      std::any_of(names_by_role.begin(), names_by_role.end(),
                  [](const auto& entry) { return !entry.second.empty(); });
  if (has_members) {
    ASSIGN_OR_RETURN(const NamedKeys keys,
                     derive_member_keys(config, names_by_role));
    return store_new_keys(config, keys);
  }
  Key cluster_key{};
  randombytes_buf(cluster_key.data(), cluster_key.size());
  return store_new_keys(config, {{kClusterKeyName, cluster_key}});
}

}  // namespace

void add_keygen_command(CLI::App& app) {
  const auto names_by_role = std::make_shared<NamesByRole>();
  CLI::App& command = *app.add_subcommand(
      "keygen", "Create the cluster key, or derive the keys of members");
  set_config_action(command, [names_by_role](const Config& config) {
    return run_keygen(config, *names_by_role);
  });
  for (const auto& [role, role_name] :
       {std::pair{Role::kMount, "mount"}, {Role::kScrubber, "scrubber"}}) {
    command
        .add_option(fmt::format("--{}", role_name), (*names_by_role)[role],
                    fmt::format("Derive NAME.key for a {}", role_name))
        ->type_name("NAME")
        ->check(make_name_validator());
  }
}

}  // namespace arenafs
