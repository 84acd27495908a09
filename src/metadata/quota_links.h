// Makes a file with several links take room in each quota that covers one of
// its names, and once in each. Its charge can pass to any of those names, and
// no quota may refuse the removal that causes this. See docs/quotas.md.
#pragma once

#include <absl/container/btree_map.h>

#include <initializer_list>
#include <vector>

#include "metadata/directory_totals.h"
#include "metadata/row_budget.h"

namespace arenafs::metadata {

// The budget of a directory's rename. See
// journal/bug-unbounded-quota-rename.md.
inline constexpr uint64_t kMaxRenameRowCount = uint64_t{1} << 20;

// What the update of one file in one quota costs, in visited rows.
inline constexpr uint64_t kRowsPerQuotaLink = 4;

// What a subtree has of one file, or a difference of that.
struct LinkCounts {
  int64_t name_count = 0;
  // At most one.
  int64_t charge_count = 0;

  void add_name(InodeId parent_id, InodeId charged_id) {
    ++name_count;
    if (parent_id == charged_id) charge_count = 1;
  }
};
// By file.
using LinkCountMap = absl::btree_map<InodeId, LinkCounts>;

// Returns the files with several links that have a name below `root_id`, or
// only some if `budget` runs out.
LinkCountMap count_links(const State& state, InodeId root_id,
                         RowBudget& budget);

// The effect of a change of names on Indexes::extra_link_counts and
// Indexes::uncharged_totals.
struct LinkChanges {
  // The new counts.
  std::vector<std::pair<QuotaLinkKey, uint64_t>> extra_link_counts;
  // The differences, by quota.
  absl::btree_map<InodeId, Totals> uncharged_totals;
};

// Must precede apply_transfer() of each of `transfers`. If a directory enters
// or leaves a quota, this visits its subtree or all files with several links,
// whichever are fewer.
LinkChanges plan_link_changes(const State& state,
                              std::initializer_list<Transfer> transfers);
// The result is incomplete if that exhausts `budget`.
LinkChanges plan_link_changes(const State& state,
                              std::initializer_list<Transfer> transfers,
                              RowBudget& budget);
void apply_link_changes(State& state, const LinkChanges& changes);

// Call them when the directory gets a quota, and when it loses it. The first
// accepts inconsistent tables.
void index_quota_links(const State& state, Indexes& indexes, InodeId quota_id);
void erase_quota_links(Indexes& indexes, InodeId quota_id);

// Returns the quotas that cover a name of the file, and not its charge.
std::vector<InodeId> list_uncharged_quotas(const State& state,
                                           InodeId inode_id);
// Adds `byte_count`, modulo 2^64, to the file's size in those quotas.
void add_uncharged_bytes(State& state, InodeId inode_id, uint64_t byte_count);
Totals get_uncharged_totals(const State& state, InodeId quota_id);

}  // namespace arenafs::metadata
