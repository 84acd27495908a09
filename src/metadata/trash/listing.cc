#include "metadata/trash/listing.h"

#include <absl/container/flat_hash_map.h>

#include "base/units.h"
#include "metadata/inodes.h"
#include "metadata/trash/entries.h"
#include "protocol/file_path.h"

namespace arenafs::metadata {
namespace {

constexpr size_t kMaxExaminedEntryCount = 2048;
constexpr size_t kMaxTrashPageSize = 256 * kKiB;

// Returns an empty string for the root.
std::string find_parent_path(const State& state, InodeId directory_id) {
  std::string suffix;
  // The ids increase towards the root, which bounds the loop in any state.
  for (TrashId id{};
       const auto next = find_trash_entry(state, directory_id, id);) {
    id = *next;
    const TrashRow& row = state.trash_entries.get_row(id);
    suffix.insert(0, "/" + row.name);
    directory_id = row.parent_id;
  }
  if (directory_id == kRootInodeId) return suffix;
  return find_path(state, directory_id).value_or("") + suffix;
}

void describe_entry(const State& state, TrashId id, const TrashRow& row,
                    proto::TrashEntry& entry) {
  entry.set_id(to_integer(id));
  entry.set_cause(static_cast<proto::TrashEntry::Cause>(row.cause));
  if (row.uid != TrashRow::kUnknownUid) entry.set_uid(row.uid);
  entry.set_member_name(row.member_name);
  entry.mutable_time()->set_seconds(row.deletion_seconds);
  entry.mutable_expiry()->set_seconds(row.expiry_seconds);
  store_attributes(row.inode_id, state.inodes.get_row(row.inode_id),
                   *entry.mutable_attributes());
  entry.set_is_restored(row.is_restored);
}

void add_policies(const State& state, std::string_view selected_path,
                  proto::TrashResponse& response) {
  for (const auto& [directory_id, seconds] : state.trash_policies.get_rows()) {
    const std::string path = find_path(state, directory_id).value_or("/");
    if (!is_path_within(path, selected_path) &&
        !is_path_within(selected_path, path)) {
      continue;
    }
    proto::TrashPolicy& policy = *response.add_policies();
    policy.set_directory_id(to_integer(directory_id));
    policy.set_keep_seconds(seconds);
    policy.set_path(truncate_path(path));
  }
}

}  // namespace

proto::TrashResponse list_trash(const State& state,
                                const proto::TrashRequest::List& request) {
  proto::TrashResponse response;
  absl::flat_hash_map<InodeId, std::string> parent_paths;
  size_t examined_count = 0;
  size_t size = 0;
  const auto& rows = state.trash_entries.get_rows();
  for (auto iterator = rows.upper_bound(TrashId{request.after_id()});
       iterator != rows.end(); ++iterator) {
    const auto& [id, row] = *iterator;
    const auto [parent, is_new] = parent_paths.try_emplace(row.parent_id);
    if (is_new) parent->second = find_parent_path(state, row.parent_id);
    std::string path = parent->second + "/" + row.name;
    if (!row.is_purging && is_path_within(path, request.path())) {
      proto::TrashEntry& entry = *response.add_entries();
      describe_entry(state, id, row, entry);
      entry.set_path(truncate_path(std::move(path)));
      size += entry.ByteSizeLong();
    }
    if (++examined_count == kMaxExaminedEntryCount ||
        size >= kMaxTrashPageSize) {
      response.set_next_id(to_integer(id));
      return response;
    }
  }
  add_policies(state, request.path(), response);
  return response;
}

}  // namespace arenafs::metadata
