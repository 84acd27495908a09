#include <fmt/format.h>

#include <memory>

#include "cli/commands.h"
#include "cli/directory_usage.h"
#include "cli/volume_path.h"
#include "protocol/quota.h"

namespace arenafs {
namespace {

struct QuotaArguments {
  std::string path;
  bool is_json = false;
  std::optional<uint64_t> byte_limit;
  std::optional<uint64_t> inode_limit;
  bool removes_bytes = false;
  bool removes_inodes = false;
};

// Returns the directory, then each ancestor that has a quota.
Result<UsageList> fetch_covering_quotas(AdminClient& client,
                                        const std::string& path) {
  const bool is_complete = path.empty() || path.ends_with('/');
  ASSIGN_OR_RETURN(const proto::InodeInfo info,
                   inspect_path(client, is_complete ? path : path + "/"));
  proto::QuotaRequest request;
  request.set_show_inode_id(info.attributes().inode_id());
  return fetch_usages(client, request);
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
    ASSIGN_OR_RETURN(const UsageList page, fetch_usages(client, request));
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
  ASSIGN_OR_RETURN(usages, fetch_usages(client, request));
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
}

}  // namespace arenafs
