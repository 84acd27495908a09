#include "metadata/quota_preparation.h"

#include "base/counter.h"
#include "metadata/directories.h"
#include "metadata/quota_links.h"
#include "metadata/subtree_filter.h"

namespace arenafs::metadata {
namespace {

constexpr int64_t kPreparationTimeoutSeconds = 60;
// SetQuota recounts this many files itself, so that writers cannot starve it.
constexpr size_t kMaxFinalStaleCount = 4096;

bool can_get_quota(const State& state, InodeId inode_id) {
  return state.directories.find_row(inode_id) != nullptr &&
         state.quotas.find_row(inode_id) == nullptr;
}

// One step of a preparation.
class LinkCounter {
 public:
  LinkCounter(State& state, InodeId quota_id, uint64_t row_count)
      : state_(state),
        quota_id_(quota_id),
        preparation_(state.quota_preparations[quota_id]),
        budget_(row_count),
        subtree_(state, quota_id, budget_) {}

  void count_stale_files() {
    auto& stale_ids = preparation_.stale_file_ids;
    while (!stale_ids.empty() && !budget_.is_exhausted())
      count_file(stale_ids.extract(stale_ids.begin()).value());
  }

  void count_next_files() {
    for (const auto& [file_id, charged_id] :
         state_.charged_directories.get_range(preparation_.next_file_id,
                                              kLastInodeId)) {
      preparation_.next_file_id = file_id;
      if (budget_.is_exhausted()) return;
      count_file(file_id);
    }
    preparation_.next_file_id = kLastInodeId;
  }

  static constexpr InodeId kLastInodeId{kMaxUint64};

 private:
  void count_file(InodeId file_id) {
    budget_.charge_rows(kRowsPerQuotaLink);
    LinkCounts counts;
    if (const InodeId* charged_id =
            state_.charged_directories.find_row(file_id)) {
      for (const auto& [link, row] : get_links(state_, file_id)) {
        budget_.charge_rows(1);
        if (subtree_.contains_directory(link.entry.parent_id))
          counts.add_name(link.entry.parent_id, *charged_id);
      }
    }
    if (const auto old = preparation_.uncharged_sizes.extract(file_id))
      preparation_.uncharged_bytes -= old.mapped();
    auto& extra_counts = state_.indexes.extra_link_counts;
    if (counts.name_count == counts.charge_count) {
      extra_counts.erase({file_id, quota_id_});
      return;
    }
    extra_counts[{file_id, quota_id_}] =
        counts.name_count - counts.charge_count;
    if (counts.charge_count > 0) return;
    const uint64_t size = state_.inodes.get_row(file_id).mapped_bytes;
    preparation_.uncharged_sizes.emplace(file_id, size);
    preparation_.uncharged_bytes += size;
  }

  State& state_;
  InodeId quota_id_;
  QuotaPreparation& preparation_;
  RowBudget budget_;
  SubtreeFilter subtree_;
};

void invalidate_directory(const State& state, InodeId directory_id,
                          QuotaPreparation& preparation) {
  RowBudget budget(kStepRowCount);
  const LinkCountMap files = count_links(state, directory_id, budget);
  if (budget.is_exhausted()) {
    preparation.next_file_id = {};
    return;
  }
  for (const auto& [file_id, counts] : files)
    preparation.stale_file_ids.insert(file_id);
}

}  // namespace

bool needs_quota_preparation(const State& state, InodeId quota_id) {
  if (!can_get_quota(state, quota_id)) return false;
  const auto found = state.quota_preparations.find(quota_id);
  if (found != state.quota_preparations.end()) {
    return found->second.next_file_id != LinkCounter::kLastInodeId ||
           found->second.stale_file_ids.size() > kMaxFinalStaleCount;
  }
  RowBudget budget(kStepRowCount);
  count_links(state, quota_id, budget);
  return budget.is_exhausted();
}

void prepare_quota(Context& context, InodeId quota_id) {
  State& state = context.state;
  if (!can_get_quota(state, quota_id)) return;
  COUNT_EVENT("metadata.quota_preparation_step");
  state.quota_preparations[quota_id].step_seconds = context.time.seconds;
  LinkCounter(state, quota_id, kStepRowCount).count_stale_files();
  LinkCounter(state, quota_id, kStepRowCount).count_next_files();
}

void finish_quota_preparation(State& state, InodeId quota_id) {
  if (!state.quota_preparations.contains(quota_id))
    return index_quota_links(state, state.indexes, quota_id);
  LinkCounter counter(state, quota_id, kMaxUint64);
  counter.count_stale_files();
  counter.count_next_files();
  const auto finished = state.quota_preparations.extract(quota_id);
  const QuotaPreparation& preparation = finished.mapped();
  if (preparation.uncharged_sizes.empty()) return;
  state.indexes.uncharged_totals[quota_id] = {
      .used_bytes = preparation.uncharged_bytes,
      .file_count = preparation.uncharged_sizes.size()};
}

void expire_quota_preparations(const Context& context) {
  absl::erase_if(context.state.quota_preparations, [&](const auto& item) {
    if (std::abs(context.time.seconds - item.second.step_seconds) <=
        kPreparationTimeoutSeconds) {
      return false;
    }
    erase_quota_links(context.state.indexes, item.first);
    return true;
  });
}

void invalidate_prepared_counts(State& state, const Transfer& transfer) {
  if (state.quota_preparations.empty()) return;
  const bool is_directory = transfer.totals.directory_count > 0;
  if (!is_directory && !transfer.has_several_links &&
      state.charged_directories.find_row(transfer.inode_id) == nullptr) {
    return;
  }
  for (auto& [quota_id, preparation] : state.quota_preparations) {
    if (!is_directory) {
      preparation.stale_file_ids.insert(transfer.inode_id);
    } else if (is_in_subtree(state, transfer.source_id, quota_id) !=
               is_in_subtree(state, transfer.target_id, quota_id)) {
      invalidate_directory(state, transfer.inode_id, preparation);
    }
  }
}

void invalidate_prepared_counts(State& state, InodeId file_id) {
  for (auto& [quota_id, preparation] : state.quota_preparations) {
    if (preparation.uncharged_sizes.contains(file_id))
      preparation.stale_file_ids.insert(file_id);
  }
}

}  // namespace arenafs::metadata
