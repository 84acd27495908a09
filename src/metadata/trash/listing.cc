#include "metadata/trash/listing.h"

#include <sys/stat.h>

#include "metadata/inodes.h"
#include "metadata/trash/removals.h"
#include "protocol/file_path.h"

namespace arenafs::metadata {
namespace {

// In units of one step of an iterator. A page has at most 2,048 items.
constexpr int64_t kPageBudget = 16384;
constexpr int64_t kItemCost = 8;

class TrashPage {
 public:
  TrashPage(const State& state, const proto::TrashRequest::List& request,
            proto::TrashResponse& response)
      : state_(state), name_(request.name()), response_(response) {}

  // Returns false, and sets the response's cursor, if the page is full first.
  bool add_directory(InodeId directory_id, const proto::TrashCursor& cursor) {
    if (!consume_budget(kItemCost)) return false;
    if (cursor.id() == 0 && cursor.cookie() == 0) {
      const auto& index = state_.indexes.restored_directories;
      if (const auto origin = index.find(directory_id); origin != index.end())
        add_entry(origin->second)
            .set_restored_inode_id(to_integer(directory_id));
    }
    return (cursor.cookie() != 0 || add_entries(directory_id, cursor)) &&
           add_subdirectories(directory_id, cursor.cookie());
  }

 private:
  bool consume_budget(int64_t cost) { return (budget_ -= cost) >= 0; }

  bool add_entries(InodeId directory_id, const proto::TrashCursor& cursor) {
    const uint64_t first_hash = name_.empty() ? 0 : hash_trash_name(name_);
    const uint64_t last_hash = name_.empty() ? kMaxUint64 : first_hash;
    const uint64_t start_hash =
        std::clamp(cursor.name_hash(), first_hash, last_hash);
    for (const auto& [parent_id, name_hash, id] :
         get_key_range(state_.indexes.trash_names,
                       {directory_id, start_hash, TrashId{cursor.id()}},
                       {directory_id, last_hash, TrashId{kMaxUint64}})) {
      if (!consume_budget(kItemCost)) {
        response_.mutable_cursor()->set_name_hash(name_hash);
        response_.mutable_cursor()->set_id(to_integer(id));
        return false;
      }
      const TrashRow& row = state_.trash_entries.get_row(id);
      if (!row.is_purging && is_selected(row.name) &&
          !has_restored_directory(state_, row)) {
        add_entry(id);
      }
    }
    return true;
  }

  bool add_subdirectories(InodeId directory_id, uint64_t cookie) {
    const DirectoryRow* directory = state_.directories.find_row(directory_id);
    if (directory == nullptr || directory->totals.directory_count == 0)
      return true;
    if (!name_.empty()) cookie = compute_first_cookie(state_, name_);
    const uint64_t last_cookie =
        name_.empty() ? kMaxUint64 : cookie + kCookiesPerHash;
    for (const auto& [key, entry] : state_.entries.get_range(
             {directory_id, cookie}, {directory_id, last_cookie})) {
      const bool is_directory = S_ISDIR(entry.file_type);
      // One name has too few cookies to need a cursor.
      if (!consume_budget(is_directory ? kItemCost : 1) && name_.empty()) {
        response_.mutable_cursor()->set_cookie(key.cookie);
        return false;
      }
      if (!is_directory || !is_selected(entry.name.get_text())) continue;
      auto& subdirectory = *response_.add_subdirectories();
      subdirectory.set_parent_id(to_integer(directory_id));
      subdirectory.set_name(std::string(entry.name.get_text()));
      store_attributes(entry.inode_id, state_.inodes.get_row(entry.inode_id),
                       *subdirectory.mutable_attributes());
    }
    return true;
  }

  bool is_selected(std::string_view name) const {
    return name_.empty() || name == name_;
  }

  proto::TrashEntry& add_entry(TrashId id) {
    const TrashRow& row = state_.trash_entries.get_row(id);
    proto::TrashEntry& entry = *response_.add_entries();
    entry.set_id(to_integer(id));
    entry.set_cause(static_cast<proto::TrashEntry::Cause>(row.cause));
    if (row.uid != TrashRow::kUnknownUid) entry.set_uid(row.uid);
    entry.set_member_name(row.member_name);
    entry.mutable_time()->set_seconds(row.deletion_seconds);
    entry.mutable_expiry()->set_seconds(row.expiry_seconds);
    store_attributes(row.inode_id, state_.inodes.get_row(row.inode_id),
                     *entry.mutable_attributes());
    entry.set_is_restored(row.is_restored);
    entry.set_parent_id(to_integer(row.parent_id));
    entry.set_name(row.name);
    const Result<EntrySlot> slot = find_entry(state_, row.parent_id, row.name);
    entry.set_is_name_in_use(!slot.has_error() &&
                             slot.get_value().is_present());
    entry.set_is_temporary(row.is_temporary);
    entry.set_is_superseded(row.is_superseded);
    entry.set_is_undone(row.is_undone);
    entry.set_precedes_removal(precedes_removal(state_, id, row));
    return entry;
  }

  const State& state_;
  std::string_view name_;
  proto::TrashResponse& response_;
  int64_t budget_ = kPageBudget;
};

}  // namespace

proto::TrashResponse list_trash(const State& state,
                                const proto::TrashRequest::List& request) {
  proto::TrashResponse response;
  TrashPage page(state, request, response);
  for (const uint64_t directory_id : request.directory_ids()) {
    if (!page.add_directory(InodeId{directory_id},
                            response.listed_count() == 0
                                ? request.cursor()
                                : proto::TrashCursor::default_instance())) {
      break;
    }
    response.set_listed_count(response.listed_count() + 1);
  }
  return response;
}

proto::TrashResponse list_trash_policies(const State& state,
                                         std::string_view path) {
  proto::TrashResponse response;
  for (const auto& [directory_id, seconds] : state.trash_policies.get_rows()) {
    const std::string policy_path =
        find_path(state, directory_id).value_or("/");
    if (!is_path_within(policy_path, path) &&
        !is_path_within(path, policy_path))
      continue;
    proto::TrashPolicy& policy = *response.add_policies();
    policy.set_directory_id(to_integer(directory_id));
    policy.set_keep_seconds(seconds);
    policy.set_path(truncate_path(policy_path));
  }
  return response;
}

}  // namespace arenafs::metadata
