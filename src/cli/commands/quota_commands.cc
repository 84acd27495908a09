#include <fmt/format.h>
#include <sys/xattr.h>

#include <array>
#include <cstring>
#include <memory>

#include "cli/commands.h"
#include "cli/key_file.h"
#include "cli/text_output.h"
#include "cli/volume_path.h"
#include "config/config_file.h"
#include "protocol/quota.h"

namespace arenafs {
namespace {

using UsageList = std::vector<proto::DirectoryUsage>;

struct QuotaArguments {
  std::string path;
  bool is_json = false;
  std::optional<uint64_t> byte_limit;
  std::optional<uint64_t> inode_limit;
  bool removes_bytes = false;
  bool removes_inodes = false;
  // For `du`.
  std::vector<std::string> paths;
  std::string config_path;
};

Json describe_usage(const proto::DirectoryUsage& usage) {
  Json json;
  set_path_field(json, "path", usage.path());
  json.update({{"used_bytes", usage.used_bytes()},
               {"byte_limit",
                usage.has_byte_limit() ? Json(usage.byte_limit()) : Json()},
               {"inode_count", usage.file_count() + usage.directory_count()},
               {"inode_limit",
                usage.has_inode_limit() ? Json(usage.inode_limit()) : Json()},
               {"file_count", usage.file_count()},
               {"directory_count", usage.directory_count()},
               {"snapshot_count", usage.snapshot_count()},
               {"snapshot_bytes", usage.snapshot_bytes()}});
  return json;
}

void print_usage(const UsageList& usages, bool is_json) {
  Json rows = Json::array();
  for (const proto::DirectoryUsage& usage : usages) {
    Json& row = rows.emplace_back(describe_usage(usage));
    if (is_json) continue;
    row["path"] = format_json(usage.path());
    row["used"] = format_byte_count(usage.used_bytes());
    row["in_snapshots"] = format_byte_count(usage.snapshot_bytes());
    if (usage.has_byte_limit()) {
      row["byte_limit"] = format_byte_count(usage.byte_limit());
    }
  }
  if (is_json) return fmt::print("{}\n", format_json(rows));
  std::vector<std::string> keys = {"path", "used", "byte_limit", "inode_count",
                                   "inode_limit"};
  if (std::ranges::any_of(usages, &proto::DirectoryUsage::snapshot_count))
    keys.emplace_back("in_snapshots");
  fmt::print("{}", format_table(rows, keys, /*first_numeric_index=*/1));
}

Result<UsageList> call_store(AdminClient& client, proto::QuotaRequest request) {
  proto::MetadataRequest envelope;
  *envelope.mutable_quota() = std::move(request);
  ASSIGN_OR_RETURN(const proto::MetadataResponse response,
                   client.call_leader(envelope));
  const auto& directories = response.quotas().directories();
  return UsageList(directories.begin(), directories.end());
}

// Returns the directory, then each ancestor that has a quota.
Result<UsageList> fetch_covering_quotas(AdminClient& client,
                                        const std::string& path) {
  const bool is_complete = path.empty() || path.ends_with('/');
  ASSIGN_OR_RETURN(const proto::InodeInfo info,
                   inspect_path(client, is_complete ? path : path + "/"));
  proto::QuotaRequest request;
  request.set_show_inode_id(info.attributes().inode_id());
  return call_store(client, request);
}

Result<void> run_show(AdminClient& client, const QuotaArguments& arguments) {
  ASSIGN_OR_RETURN(const UsageList usages,
                   fetch_covering_quotas(client, arguments.path));
  print_usage(usages, arguments.is_json);
  return {};
}

Result<void> run_list(AdminClient& client, bool is_json) {
  UsageList usages;
  proto::QuotaRequest request;
  request.set_list_after_inode_id(0);
  while (true) {
    ASSIGN_OR_RETURN(const UsageList page, call_store(client, request));
    if (page.empty()) break;
    usages.insert(usages.end(), page.begin(), page.end());
    request.set_list_after_inode_id(page.back().inode_id());
  }
  std::ranges::sort(usages, {}, &proto::DirectoryUsage::path);
  print_usage(usages, is_json);
  return {};
}

Result<void> run_set(AdminClient& client, const QuotaArguments& arguments) {
  ASSIGN_OR_RETURN(UsageList usages,
                   fetch_covering_quotas(client, arguments.path));
  const proto::DirectoryUsage& directory = usages.at(0);
  const bool is_removal =
      arguments.byte_limit.value_or(kNoQuotaLimit) == kNoQuotaLimit &&
      arguments.inode_limit.value_or(kNoQuotaLimit) == kNoQuotaLimit;
  if (is_removal && !directory.has_byte_limit() &&
      !directory.has_inode_limit()) {
    return make_error(ErrorCode::kNotFound, "{} has no quota",
                      format_json(directory.path()));
  }
  proto::QuotaRequest request;
  proto::SetQuota& quota = *request.mutable_set();
  quota.set_inode_id(directory.inode_id());
  if (arguments.byte_limit) quota.set_byte_limit(*arguments.byte_limit);
  if (arguments.inode_limit) quota.set_inode_limit(*arguments.inode_limit);
  ASSIGN_OR_RETURN(usages, call_store(client, request));
  print_usage(usages, arguments.is_json);
  return {};
}

Result<void> run_remove(AdminClient& client, QuotaArguments arguments) {
  const bool removes_both = arguments.removes_bytes == arguments.removes_inodes;
  if (removes_both || arguments.removes_bytes) {
    arguments.byte_limit = kNoQuotaLimit;
  }
  if (removes_both || arguments.removes_inodes) {
    arguments.inode_limit = kNoQuotaLimit;
  }
  return run_set(client, arguments);
}

Result<proto::DirectoryUsage> read_usage_from_mount(const std::string& path) {
  std::array<char, 256> value{};
  const ssize_t size =
      getxattr(path.c_str(), kUsageAttributeName, value.data(), value.size());
  if (size < 0 && errno != ENODATA && errno != EOPNOTSUPP) {
    return make_error(ErrorCode::kIoError, "{}: {}", format_json(path),
                      std::strerror(errno));
  }
  proto::DirectoryUsage usage;
  if (size < 0 || !usage.ParseFromArray(value.data(), size)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not in a mount of arenafs", format_json(path));
  }
  return usage;
}

Result<proto::DirectoryUsage> fetch_usage_from_store(
    const std::string& config_path, const std::string& path) {
  ASSIGN_OR_RETURN(const Config config, load_config(config_path));
  ASSIGN_OR_RETURN(const Key cluster_key, load_cluster_key(config));
  AdminClient client(config, cluster_key);
  ASSIGN_OR_RETURN(const proto::InodeInfo info, inspect_path(client, path));
  proto::QuotaRequest request;
  request.set_show_inode_id(info.attributes().inode_id());
  ASSIGN_OR_RETURN(const UsageList usages, call_store(client, request));
  return usages.at(0);
}

// Like du(1), continues after a path that fails.
Result<void> run_du(const QuotaArguments& arguments) {
  UsageList usages;
  std::vector<std::string> messages;
  for (const std::string& path : arguments.paths) {
    const Result<proto::DirectoryUsage> usage =
        arguments.config_path.empty()
            ? read_usage_from_mount(path)
            : fetch_usage_from_store(arguments.config_path, path);
    if (usage.has_error()) {
      messages.push_back(usage.get_error().message);
    } else {
      usages.emplace_back(usage.get_value()).set_path(path);
    }
  }
  if (!usages.empty()) print_usage(usages, arguments.is_json);
  if (messages.empty()) return {};
  return make_error(ErrorCode::kNotFound, "{}",
                    fmt::join(messages, "\narenafs: "));
}

}  // namespace

void add_quota_commands(CLI::App& app) {
  const auto arguments = std::make_shared<QuotaArguments>();
  CLI::App& group =
      *app.add_subcommand("quota", "Limit the bytes and inodes of directories");
  require_one_subcommand(group);
  const auto add_command = [&](const char* name, const char* description,
                               auto run) -> CLI::App& {
    CLI::App& command = *group.add_subcommand(name, description);
    set_admin_action(command, [arguments, run](AdminClient& client) {
      return run(client, *arguments);
    });
    command
        .add_option("PATH", arguments->path,
                    "A directory in a mount, or from the file system's root")
        ->required();
    command.add_flag("--json", arguments->is_json, "Print JSON");
    return command;
  };

  CLI::App& limits =
      *add_command("set", "Set or change the limits of a directory", run_set)
           .add_option_group("Limits");
  limits
      .add_option("--bytes", arguments->byte_limit,
                  "The limit on the data below the directory, such as 2TB")
      ->type_name("SIZE")
      ->transform(make_size_transformer());
  limits
      .add_option("--inodes", arguments->inode_limit,
                  "The limit on the files and directories below it")
      ->type_name("COUNT");
  limits.require_option(/*min=*/1, /*max=*/2);

  add_command("show", "Show a directory and the quotas that cover it",
              run_show);

  CLI::App& remove =
      add_command("remove", "Remove the limits of a directory", run_remove);
  remove.add_flag("--bytes", arguments->removes_bytes, "Only the byte limit");
  remove.add_flag("--inodes", arguments->removes_inodes,
                  "Only the inode limit");

  CLI::App& list = *group.add_subcommand("list", "List every quota");
  set_admin_action(list, [arguments](AdminClient& client) {
    return run_list(client, arguments->is_json);
  });
  list.add_flag("--json", arguments->is_json, "Print JSON");

  CLI::App& du = *app.add_subcommand(
      "du", "Show the bytes and inodes below directories, without a scan");
  set_action(du, [arguments] { return run_du(*arguments); });
  du.add_option("PATH", arguments->paths, "Directories or files in a mount")
      ->required();
  du.add_option("--config", arguments->config_path,
                "Ask the metadata store as an administrator, without a mount")
      ->type_name("FILE");
  du.add_flag("--json", arguments->is_json, "Print JSON");
}

}  // namespace arenafs
