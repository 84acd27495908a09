#include <fmt/format.h>
#include <sys/xattr.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <map>
#include <memory>
#include <span>

#include "cli/commands.h"
#include "cli/directory_usage.h"
#include "cli/key_file.h"
#include "cli/text_output.h"
#include "cli/trash_client.h"
#include "cli/volume_path.h"
#include "config/config_file.h"
#include "protocol/quota.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

struct DuArguments {
  std::vector<std::string> paths;
  std::string config_path;
  uint32_t depth = 0;
  std::string order = "name";
  std::string grouping;
  bool shows_trash = false;
  bool is_json = false;
};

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
                      "{} is not in a mount of arenafs, or is in a snapshot",
                      format_json(path));
  }
  return usage;
}

// Like du(1), it continues after a path that fails.
class UsageScan {
 public:
  // Without `client`, the paths are read through their mounts.
  UsageScan(const DuArguments& arguments, AdminClient* client)
      : arguments_(arguments), client_(client) {}

  Result<void> run() {
    for (const std::string& path : arguments_.paths) {
      std::optional<proto::DirectoryUsage> usage = read_usage(path);
      if (!usage) continue;
      if (arguments_.grouping.empty()) {
        const size_t first_index = usages_.size();
        add_directory(*usage, arguments_.depth);
        if (arguments_.shows_trash)
          RETURN_IF_ERROR(add_trash(path, first_index));
      } else {
        add_users(std::move(*usage));
      }
    }
    if (arguments_.order == "size") {
      std::ranges::stable_sort(usages_, std::greater(),
                               &proto::DirectoryUsage::used_bytes);
    }
    if (!usages_.empty())
      print_usage(usages_, arguments_.is_json, trash_bytes_);
    if (!arguments_.grouping.empty()) print_users();
    if (messages_.empty()) return {};
    return make_error(ErrorCode::kNotFound, "{}",
                      fmt::join(messages_, "\narenafs: "));
  }

 private:
  Result<proto::DirectoryUsage> fetch_usage(const std::string& path) {
    ASSIGN_OR_RETURN(const proto::InodeInfo info, inspect_path(*client_, path));
    proto::QuotaRequest request;
    request.set_show_inode_id(info.attributes().inode_id());
    ASSIGN_OR_RETURN(const UsageList usages, fetch_usages(*client_, request));
    return usages.at(0);
  }

  std::optional<proto::DirectoryUsage> read_usage(const std::string& path) {
    Result<proto::DirectoryUsage> usage =
        client_ == nullptr ? read_usage_from_mount(path) : fetch_usage(path);
    if (usage.has_error()) {
      messages_.push_back(usage.get_error().message);
      return std::nullopt;
    }
    usage.get_value().set_path(path);
    return std::move(usage.get_value());
  }

  UsageList read_children_from_mount(const std::string& path) {
    UsageList children;
    std::error_code error;
    for (fs::directory_iterator entry(path, error), end; !error && entry != end;
         entry.increment(error)) {
      std::error_code type_error;
      if (entry->is_symlink(type_error) || !entry->is_directory(type_error))
        continue;
      if (auto usage = read_usage(entry->path())) children.push_back(*usage);
    }
    if (error) {
      messages_.push_back(
          fmt::format("{}: {}", format_json(path), error.message()));
    }
    return children;
  }

  // With --by, it also adds the entries to `users_`.
  UsageList fetch_children(const proto::DirectoryUsage& parent) {
    UsageList children;
    proto::MetadataRequest request;
    auto& listing = *request.mutable_quota()->mutable_list_children();
    listing.set_inode_id(parent.inode_id());
    listing.set_with_users(!arguments_.grouping.empty());
    do {
      const auto response = client_->call_leader(request);
      // A directory can be removed during the scan.
      if (response.has_error(ErrorCode::kStaleInode)) break;
      if (response.has_error()) {
        messages_.push_back(fmt::format("{}: {}", format_json(parent.path()),
                                        response.get_error().message));
        break;
      }
      const proto::ChildUsage& page = response.get_value().quotas().children();
      for (const proto::DirectoryUsage& child : page.directories()) {
        children.emplace_back(child).set_path(fs::path(parent.path()) /
                                              child.path());
      }
      for (const proto::ChildUsage::User& user : page.users()) {
        UserTotals& totals = users_[user.uid()];
        totals.used_bytes += user.used_bytes();
        totals.file_count += user.file_count();
        totals.directory_count += user.directory_count();
      }
      listing.set_first_cookie(page.next_cookie());
    } while (listing.first_cookie() != 0);
    return children;
  }

