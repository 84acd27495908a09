#include "cli/snapshot_client.h"

#include <algorithm>

#include "cli/volume_path.h"

namespace arenafs {
namespace {

Result<proto::DirectorySnapshotResponse> call_store(
    AdminClient& client, proto::DirectorySnapshotRequest request) {
  proto::MetadataRequest envelope;
  *envelope.mutable_directory_snapshot() = std::move(request);
  ASSIGN_OR_RETURN(proto::MetadataResponse response,
                   client.call_leader(envelope));
  return std::move(*response.mutable_directory_snapshot());
}

}  // namespace

Result<proto::DirectorySnapshot> SnapshotDirectory::find_snapshot(
    const std::string& name) const {
  const auto snapshot =
      std::ranges::find(snapshots, name, &proto::DirectorySnapshot::name);
  if (snapshot != snapshots.end()) return *snapshot;
  return make_error(ErrorCode::kNotFound,
                    "{} has no snapshot named {}: see `arenafs snapshot list`",
                    format_json(path), format_json(name));
}

Result<SnapshotDirectory> fetch_snapshot_directory(AdminClient& client,
                                                   const std::string& path) {
  if (path.empty()) return fetch_snapshot_directory(client, InodeId{});
  ASSIGN_OR_RETURN(
      const proto::InodeInfo info,
      inspect_path(client, path.ends_with('/') ? path : path + "/"));
  ASSIGN_OR_RETURN(
      SnapshotDirectory directory,
      fetch_snapshot_directory(client, InodeId{info.attributes().inode_id()}));
  directory.path = info.path();
  return directory;
}

Result<SnapshotDirectory> fetch_snapshot_directory(AdminClient& client,
                                                   InodeId inode_id) {
  SnapshotDirectory directory{to_integer(inode_id)};
  proto::DirectorySnapshotRequest request;
  request.mutable_list()->set_root_id(directory.inode_id);
  while (true) {
    ASSIGN_OR_RETURN(const proto::DirectorySnapshotResponse page,
                     call_store(client, request));
    directory.snapshots.insert(directory.snapshots.end(),
                               page.snapshots().begin(),
                               page.snapshots().end());
    directory.schedules.assign(page.schedules().begin(),
                               page.schedules().end());
    if (page.is_last_page()) return directory;
    request.mutable_list()->set_after_id(directory.snapshots.back().id());
  }
}

Result<proto::DirectorySnapshotResponse> run_snapshot_command(
    AdminClient& client, const proto::DirectorySnapshotCommand& command) {
  proto::DirectorySnapshotRequest request;
  *request.mutable_command() = command;
  return call_store(client, std::move(request));
}

Result<proto::DirectorySnapshot> create_snapshot(
    AdminClient& client, const SnapshotDirectory& directory,
    const std::string& name) {
  proto::DirectorySnapshotCommand command;
  command.mutable_create()->set_root_id(directory.inode_id);
  command.mutable_create()->set_name(name);
  command.mutable_create()->set_request_id(client.get_runtime().get_random() |
                                           1);
  const Result<proto::DirectorySnapshotResponse> response =
      run_snapshot_command(client, command);
  if (!response.has_error()) return response.get_value().snapshots(0);
  return make_error(response.get_error().code, "{}: {}",
                    format_json(directory.path), response.get_error().message);
}

Result<void> delete_snapshot(AdminClient& client, uint64_t snapshot_id) {
  proto::DirectorySnapshotCommand command;
  command.set_delete_id(snapshot_id);
  RETURN_IF_ERROR(run_snapshot_command(client, command));
  return {};
}

Result<metadata::PathChanges> fetch_changes(AdminClient& client,
                                            uint64_t old_id, uint64_t new_id) {
  return metadata::collect_changes(
      old_id, new_id, [&](const proto::SnapshotDiffRequest& diff) {
        proto::DirectorySnapshotRequest request;
        *request.mutable_diff() = diff;
        return call_store(client, std::move(request));
      });
}

}  // namespace arenafs
