#include "cli/snapshot_restore.h"

#include <absl/time/clock.h>
#include <sys/stat.h>

#include <filesystem>
#include <set>

#include "cli/cluster_report.h"
#include "cli/directory_privacy.h"
#include "cli/temporary_member.h"
#include "cli/volume_path.h"
#include "client/tree_restore.h"
#include "protocol/directory_snapshot.h"

namespace arenafs {
namespace {

namespace fs = std::filesystem;

constexpr Duration kProgressInterval = 1s;

Task<Result<void>> restore_with_progress(SystemRuntime& runtime, Client& member,
                                         TreeRestoreRequest request) {
  // A member that ends without leaving is fenced.
  runtime.spawn(runtime.wait_for_stop_signal());
  request.is_interrupted = SystemRuntime::has_stop_signal;
  request.report_progress =
      [&runtime, path_count = request.paths.size(),
       report_time = runtime.get_time()](uint64_t finished_count) mutable {
        if (runtime.get_time() < report_time + kProgressInterval) return;
        report_time = runtime.get_time();
        fmt::print(stderr, "{} of {} paths\n", finished_count, path_count);
      };
  return restore_tree(runtime, member, std::move(request));
}

Result<std::string> normalize_subpath(const std::string& subpath) {
  std::string normal =
      (fs::path(subpath) / "").lexically_normal().parent_path();
  if (normal.starts_with('/') || normal == ".." || normal.starts_with("../") ||
      fs::path(subpath).lexically_normal() == "..") {
    return make_error(ErrorCode::kInvalidArgument,
                      "--only {} must be relative to PATH, and inside it",
                      format_json(subpath));
  }
  return normal == "." ? "" : normal;
}

// Returns a directory of the snapshot.
Task<Result<InodeId>> find_source(Client& member,
                                  const proto::DirectorySnapshot& snapshot,
                                  std::string subpath) {
  fs::path path = fs::path(kSnapshotListName) / snapshot.name();
  if (!subpath.empty()) path /= subpath;
  CO_ASSIGN_OR_RETURN(
      const InodeId inode_id,
      co_await resolve_tree_path(member, InodeId{snapshot.root_id()}, path));
  if (inode_id != InodeId{}) {
    CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                        co_await member.get_attributes(inode_id));
    if (S_ISDIR(attributes.mode()) && attributes.snapshot_id() == snapshot.id())
      co_return inode_id;
  }
  co_return make_error(ErrorCode::kNotFound, "{} has no directory {}",
                       format_json(snapshot.path()),
                       format_json(path.string()));
}

Result<void> check_subpath(AdminClient& client,
                           const proto::DirectorySnapshot& snapshot,
                           const std::string& subpath) {
  if (subpath.empty()) return {};
  const Result<proto::InodeInfo> info = fetch_inode_info(
      client,
      fs::path(snapshot.path()) / kSnapshotListName / snapshot.name() / subpath,
      0);
  if (info.has_error() && is_transport_error(info.get_error()))
    return info.get_error();
  // The remaining path follows a symbolic link.
  if (!info.has_error() && info.get_value().remaining_path().empty()) return {};
  return make_error(ErrorCode::kNotFound, "the snapshot has no {}",
                    format_json(subpath));
}

// Returns the changes at and below `subpath`, and its missing ancestors.
Result<std::vector<std::string>> select_paths(
    const metadata::PathChanges& changes, const std::string& subpath) {
  std::vector<std::string> paths;
  for (const auto& [path, change] : changes) {
    const proto::Attributes& present = change.old_attributes();
    const bool is_ancestor =
        subpath.starts_with(path + "/") && changes.contains(subpath);
    if (subpath.empty() || path == subpath || path.starts_with(subpath + "/") ||
        (is_ancestor && !S_ISDIR(present.mode()))) {
      paths.push_back(path);
    } else if (subpath.starts_with(path + "/") && S_ISDIR(present.mode()) &&
               present.inode_id() != change.new_attributes().inode_id()) {
      RETURN_IF_ERROR(
          check_directory_privacy(path, present, change.new_attributes()));
    }
  }
  return paths;
}

// A new name changes the times of its directory. Adds the parents of `paths`
// that equal the snapshot's, so that they still do afterwards.
std::vector<std::string> add_unchanged_parents(
    const metadata::PathChanges& changes, std::vector<std::string> paths) {
  std::set<std::string> parents;
  for (const std::string& path : paths) {
    std::string parent = fs::path(path).parent_path();
    if (!changes.contains(parent)) parents.insert(std::move(parent));
  }
  paths.insert(paths.end(), parents.begin(), parents.end());
  return paths;
}

// Returns the private directories among `paths` whose names another user can
// have taken, and everything below them. A new owner or mode would revoke
// nothing from a process that is already inside. `paths` is sorted.
std::set<std::string> select_recreated_paths(
    const metadata::PathChanges& changes,
    const std::vector<std::string>& paths) {
  proto::Attributes public_directory;
  public_directory.set_uid(UINT32_MAX);
  std::set<std::string> recreated;
  for (const std::string& path : paths) {
    const proto::Attributes& present = changes.at(path).old_attributes();
    const proto::Attributes& restored = changes.at(path).new_attributes();
    if (recreated.contains(fs::path(path).parent_path()) ||
        (S_ISDIR(restored.mode()) &&
         present.inode_id() != restored.inode_id() &&
         admits_more_users(S_ISDIR(present.mode()) ? present : public_directory,
                           restored))) {
      recreated.insert(path);
    }
  }
  return recreated;
}

Task<Result<void>> run_restore(const proto::DirectorySnapshot& snapshot,
                               TreeRestoreRequest request,
                               SystemRuntime& runtime, Client& member) {
  CO_ASSIGN_OR_RETURN(request.source_id,
                      co_await find_source(member, snapshot, ""));
  co_return co_await restore_with_progress(runtime, member, std::move(request));
}

// `rename` names the target. Its source is the directory in which the clone
// grows.
Task<Result<void>> run_clone(const proto::DirectorySnapshot& snapshot,
                             const std::string& subpath,
                             const proto::Rename& rename,
                             RestoreSummary& summary, SystemRuntime& runtime,
                             Client& member) {
  CO_ASSIGN_OR_RETURN(
      const InodeId existing_id,
      co_await member.resolve_name(InodeId{rename.target_parent_id()},
                                   rename.target_name()));
  if (existing_id != InodeId{})
    co_return make_error(ErrorCode::kAlreadyExists, "the target {} exists",
                         format_json(rename.target_name()));
  TreeRestoreRequest request{.is_target_visible = false};
  CO_ASSIGN_OR_RETURN(request.source_id,
                      co_await find_source(member, snapshot, subpath));
  CO_ASSIGN_OR_RETURN(request.paths,
                      co_await list_tree(member, request.source_id));
  summary.path_count = request.paths.size();
  proto::Create create;
  create.set_parent_id(rename.source_parent_id());
  create.set_name(rename.source_name());
  create.set_mode(S_IFDIR | S_IRWXU);
  CO_ASSIGN_OR_RETURN(const proto::Attributes target,
                      co_await member.create_node(create));
  request.target_id = InodeId{target.inode_id()};
  Result<void> result =
      co_await restore_with_progress(runtime, member, std::move(request));
  if (!result.has_error()) result = co_await member.rename_entry(rename);
  if (!result.has_error()) co_return {};
  co_return make_error(result.get_error().code,
                       "{}. Delete the incomplete clone {} beside the target",
                       result.get_error().message, rename.source_name());
}

}  // namespace

