#include "cli/cluster/create.h"

#include <absl/cleanup/cleanup.h>
#include <sodium.h>
#include <unistd.h>

#include "cli/cluster/ports.h"
#include "cli/cluster/process.h"
#include "cli/cluster/server_storage.h"
#include "cli/key_file.h"
#include "config/config_file.h"
#include "config/local_file.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

// Returns the paths that `keygen` and `format` create for `config`.
std::vector<fs::path> list_storage_paths(const Config& config) {
  std::vector<fs::path> paths = {config.key_directory};
  for (const MetadataServerConfig& server : config.metadata_servers) {
    paths.emplace_back(server.directory);
  }
  for (const BlockServerConfig& server : config.block_servers) {
    for (const LunConfig& lun : server.luns) paths.emplace_back(lun.path);
  }
  return paths;
}

// Removes the configuration file `path` and the storage that it has created.
void remove_pending_cluster(const fs::path& path) {
  const Result<Config> config = load_config(path);
  if (config.has_error()) return;
  std::error_code ignored;
  fs::remove_all(config.get_value().key_directory, ignored);
  for (const auto& server : config.get_value().metadata_servers) {
    fs::remove_all(server.directory, ignored);
  }
  // Another cluster can have created its LUNs at these paths since.
  for (const auto& server : config.get_value().block_servers) {
    for (const LunConfig& lun : server.luns) {
      if (is_unused_lun_of_volume(lun.path, config.get_value().volume_id))
        fs::remove(lun.path, ignored);
    }
  }
  fs::remove(path, ignored);
}

Result<void> assign_addresses(Config& config) {
  ASSIGN_OR_RETURN(const std::vector<std::string> addresses,
                   allocate_addresses(list_servers(config).size()));
  auto address = addresses.begin();
  for (auto& server : config.metadata_servers) server.address = *address++;
  for (auto& server : config.block_servers) server.address = *address++;
  return {};
}

}  // namespace

Result<void> create_member_keys(const ClusterLayout& layout,
                                const fs::path& config_path,
                                const Config& config,
                                const std::vector<ProcessSpec>& members) {
  std::vector<std::string> arguments;
  for (const ProcessSpec& member : members) {
    if (fs::exists(get_key_path(config, member.name))) continue;
    arguments.insert(arguments.end(), {"--" + member.command, member.name});
  }
  if (arguments.empty()) return {};
  arguments.insert(arguments.begin(), {"keygen", "--config", config_path});
  RETURN_IF_ERROR(run_subcommand(layout, arguments));
  return {};
}

Result<void> create_cluster(const ClusterLayout& layout, Config plan,
                            uint32_t mount_count) {
  // No server reads this file, so the storage of its volume holds no data.
  const fs::path pending_path = layout.get_directory() / ".unformatted.toml";
  remove_pending_cluster(pending_path);

  plan.volume_id = fmt::format("local-{:08x}{:08x}", randombytes_random(),
                               randombytes_random());
  RETURN_IF_ERROR(assign_addresses(plan));
  const std::string text = format_config(plan);
  ASSIGN_OR_RETURN(const Config config, parse_config(text, pending_path));
  const std::vector<fs::path> storage_paths = list_storage_paths(config);
  for (const fs::path& path : storage_paths) {
    if (fs::exists(fs::symlink_status(path))) {
      return make_error(ErrorCode::kAlreadyExists,
                        "{} already exists and may hold data, but {} does not: "
                        "remove it, or use another directory",
                        path.string(), layout.get_config_path().string());
    }
  }

  RETURN_IF_ERROR(create_local_directory(storage_paths.back().parent_path()));
  RETURN_IF_ERROR(create_local_file(pending_path, text, 0644));
  const absl::Cleanup roll_back = [&] { remove_pending_cluster(pending_path); };
  RETURN_IF_ERROR(run_subcommand(layout, {"keygen", "--config", pending_path}));
  RETURN_IF_ERROR(create_member_keys(layout, pending_path, config,
                                     layout.list_members(mount_count)));
  RETURN_IF_ERROR(run_subcommand(layout, {"format", "--config", pending_path}));
  std::error_code ignored;
  fs::remove(layout.get_pending_owner_path(), ignored);
  if (geteuid() != 0) {
    RETURN_IF_ERROR(
        create_local_file(layout.get_pending_owner_path(), "", 0644));
  }
  if (rename(pending_path.c_str(), layout.get_config_path().c_str()) != 0) {
    return make_errno_error("create", layout.get_config_path());
  }
  return sync_local_directory(layout.get_directory());
}

}  // namespace arenafs
