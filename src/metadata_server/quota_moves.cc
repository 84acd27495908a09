#include "metadata_server/quota_moves.h"

#include <absl/container/flat_hash_map.h>

#include "metadata/directory_totals.h"
#include "metadata_server/leader_term.h"
#include "metadata_server/lease_releases.h"
#include "protocol/quota.h"

namespace arenafs::metadata_server {
namespace {

// Returns the innermost directory with a byte limit, or zero.
InodeId find_limited_directory(const metadata::State& state,
                               InodeId directory_id) {
  while (const auto* directory = state.directories.find_row(directory_id)) {
    const metadata::QuotaRow* quota = state.quotas.find_row(directory_id);
    if (quota != nullptr && quota->byte_limit != kNoQuotaLimit)
      return directory_id;
    directory_id = directory->parent_id;
  }
  return {};
}

// Whether a name that moves between these parents gets another byte limit.
// `old_parent_id` is zero for a new name.
bool enters_quota(const metadata::State& state, InodeId old_parent_id,
                  InodeId new_parent_id) {
  const InodeId quota_id = find_limited_directory(state, new_parent_id);
  return quota_id != InodeId{} &&
         !metadata::is_in_subtree(state, old_parent_id, quota_id);
}

// Visits each directory once, however many names lie below it.
class SubtreeFilter {
 public:
  SubtreeFilter(const metadata::State& state, InodeId root_id)
      : state_(state), results_{{root_id, true}, {InodeId{}, false}} {}

  bool has_name_of(InodeId file_id) {
    for (const auto& [link, row] : metadata::get_links(state_, file_id)) {
      if (contains_directory(link.entry.parent_id)) return true;
    }
    // An unlinked file has only its charge.
    return contains_directory(
        metadata::find_charged_directory(state_, file_id));
  }

 private:
  bool contains_directory(InodeId directory_id) {
    std::vector<InodeId> visited_ids;
    for (; !results_.contains(directory_id);
         directory_id = metadata::find_charged_directory(state_, directory_id))
      visited_ids.push_back(directory_id);
    const bool result = results_.at(directory_id);
    for (const InodeId visited_id : visited_ids) results_[visited_id] = result;
    return result;
  }

  const metadata::State& state_;
  absl::flat_hash_map<InodeId, bool> results_;
};

}  // namespace

std::vector<InodeId> list_entering_inodes(const LeaderTerm& term,
                                          const proto::Mutation& request) {
  const proto::Rename& rename = request.rename();
  // The mount that links an unnamed file is its only writer.
  const bool is_link = request.has_link() && !request.link().is_unnamed();
  if (!is_link && rename.source_parent_id() == rename.target_parent_id()) {
    return {};
  }
  const auto state = term.state.get_state();
  if (state->quotas.get_rows().empty()) return {};
  std::vector<InodeId> inode_ids;
  if (is_link) {
    const InodeId inode_id{request.link().inode_id()};
    if (enters_quota(*state, metadata::find_charged_directory(*state, inode_id),
                     InodeId{request.link().parent_id()})) {
      inode_ids.push_back(inode_id);
    }
    return inode_ids;
  }
  const auto add_entry = [&](InodeId parent_id, const std::string& name,
                             InodeId new_parent_id) {
    if (!enters_quota(*state, parent_id, new_parent_id)) return;
    const auto slot = metadata::find_entry(*state, parent_id, name);
    if (!slot.has_error() && slot.get_value().is_present())
      inode_ids.push_back(slot.get_value().inode_id);
  };
  const InodeId source_id{rename.source_parent_id()};
  const InodeId target_id{rename.target_parent_id()};
  add_entry(source_id, rename.source_name(), target_id);
  if (rename.exchange()) add_entry(target_id, rename.target_name(), source_id);
  return inode_ids;
}

Task<void> renew_allowances(LeaderTerm& term, std::vector<InodeId> inode_ids) {
  std::vector<InodeId> file_ids = inode_ids;
  for (const InodeId inode_id : inode_ids) {
    const auto state = term.state.get_state();
    if (state->directories.find_row(inode_id) == nullptr) continue;
    SubtreeFilter filter(*state, inode_id);
    for (const auto& [file_id, lease] : state->write_leases.get_rows()) {
      if (filter.has_name_of(file_id)) file_ids.push_back(file_id);
    }
  }
  return request_lease_releases(term, std::move(file_ids));
}

}  // namespace arenafs::metadata_server