Result<RestoreSummary> restore_snapshot(AdminClient& client,
                                        const SnapshotDirectory& directory,
                                        const std::string& name,
                                        const std::string& subpath) {
  ASSIGN_OR_RETURN(const proto::DirectorySnapshot snapshot,
                   directory.find_snapshot(name));
  ASSIGN_OR_RETURN(const std::string selected_path, normalize_subpath(subpath));
  RETURN_IF_ERROR(check_subpath(client, snapshot, selected_path));
  ASSIGN_OR_RETURN(
      const proto::DirectorySnapshot undo,
      create_snapshot(client, directory,
                      absl::FormatTime("before-restore-%Y%m%dT%H%M%E3SZ",
                                       absl::Now(), absl::UTCTimeZone())));
  const Result<metadata::PathChanges> changes =
      fetch_changes(client, undo.id(), snapshot.id());
  const Result<std::vector<std::string>> paths =
      changes.has_error()
          ? Result<std::vector<std::string>>(changes.get_error())
          : select_paths(changes.get_value(), selected_path);
  if (paths.has_error() || paths.get_value().empty()) {
    RETURN_IF_ERROR(delete_snapshot(client, undo.id()));
    if (paths.has_error()) return paths.get_error();
    return RestoreSummary();
  }
  const TreeRestoreRequest request{
      .target_id = InodeId{snapshot.root_id()},
      .paths = add_unchanged_parents(changes.get_value(), paths.get_value()),
      .recreated_paths =
          select_recreated_paths(changes.get_value(), paths.get_value())};
  const Result<void> result = run_as_member(
      client, "restore", std::bind_front(run_restore, snapshot, request));
  if (!result.has_error())
    return RestoreSummary{paths.get_value().size(), undo.name()};
  return make_error(result.get_error().code,
                    "the restore is incomplete, and can be repeated: {}. The "
                    "snapshot {} has the earlier contents",
                    result.get_error().message, undo.name());
}

Result<RestoreSummary> clone_snapshot(AdminClient& client,
                                      const SnapshotDirectory& directory,
                                      const std::string& name,
                                      const std::string& subpath,
                                      const std::string& target_path) {
  ASSIGN_OR_RETURN(const proto::DirectorySnapshot snapshot,
                   directory.find_snapshot(name));
  ASSIGN_OR_RETURN(const std::string selected_path, normalize_subpath(subpath));
  const fs::path target = (fs::path(target_path) / "").parent_path();
  ASSIGN_OR_RETURN(const proto::InodeInfo parent,
                   inspect_parent(client, target));
  proto::Rename rename;
  rename.set_source_parent_id(parent.attributes().inode_id());
  rename.set_source_name(
      fmt::format(".arenafs-clone-{:016x}", client.get_runtime().get_random()));
  rename.set_target_parent_id(parent.attributes().inode_id());
  rename.set_target_name(target.filename());
  rename.set_no_replace(true);
  RestoreSummary summary;
  RETURN_IF_ERROR(
      run_as_member(client, "restore",
                    std::bind_front(run_clone, snapshot, selected_path, rename,
                                    std::ref(summary))));
  return summary;
}

}  // namespace arenafs
