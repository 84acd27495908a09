#include "metadata/quota_links.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include "metadata/quota_preparation.h"
#include "metadata/subtree_filter.h"

namespace arenafs::metadata {
namespace {

LinkCountMap count_by_subtree(const State& state, InodeId root_id,
                              RowBudget& budget) {
  LinkCountMap counts;
  absl::flat_hash_set<InodeId> visited_ids;
  for (std::vector<InodeId> stack{root_id}; !stack.empty();) {
    const InodeId parent_id = stack.back();
    stack.pop_back();
    if (!visited_ids.insert(parent_id).second) continue;
    for (const auto& [key, entry] : get_key_range(
             state.entries.get_rows(), {parent_id}, {parent_id, kMaxUint64})) {
      if (!budget.charge_rows(1)) return counts;
      if (S_ISDIR(entry.file_type)) {
        stack.push_back(entry.inode_id);
      } else if (const InodeId* charged_id =
                     state.charged_directories.find_row(entry.inode_id)) {
        counts[entry.inode_id].add_name(parent_id, *charged_id);
      }
    }
  }
  return counts;
}

LinkCountMap count_by_file(const State& state, InodeId root_id,
                           RowBudget& budget) {
  LinkCountMap counts;
  SubtreeFilter subtree(state, root_id, budget);
  for (const auto& [inode_id, charged_id] :
       state.charged_directories.get_rows()) {
    for (const auto& [link, row] : get_links(state, inode_id)) {
      if (!budget.charge_rows(1)) return counts;
      if (subtree.contains_directory(link.entry.parent_id)) {
        counts[inode_id].add_name(link.entry.parent_id, charged_id);
      }
    }
  }
  return counts;
}

// Returns the rows that count_by_file() visits. Each other inode has one name.
uint64_t count_hard_link_names(const State& state) {
  const DirectoryRow* root = state.directories.find_row(kRootInodeId);
  const uint64_t name_count = state.entries.get_rows().size();
  const uint64_t inode_count =
      root == nullptr ? 0 : root->totals.get_inode_count();
  return state.charged_directories.get_rows().size() + name_count -
         std::min(name_count, inode_count);
}

// Maps each quota that a move enters to 1, and each that it leaves to -1.
absl::btree_map<InodeId, int> compare_quotas(const State& state,
                                             InodeId source_id,
                                             InodeId target_id) {
  absl::btree_map<InodeId, int> signs;
  if (source_id == target_id) return signs;
  visit_quotas(state, source_id,
               [&](InodeId quota_id, const Totals&, const QuotaRow&) {
                 signs[quota_id] = -1;
               });
  visit_quotas(state, target_id,
               [&](InodeId quota_id, const Totals&, const QuotaRow&) {
                 if (signs.erase(quota_id) == 0) signs[quota_id] = 1;
               });
  return signs;
}

// `differences` is by quota.
void add_differences(const State& state, const Transfer& transfer,
                     RowBudget& budget,
                     absl::btree_map<InodeId, LinkCountMap>& differences) {
  const InodeId inode_id = transfer.inode_id;
  const bool is_directory = transfer.totals.directory_count > 0;
  if (!is_directory && !transfer.has_several_links &&
      state.charged_directories.find_row(inode_id) == nullptr) {
    return;
  }
  const auto name_signs =
      compare_quotas(state, transfer.old_parent_id, transfer.new_parent_id);
  if (!is_directory) {
    for (const auto& [quota_id, sign] : name_signs) {
      differences[quota_id][inode_id].name_count += sign;
    }
    for (const auto& [quota_id, sign] :
         compare_quotas(state, transfer.source_id, transfer.target_id)) {
      differences[quota_id][inode_id].charge_count += sign;
    }
    return;
  }
  if (name_signs.empty()) return;
  const LinkCountMap files = count_links(state, inode_id, budget);
  if (!budget.charge_rows(kRowsPerQuotaLink * files.size() * name_signs.size()))
    return;
  for (const auto& [file_id, counts] : files) {
    for (const auto& [quota_id, sign] : name_signs) {
      LinkCounts& difference = differences[quota_id][file_id];
      difference.name_count += sign * counts.name_count;
      difference.charge_count += sign * counts.charge_count;
    }
  }
}

Totals get_file_totals(const State& state, InodeId inode_id) {
  const InodeRow* inode = state.inodes.find_row(inode_id);
  return {.used_bytes = inode == nullptr ? 0 : inode->mapped_bytes,
          .file_count = 1};
}

void add_uncharged_totals(Indexes& indexes, InodeId quota_id,
                          const Totals& difference) {
  Totals& totals = indexes.uncharged_totals[quota_id];
  totals += difference;
  if (totals == Totals()) indexes.uncharged_totals.erase(quota_id);
}

}  // namespace

LinkCountMap count_links(const State& state, InodeId root_id,
                         RowBudget& budget) {
  const DirectoryRow* root = state.directories.find_row(root_id);
  if (root == nullptr) return {};
  return root->totals.get_inode_count() < count_hard_link_names(state)
             ? count_by_subtree(state, root_id, budget)
             : count_by_file(state, root_id, budget);
}

LinkChanges plan_link_changes(const State& state,
                              std::initializer_list<Transfer> transfers) {
  RowBudget budget;
  return plan_link_changes(state, transfers, budget);
}

LinkChanges plan_link_changes(const State& state,
                              std::initializer_list<Transfer> transfers,
                              RowBudget& budget) {
  LinkChanges changes;
  if (state.quotas.get_rows().empty()) return changes;
  absl::btree_map<InodeId, LinkCountMap> differences;
  for (const Transfer& transfer : transfers) {
    add_differences(state, transfer, budget, differences);
  }
  const auto& counts = state.indexes.extra_link_counts;
  for (const auto& [quota_id, files] : differences) {
    SubtreeFilter quota(state, quota_id, budget);
    for (const auto& [inode_id, difference] : files) {
      if (budget.is_exhausted()) return {};
      const auto found = counts.find({inode_id, quota_id});
      const uint64_t old_count = found == counts.end() ? 0 : found->second;
      const uint64_t new_count =
          old_count + difference.name_count - difference.charge_count;
      if (old_count == 0 && new_count == 0) continue;
      changes.extra_link_counts.push_back({{inode_id, quota_id}, new_count});
      const bool was_charged =
          quota.contains_directory(find_charged_directory(state, inode_id));
      const bool is_charged = difference.charge_count == 0
                                  ? was_charged
                                  : difference.charge_count > 0;
      const bool was_uncharged = old_count > 0 && !was_charged;
      if (was_uncharged == (new_count > 0 && !is_charged)) continue;
      const Totals totals = get_file_totals(state, inode_id);
      changes.uncharged_totals[quota_id] += was_uncharged ? -totals : totals;
    }
  }
  return changes;
}

void apply_link_changes(State& state, const LinkChanges& changes) {
  for (const auto& [key, count] : changes.extra_link_counts) {
    if (count == 0) {
      state.indexes.extra_link_counts.erase(key);
    } else {
      state.indexes.extra_link_counts[key] = count;
    }
  }
  for (const auto& [quota_id, difference] : changes.uncharged_totals) {
    add_uncharged_totals(state.indexes, quota_id, difference);
  }
}

void index_quota_links(const State& state, Indexes& indexes, InodeId quota_id) {
  RowBudget budget;
  for (const auto& [inode_id, counts] : count_links(state, quota_id, budget)) {
    if (counts.name_count == counts.charge_count) continue;
    indexes.extra_link_counts[{inode_id, quota_id}] =
        counts.name_count - counts.charge_count;
    if (counts.charge_count == 0) {
      add_uncharged_totals(indexes, quota_id, get_file_totals(state, inode_id));
    }
  }
}

void erase_quota_links(Indexes& indexes, InodeId quota_id) {
  absl::erase_if(indexes.extra_link_counts, [&](const auto& item) {
    return item.first.second == quota_id;
  });
  indexes.uncharged_totals.erase(quota_id);
}

std::vector<InodeId> list_uncharged_quotas(const State& state,
                                           InodeId inode_id) {
  std::vector<InodeId> quota_ids;
  for (const auto& [key, count] :
       get_key_range(state.indexes.extra_link_counts, {inode_id, InodeId{}},
                     {inode_id, InodeId{kMaxUint64}})) {
    if (!state.quota_preparations.contains(key.second))
      quota_ids.push_back(key.second);
  }
  if (quota_ids.empty()) return quota_ids;
  visit_quotas(state, find_charged_directory(state, inode_id),
               [&](InodeId quota_id, const auto&...) {
                 std::erase(quota_ids, quota_id);
               });
  return quota_ids;
}

void add_uncharged_bytes(State& state, InodeId inode_id, uint64_t byte_count) {
  invalidate_prepared_counts(state, inode_id);
  for (const InodeId quota_id : list_uncharged_quotas(state, inode_id)) {
    add_uncharged_totals(state.indexes, quota_id, {.used_bytes = byte_count});
  }
}

Totals get_uncharged_totals(const State& state, InodeId quota_id) {
  const auto found = state.indexes.uncharged_totals.find(quota_id);
  return found == state.indexes.uncharged_totals.end() ? Totals()
                                                       : found->second;
}

}  // namespace arenafs::metadata
