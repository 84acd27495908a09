#include "metadata/quotas.h"

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/units.h"
#include "metadata/directory_snapshots/catalog.h"
#include "metadata/inodes.h"
#include "metadata/path_cache.h"
#include "metadata/state_machine.h"
#include "protocol/quota.h"

namespace arenafs::metadata {
namespace {

constexpr size_t kListPageSize = 256 * kKiB;

// Returns what takes room in a quota, apart from unlinked files.
Totals get_used_totals(const State& state, InodeId quota_id,
                       uint32_t rules_version) {
  Totals used = state.directories.get_row(quota_id).totals;
  if (rules_version >= 2) used += get_uncharged_totals(state, quota_id);
  return used;
}

// As visit_quotas(), for the quotas that cover a name of a file or the contents
// of a directory, and with get_used_totals().
template <typename Visitor>
void visit_covering_quotas(const State& state, InodeId inode_id,
                           uint32_t rules_version, Visitor visit) {
  const auto visit_quota = [&](InodeId quota_id, const auto&...) {
    visit(quota_id, get_used_totals(state, quota_id, rules_version),
          state.quotas.get_row(quota_id));
  };
  const bool is_directory = state.directories.find_row(inode_id) != nullptr;
  visit_quotas(
      state, is_directory ? inode_id : find_charged_directory(state, inode_id),
      visit_quota);
  if (rules_version < 2) return;
  for (const InodeId quota_id : list_uncharged_quotas(state, inode_id)) {
    visit_quota(quota_id);
  }
}

// `change` is modulo 2^64.
bool exceeds_limit(uint64_t used, uint64_t change, uint64_t limit) {
  return static_cast<int64_t>(change) > 0 && used + change > limit;
}

void keep_tighter_limit(uint64_t used, uint64_t limit,
                        std::optional<proto::QuotaLimit>& tightest) {
  proto::QuotaLimit candidate;
  candidate.set_used(used);
  candidate.set_limit(limit);
  if (limit != kNoQuotaLimit &&
      (!tightest || get_remaining(candidate) < get_remaining(*tightest))) {
    tightest = std::move(candidate);
  }
}

// get_unlinked_bytes(quota_id, totals) adds to the use of each quota.
template <typename Getter>
std::optional<uint64_t> find_least_room(const State& state, InodeId inode_id,
                                        uint32_t rules_version,
                                        Getter get_unlinked_bytes) {
  if (state.quotas.get_rows().empty()) return std::nullopt;
  std::optional<proto::QuotaLimit> tightest;
  visit_covering_quotas(
      state, inode_id, rules_version,
      [&](InodeId quota_id, const Totals& used, const QuotaRow& quota) {
        keep_tighter_limit(used.used_bytes + get_unlinked_bytes(quota_id, used),
                           quota.byte_limit, tightest);
      });
  if (!tightest) return std::nullopt;
  return get_remaining(*tightest);
}

// Requires a known inode. Returns the size of the addition.
size_t append_usage(const State& state, PathCache& paths, InodeId inode_id,
                    proto::QuotaList& list) {
  proto::DirectoryUsage& usage = *list.add_directories() =
      get_directory_usage(state, inode_id).get_value();
  usage.set_path(paths.find_truncated_path(inode_id).value_or(""));
  return usage.ByteSizeLong();
}

}  // namespace

Result<void> check_transfers(const Context& context,
                             std::initializer_list<Transfer> transfers,
                             const LinkChanges& link_changes,
                             const Transfer& forced_transfer) {
  const State& state = context.state;
  if (state.quotas.get_rows().empty()) return {};
  absl::btree_map<InodeId, Totals> changes;
  const auto add_change = [&](InodeId directory_id, const Totals& change) {
    visit_quotas(state, directory_id,
                 [&](InodeId quota_id, const Totals&, const QuotaRow&) {
                   changes[quota_id] += change;
                 });
  };
  add_change(forced_transfer.source_id, -forced_transfer.totals);
  visit_quotas(state, forced_transfer.target_id,
               [&](InodeId quota_id, const Totals&, const QuotaRow&) {
                 changes.erase(quota_id);
               });
  for (const Transfer& transfer : transfers) {
    if (transfer.source_id == transfer.target_id) continue;
    add_change(transfer.source_id, -transfer.totals);
    add_change(transfer.target_id, transfer.totals);
  }
  if (context.rules_version >= 2) {
    for (const auto& [quota_id, change] : link_changes.uncharged_totals) {
      changes[quota_id] += change;
    }
  }
  for (const auto& [quota_id, change] : changes) {
    const Totals used = get_used_totals(state, quota_id, context.rules_version);
    const QuotaRow& quota = state.quotas.get_row(quota_id);
    if (exceeds_limit(used.used_bytes, change.used_bytes, quota.byte_limit)) {
      return make_error(ErrorCode::kQuotaExceeded,
                        "directory inode_id={} has byte_limit={}", quota_id,
                        quota.byte_limit);
    }
    if (exceeds_limit(used.get_inode_count(), change.get_inode_count(),
                      quota.inode_limit)) {
      return make_error(ErrorCode::kQuotaExceeded,
                        "directory inode_id={} has inode_limit={}", quota_id,
                        quota.inode_limit);
    }
  }
  return {};
}

std::optional<uint64_t> find_remaining_bytes(const State& state,
                                             InodeId inode_id,
                                             uint32_t rules_version) {
  return find_least_room(
      state, inode_id, rules_version,
      [](InodeId, const Totals& used) { return used.unlinked_bytes; });
}

std::optional<uint64_t> find_remaining_bytes(
    const State& state, InodeId inode_id,
    const absl::btree_set<InodeId>& held_ids) {
  absl::btree_map<InodeId, uint64_t> charged_bytes;
  for (const InodeId held_id : held_ids) {
    charged_bytes[find_charged_directory(state, held_id)] +=
        state.inodes.get_row(held_id).mapped_bytes;
  }
  absl::btree_map<InodeId, uint64_t> held_bytes;
  for (const auto& charge : charged_bytes) {
    visit_quotas(state, charge.first,
                 [&](InodeId quota_id, const Totals&, const QuotaRow&) {
                   held_bytes[quota_id] += charge.second;
                 });
  }
  return find_least_room(
      state, inode_id, kRulesVersion,
      [&](InodeId quota_id, const Totals&) { return held_bytes[quota_id]; });
}

void select_competing_files(const State& state, InodeId inode_id,
                            absl::btree_set<InodeId>& unlinked_ids) {
  absl::btree_set<InodeId> quota_ids;
  visit_covering_quotas(
      state, inode_id, kRulesVersion,
      [&](InodeId quota_id, const Totals&, const QuotaRow& quota) {
        if (quota.byte_limit != kNoQuotaLimit) quota_ids.insert(quota_id);
      });
  // By charged directory.
  absl::btree_map<InodeId, bool> is_covered;
  absl::erase_if(unlinked_ids, [&](InodeId unlinked_id) {
    const InodeId charged_id = find_charged_directory(state, unlinked_id);
    const auto inserted = is_covered.try_emplace(charged_id, false);
    bool& result = inserted.first->second;
    if (inserted.second) {
      visit_quotas(state, charged_id, [&](InodeId quota_id, const auto&...) {
        result |= quota_ids.contains(quota_id);
      });
    }
    return !result;
  });
}

void store_tightest_limits(const State& state, InodeId inode_id,
                           proto::Usage& usage) {
  std::optional<proto::QuotaLimit> bytes;
  std::optional<proto::QuotaLimit> inodes;
  visit_covering_quotas(
      state, inode_id, kRulesVersion,
      [&](InodeId, const Totals& used, const QuotaRow& quota) {
        keep_tighter_limit(used.used_bytes, quota.byte_limit, bytes);
        keep_tighter_limit(used.get_inode_count(), quota.inode_limit, inodes);
        if (used.unlinked_bytes > 0 && quota.byte_limit != kNoQuotaLimit)
          usage.set_has_unlinked_bytes(true);
      });
  if (bytes) *usage.mutable_byte_quota() = *bytes;
  if (inodes) *usage.mutable_inode_quota() = *inodes;
}

Result<proto::DirectoryUsage> get_directory_usage(const State& state,
                                                  InodeId inode_id) {
  ASSIGN_OR_RETURN(const InodeRow* inode, find_inode(state, inode_id));
  proto::DirectoryUsage usage;
  usage.set_inode_id(to_integer(inode_id));
  if (!S_ISDIR(inode->mode)) {
    usage.set_used_bytes(inode->mapped_bytes);
    usage.set_file_count(1);
  } else if (const DirectoryRow* row = state.directories.find_row(inode_id)) {
    usage.set_used_bytes(row->totals.used_bytes);
    usage.set_file_count(row->totals.file_count);
    usage.set_directory_count(row->totals.directory_count);
  }
  for (const auto& [root_id, snapshot_id] : get_snapshots(state, inode_id)) {
    usage.set_snapshot_count(usage.snapshot_count() + 1);
    usage.set_snapshot_bytes(
        usage.snapshot_bytes() +
        state.directory_snapshots.get_row(snapshot_id).replaced_bytes);
  }
  if (const QuotaRow* quota = state.quotas.find_row(inode_id)) {
    if (quota->byte_limit != kNoQuotaLimit) {
      usage.set_byte_limit(quota->byte_limit);
    }
    if (quota->inode_limit != kNoQuotaLimit) {
      usage.set_inode_limit(quota->inode_limit);
    }
  }
  return usage;
}

Result<proto::QuotaList> list_covering_quotas(const State& state,
                                              InodeId inode_id) {
  RETURN_IF_ERROR(find_inode(state, inode_id));
  proto::QuotaList list;
  PathCache paths(state);
  append_usage(state, paths, inode_id, list);
  visit_quotas(state, find_charged_directory(state, inode_id),
               [&](InodeId quota_id, const Totals&, const QuotaRow&) {
                 append_usage(state, paths, quota_id, list);
               });
  return list;
}

proto::QuotaList list_quotas(const State& state, InodeId after_id) {
  const auto& rows = state.quotas.get_rows();
  proto::QuotaList list;
  size_t page_size = 0;
  PathCache paths(state);
  const PageBudget budget;
  for (auto row = rows.upper_bound(after_id);
       row != rows.end() && page_size < kListPageSize && !budget.is_exhausted();
       ++row) {
    page_size += append_usage(state, paths, row->first, list);
  }
  return list;
}

}  // namespace arenafs::metadata
