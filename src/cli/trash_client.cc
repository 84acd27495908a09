#include "cli/trash_client.h"

#include <algorithm>
#include <filesystem>
#include <set>

#include "cli/trash_tree.h"
#include "cli/volume_path.h"

namespace arenafs {

Result<std::string> resolve_deleted_path(AdminClient& client,
                                         std::filesystem::path path) {
  std::string suffix;
  Result<proto::InodeInfo> info = inspect_path(client, path);
  if (!path.has_filename()) path = path.parent_path();
  for (; info.has_error(); path = path.parent_path()) {
    const bool is_absent = info.has_error(ErrorCode::kNotFound) ||
                           info.has_error(ErrorCode::kNotDirectory);
    if (!is_absent || !path.has_filename() || path.filename() == "." ||
        path.filename() == "..") {
      return info.get_error();
    }
    suffix.insert(0, "/" + path.filename().string());
    info = inspect_parent(client, path);
  }
  const std::string& prefix = info.get_value().path();
  return prefix == "/" && !suffix.empty() ? suffix : prefix + suffix;
}

Result<TrashListing> fetch_trash(AdminClient& client, const std::string& path) {
  ASSIGN_OR_RETURN(std::string volume_path, resolve_deleted_path(client, path));
  return fetch_volume_trash(client, std::move(volume_path));
}

Result<TrashListing> fetch_volume_trash(AdminClient& client,
                                        std::string volume_path) {
  ASSIGN_OR_RETURN(TrashTree tree, fetch_trash_tree(client, volume_path));
  TrashListing listing{.path = std::move(volume_path)};
  for (size_t index = tree.top_index; index < tree.nodes.size(); ++index) {
    TrashNode& node = tree.nodes[index];
    for (proto::TrashEntry& entry : node.entries)
      listing.entries.emplace_back(std::move(entry)).set_path(node.path);
  }
  std::ranges::sort(listing.entries, {}, &proto::TrashEntry::id);
  return listing;
}

Result<std::vector<proto::TrashPolicy>> fetch_trash_policies(
    AdminClient& client, const std::string& volume_path) {
  proto::TrashRequest request;
  request.set_policy_path(volume_path);
  ASSIGN_OR_RETURN(const proto::TrashResponse response,
                   send_trash_request(client, std::move(request)));
  return std::vector(response.policies().begin(), response.policies().end());
}

std::map<std::string, uint64_t> sum_trash_bytes(const TrashListing& listing) {
  std::map<std::string, uint64_t> byte_counts;
  std::set<uint64_t> counted_ids;
  for (auto entry = listing.entries.rbegin(); entry != listing.entries.rend();
       ++entry) {
    const proto::Attributes& attributes = entry->attributes();
    if (attributes.link_count() > 0 ||
        !counted_ids.insert(attributes.inode_id()).second) {
      continue;
    }
    byte_counts["."] += attributes.mapped_bytes();
    for (std::filesystem::path path = std::filesystem::path(entry->path())
                                          .lexically_relative(listing.path)
                                          .parent_path();
         !path.empty(); path = path.parent_path()) {
      byte_counts[path] += attributes.mapped_bytes();
    }
  }
  return byte_counts;
}

Result<proto::TrashResponse> run_trash_command(
    AdminClient& client, const proto::TrashCommand& command) {
  proto::TrashRequest request;
  *request.mutable_command() = command;
  return send_trash_request(client, std::move(request));
}

Result<void> purge_trash_entries(AdminClient& client,
                                 std::vector<proto::TrashEntry> entries) {
  constexpr size_t kBatchSize = 512;
  // A directory was deleted after its contents.
  std::ranges::sort(entries, {}, &proto::TrashEntry::id);
  for (size_t start = 0; start < entries.size();) {
    proto::TrashCommand command;
    const size_t end = std::min(entries.size(), start + kBatchSize);
    for (size_t index = start; index < end; ++index)
      command.mutable_purge()->add_ids(entries[index].id());
    ASSIGN_OR_RETURN(const proto::TrashResponse response,
                     run_trash_command(client, command));
    start += response.purged_count();
  }
  return {};
}

}  // namespace arenafs
