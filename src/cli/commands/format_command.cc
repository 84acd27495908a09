#include <fmt/format.h>
#include <sys/stat.h>

#include <memory>

#include "block_server/block_server.h"
#include "cli/command.h"
#include "cli/commands.h"
#include "cli/format_checks.h"
#include "metadata_server/metadata_server.h"
#include "system/system_runtime.h"

namespace arenafs {
namespace {

struct FormatArguments {
  // If both are empty, every server is selected.
  std::vector<std::string> names;
  std::vector<uint32_t> lun_ids;
  bool force = false;
  bool is_quick = false;
};

// The storage that one call formats.
struct Targets {
  std::vector<MetadataServerConfig> replicas;
  std::vector<LunConfig> luns;
};

Result<Targets> select_targets(const Config& config,
                               const FormatArguments& arguments) {
  const std::vector<std::string>& names = arguments.names;
  std::set<uint32_t> unknown_ids(arguments.lun_ids.begin(),
                                 arguments.lun_ids.end());
  std::set<std::string> unknown_names(names.begin(), names.end());
  const auto select = [&](const std::string& name) {
    return (names.empty() && arguments.lun_ids.empty()) ||
           unknown_names.erase(name) == 1;
  };
  Targets targets;
  for (const MetadataServerConfig& server : config.metadata_servers) {
    if (select(server.name)) targets.replicas.push_back(server);
  }
  for (const BlockServerConfig& server : config.block_servers) {
    const bool is_selected = select(server.name);
    for (const LunConfig& lun : server.luns) {
      if (unknown_ids.erase(to_integer(lun.id)) == 1 || is_selected)
        targets.luns.push_back(lun);
    }
  }
  if (!unknown_ids.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the configuration has no LUN {}",
                      fmt::join(unknown_ids, ", "));
  }
  if (!unknown_names.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the configuration has no server named {}",
                      fmt::join(unknown_names, ", "));
  }
  return targets;
}

// The configuration allows one path on several hosts, and cannot see links.
Result<void> check_distinct_paths(const Targets& targets) {
  std::vector<std::string> paths;
  for (const auto& replica : targets.replicas)
    paths.push_back(replica.directory);
  for (const LunConfig& lun : targets.luns) paths.push_back(lun.path);
  std::set<std::filesystem::path> resolved_paths;
  std::set<std::pair<dev_t, ino_t>> inodes;
  for (const std::string& path : paths) {
    struct stat status {};
    if (!resolved_paths.insert(std::filesystem::weakly_canonical(path))
             .second ||
        (stat(path.c_str(), &status) == 0 &&
         !inodes.emplace(status.st_dev, status.st_ino).second)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} would be formatted twice: select this machine's "
                        "servers with --name",
                        path);
    }
  }
  return {};
}

Task<Result<void>> check_targets(Runtime& runtime, const Config& config,
                                 const Targets& targets, bool force) {
  for (const LunConfig& lun : targets.luns) {
    CO_RETURN_IF_ERROR(
        co_await check_lun_formattable(runtime, config, lun, force));
    CO_RETURN_IF_ERROR(check_lun_writable(lun));
  }
  for (const MetadataServerConfig& replica : targets.replicas) {
    CO_RETURN_IF_ERROR(co_await check_metadata_server_formattable(
        runtime, config, replica.name, force));
    CO_RETURN_IF_ERROR(check_directory_writable(replica.directory));
  }
  co_return check_free_space(targets.luns, targets.replicas);
}

Task<Result<void>> scan_luns(Runtime& runtime, const Targets& targets) {
  constexpr Duration kReportInterval = 5s;
  TimePoint report_time = runtime.get_time() + kReportInterval;
  for (const LunConfig& lun : targets.luns) {
    const ScanObserver report_progress = [&](uint64_t offset, uint64_t size) {
      if (runtime.get_time() < report_time) return;
      report_time = runtime.get_time() + kReportInterval;
      fmt::print(
          stderr,
          "Searching LUN {} for data: {} of {} GiB. --quick only samples it\n",
          lun.id, offset / kGiB, size / kGiB);
    };
    CO_RETURN_IF_ERROR(
        co_await check_lun_zeroed(runtime, lun, report_progress));
  }
  co_return {};
}

Task<Result<void>> format_targets(Runtime& runtime, const Config& config,
                                  const Targets& targets, bool force) {
  for (const LunConfig& lun : targets.luns) {
    CO_RETURN_IF_ERROR(co_await format_lun(runtime, config, lun, force));
    fmt::print("Formatted LUN {} at {}\n", lun.id, lun.path);
  }
  for (const MetadataServerConfig& replica : targets.replicas) {
    CO_RETURN_IF_ERROR(
        co_await format_metadata_server(runtime, config, replica.name, force));
    fmt::print("Formatted {} at {}\n", replica.name, replica.directory);
  }
  co_return {};
}

Result<void> run_format(const Config& config,
                        const FormatArguments& arguments) {
  ASSIGN_OR_RETURN(const Targets targets, select_targets(config, arguments));
  RETURN_IF_ERROR(check_distinct_paths(targets));
  SystemRuntime runtime;
  RETURN_IF_ERROR(
      runtime.run(check_targets(runtime, config, targets, arguments.force)));
  if (!arguments.force && !arguments.is_quick) {
    RETURN_IF_ERROR(runtime.run(scan_luns(runtime, targets)));
  }
  return runtime.run(format_targets(runtime, config, targets, arguments.force));
}

}  // namespace

void add_format_command(CLI::App& app) {
  const auto arguments = std::make_shared<FormatArguments>();
  CLI::App& command = *app.add_subcommand(
      "format", "Initialize the LUNs and metadata directories of servers");
  set_config_action(command, [arguments](const Config& config) {
    return run_format(config, *arguments);
  });
  command
      .add_option("--name", arguments->names,
                  "A server on this machine. Default: every server")
      ->type_name("NAME");
  command
      .add_option("--lun", arguments->lun_ids,
                  "A single LUN on this machine, for `lun add`")
      ->type_name("ID");
  command.add_flag("--force", arguments->force, "Destroy existing data");
  command.add_flag("--quick", arguments->is_quick,
                   "Sample each LUN for data instead of reading all of it");
}

}  // namespace arenafs