  void add_directory(const proto::DirectoryUsage& usage, uint32_t depth) {
    usages_.push_back(usage);
    if (depth == 0 || usage.directory_count() == 0) return;
    UsageList children = client_ == nullptr
                             ? read_children_from_mount(usage.path())
                             : fetch_children(usage);
    std::ranges::sort(children, {}, &proto::DirectoryUsage::path);
    for (const proto::DirectoryUsage& child : children)
      add_directory(child, depth - 1);
  }

  // The rows from `first_index` on are `path` and its descendants.
  Result<void> add_trash(const std::string& path, size_t first_index) {
    ASSIGN_OR_RETURN(const TrashListing listing, fetch_trash(*client_, path));
    std::map<std::string, uint64_t> byte_counts = sum_trash_bytes(listing);
    for (const proto::DirectoryUsage& usage :
         std::span(usages_).subspan(first_index)) {
      trash_bytes_[usage.path()] =
          byte_counts[fs::path(usage.path()).lexically_relative(path)];
    }
    return {};
  }

  void add_users(proto::DirectoryUsage root) {
    for (UsageList pending = {std::move(root)}; !pending.empty();) {
      const UsageList children = fetch_children(pending.back());
      pending.pop_back();
      std::ranges::copy_if(
          children, std::back_inserter(pending), [](const auto& child) {
            return child.file_count() + child.directory_count() > 0;
          });
    }
  }

  void print_users() const {
    std::vector<std::pair<uint32_t, UserTotals>> users(users_.begin(),
                                                       users_.end());
    std::ranges::stable_sort(users, std::greater(), [](const auto& user) {
      return user.second.used_bytes;
    });
    Json rows = Json::array();
    for (const auto& [uid, totals] : users) {
      Json& row =
          rows.emplace_back(Json{{"user", get_user_name(uid)},
                                 {"uid", uid},
                                 {"used_bytes", totals.used_bytes},
                                 {"file_count", totals.file_count},
                                 {"directory_count", totals.directory_count}});
      if (!arguments_.is_json)
        row["used"] = format_byte_count(totals.used_bytes);
    }
    fmt::print("{}", arguments_.is_json
                         ? format_json(rows) + "\n"
                         : format_table(rows,
                                        {"user", "uid", "used", "file_count",
                                         "directory_count"},
                                        /*first_numeric_index=*/1));
  }

  struct UserTotals {
    uint64_t used_bytes = 0;
    uint64_t file_count = 0;
    uint64_t directory_count = 0;
  };

  const DuArguments& arguments_;
  AdminClient* client_;
  UsageList usages_;
  std::map<std::string, uint64_t> trash_bytes_;
  std::map<uint32_t, UserTotals> users_;
  std::vector<std::string> messages_;
};

Result<void> run_du(const DuArguments& arguments) {
  if (arguments.config_path.empty()) return UsageScan(arguments, nullptr).run();
  ASSIGN_OR_RETURN(const Config config, load_config(arguments.config_path));
  ASSIGN_OR_RETURN(const Key cluster_key, load_cluster_key(config));
  AdminClient client(config, cluster_key);
  return UsageScan(arguments, &client).run();
}

}  // namespace

void add_du_command(CLI::App& app) {
  const auto arguments = std::make_shared<DuArguments>();
  CLI::App& du = *app.add_subcommand(
      "du", "Show the bytes and inodes below directories, without a scan");
  set_action(du, [arguments] { return run_du(*arguments); });
  du.add_option("PATH", arguments->paths, "Directories or files in a mount")
      ->required();
  CLI::Option* config =
      du.add_option(
            "--config", arguments->config_path,
            "Ask the metadata store as an administrator, without a mount")
          ->type_name("FILE");
  CLI::Option* depth =
      du.add_option("--depth", arguments->depth,
                    "Also show the directories down to this level")
          ->type_name("COUNT");
  du.add_option("--sort", arguments->order, "The order (default: name)")
      ->type_name("KEY")
      ->check(CLI::IsMember({"name", "size"}));
  du.add_option("--by", arguments->grouping,
                "Scan the directories, and show the totals of each owner")
      ->type_name("KEY")
      ->check(CLI::IsMember({"user"}))
      ->needs(config)
      ->excludes(depth);
  du.add_flag("--trash", arguments->shows_trash,
              "Scan the trash, and show the deleted files' bytes too")
      ->needs(config)
      ->excludes("--by");
  du.add_flag("--json", arguments->is_json, "Print JSON");
}

}  // namespace arenafs
