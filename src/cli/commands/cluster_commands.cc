#include <absl/strings/numbers.h>

#include <memory>

#include "cli/cluster/create.h"
#include "cli/cluster/plan.h"
#include "cli/cluster/root_directory.h"
#include "cli/cluster/start.h"
#include "cli/cluster/stop.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "config/config_file.h"
#include "config/local_file.h"
#include "config/values.h"
#include "fuse/mount_privileges.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kMaxBlockServerCount = 256;
constexpr uint32_t kMaxPathCount = 16;

Result<void> run_cluster_up(const fs::path& directory,
                            const ClusterOptions& options) {
  // Invalid options must not leave a new directory behind.
  const Result<Config> plan = plan_cluster(options);
  if (plan.has_error() && !fs::exists(directory)) return plan.get_error();
  if (options.mount_count != 0U) RETURN_IF_ERROR(check_mount_privileges());
  RETURN_IF_ERROR(create_local_directory(directory));
  ASSIGN_OR_RETURN(const ClusterLayout layout, lock_cluster(directory));

  const bool is_new = !fs::exists(layout.get_config_path());
  if (is_new) {
    if (plan.has_error()) return plan.get_error();
    RETURN_IF_ERROR(create_cluster(
        layout, plan.get_value(),
        options.mount_count.value_or(ClusterOptions::kDefaultMountCount)));
  }
  ASSIGN_OR_RETURN(const Config config, load_config(layout.get_config_path()));
  const uint32_t stored_mount_count = count_mounts(config);
  RETURN_IF_ERROR(check_options_match(options, config, stored_mount_count));
  const uint32_t mount_count = options.mount_count.value_or(stored_mount_count);

  Result<void> result;
  if (fs::exists(layout.get_pending_owner_path())) {
    result = start_cluster(layout, config, /*mount_count=*/0);
    if (!result.has_error()) result = take_root_directory(layout, config);
  }
  if (!result.has_error()) result = start_cluster(layout, config, mount_count);
  if (result.has_error()) {
    // The error of the start is the one to report.
    if (is_new) std::ignore = stop_cluster(layout);
    return result;
  }
  fmt::print("The cluster is up, with {} mount(s) in {}\n", mount_count,
             layout.get_mount_directory().string());
  return {};
}

Result<void> run_cluster_down(const fs::path& directory) {
  ASSIGN_OR_RETURN(const ClusterLayout layout, lock_cluster(directory));
  if (!fs::exists(layout.get_config_path()) &&
      !fs::exists(layout.get_run_directory())) {
    return make_error(ErrorCode::kNotFound,
                      "{} holds no cluster: {} is missing", directory.string(),
                      layout.get_config_path().string());
  }
  return stop_cluster(layout);
}

// Adapts a check of an integer flag to CLI11.
CLI::Validator make_integer_validator(Result<void> (*check_value)(uint64_t)) {
  return make_validator([check_value](std::string& text) -> Result<void> {
    uint64_t value = 0;
    if (!absl::SimpleAtoi(text, &value)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "'{}' is not a non-negative integer", text);
    }
    return check_value(value);
  });
}

void add_directory_argument(CLI::App& command, std::string& directory) {
  command.add_option("DIR", directory, "The directory of the cluster")
      ->type_name("")
      ->required();
}

void add_up_command(CLI::App& group) {
  struct Arguments {
    std::string directory;
    ClusterOptions options;
  };
  const auto arguments = std::make_shared<Arguments>();
  ClusterOptions& options = arguments->options;
  CLI::App& command = *group.add_subcommand(
      "up", "Create the cluster if needed, and start what is not running");
  add_directory_argument(command, arguments->directory);
  command.add_option("--mounts", options.mount_count, "Number of mounts")
      ->check(CLI::Range(0U, kMaxMountCount))
      ->default_str(std::to_string(ClusterOptions::kDefaultMountCount));
  command
      .add_option("--metadata-servers", options.metadata_server_count,
                  "Number of metadata replicas: 1, 3 or 5")
      ->check(make_integer_validator(validate_replica_count))
      ->default_str(
          std::to_string(ClusterOptions::kDefaultMetadataServerCount));
  command
      .add_option("--block-servers", options.block_server_count,
                  "Number of block servers")
      ->check(CLI::Range(1U, kMaxBlockServerCount))
      ->default_str(std::to_string(ClusterOptions::kDefaultBlockServerCount));
  command
      .add_option("--paths", options.path_count,
                  "Block servers that reach each LUN. 1 disables failover")
      ->check(CLI::Range(1U, kMaxPathCount))
      ->default_str(std::to_string(ClusterOptions::kDefaultPathCount));
  command.add_option("--size", options.size, "Capacity, in sparse files")
      ->type_name("SIZE")
      ->transform(make_size_transformer())
      ->default_str(format_size(ClusterOptions::kDefaultSize));
  command
      .add_option("--arena-size", options.arena_size,
                  "Default: suits the size and the number of mounts")
      ->type_name("SIZE")
      ->transform(make_size_transformer())
      ->check(make_integer_validator(validate_arena_size));
  command
      .add_option_function<std::string>(
          "--data-dir",
          [&options](const std::string& path) {
            options.data_directory = fs::absolute(path);
          },
          "Directory of the LUN files. Default: DIR/luns")
      ->type_name("PATH");
  set_action(command, [arguments] {
    return run_cluster_up(arguments->directory, arguments->options);
  });
}

void add_down_command(CLI::App& group) {
  const auto directory = std::make_shared<std::string>();
  CLI::App& command =
      *group.add_subcommand("down", "Stop every process and keep the data");
  add_directory_argument(command, *directory);
  set_action(command, [directory] { return run_cluster_down(*directory); });
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("cluster", "Run a whole cluster on this machine");
  add_up_command(group);
  add_down_command(group);
  require_one_subcommand(group);
}

}  // namespace arenafs
