#include "metadata_server/coherence/directory_prefetch.h"

#include <sys/stat.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/counter.h"
#include "metadata/state.h"
#include "metadata_server/coherence/cache_updates.h"
#include "metadata_server/requests/requests.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {
namespace {

// An inode that has changed within this time will probably change again.
constexpr Duration kMinInodeAge = 500ms;
constexpr size_t kMaxSmallDirectorySize = 256;
constexpr size_t kMaxSmallTreeCost = 64;
// Each of these costs as much as one result.
constexpr size_t kScannedEntriesPerCost = 16;
constexpr size_t kResultBytesPerCost = 512;

auto get_entries(const metadata::State& state, InodeId directory_id) {
  return state.entries.get_range({directory_id, 0},
                                 {directory_id, metadata::kMaxUint64});
}

// Chooses the speculative results of one query.
class SubtreePrefetcher {
 public:
  SubtreePrefetcher(LeaderTerm& term, const proto::Query& request,
                    proto::QueryResult& result)
      : term_(term),
        state_(term.state.get_state()),
        generation_{request.generation()},
        result_(result),
        is_traversal_(request.has_list_directory() && request.has_listing()),
        budget_(
            std::min<uint32_t>(request.prefetch_budget(), kMaxPrefetchBudget)),
        max_change_time_ns_(term.runtime.get_wall_time_ns() -
                            kMinInodeAge.count()) {}

  // Adds the directory, and then its subtrees that fit as a whole. In a tree
  // that is neither small nor traversed, that is only the one of `child_id`, or
  // without it the one that has changed last.
  void add_tree(InodeId inode_id, bool needs_listing,
                std::optional<InodeId> child_id = {}) {
    const bool adds_all_subtrees =
        is_traversal_ || is_tree_below(inode_id, kMaxSmallTreeCost);
    std::vector<InodeId> subdirectory_ids =
        add_directory(inode_id, needs_listing);
    std::ranges::stable_sort(
        subdirectory_ids, std::greater(),
        [this](InodeId id) { return get_change_time_ns(id); });
    if (!adds_all_subtrees) {
      subdirectory_ids.resize(child_id || subdirectory_ids.empty() ? 0 : 1);
    }
    // The lookup has revealed the child, so it is not among them.
    if (child_id) subdirectory_ids.insert(subdirectory_ids.begin(), *child_id);
    // Each level has a cost, so the budget bounds the recursion.
    for (const InodeId subdirectory_id : subdirectory_ids) {
      if (is_tree_below(subdirectory_id, get_remaining_budget())) {
        add_tree(subdirectory_id, /*needs_listing=*/true);
      }
    }
  }

  // Leaves no directory half added, if it is small.
  void add_sibling(InodeId inode_id) {
    if (get_remaining_budget() >= kMaxSmallTreeCost) {
      add_tree(inode_id, /*needs_listing=*/true);
    }
  }

 private:
  size_t get_remaining_budget() const {
    return budget_ - result_.prefetch_cost();
  }

  // Exhausts the budget if it is below `cost`.
  bool try_charge(size_t cost) {
    const size_t remaining_budget = get_remaining_budget();
    result_.set_prefetch_cost(result_.prefetch_cost() +
                              std::min(cost, remaining_budget));
    return cost <= remaining_budget;
  }

  // Whether all results of the tree cost less than `cost`. False for an inode
  // that is no directory.
  bool is_tree_below(InodeId inode_id, size_t cost) const {
    const metadata::DirectoryRow* directory =
        state_->directories.find_row(inode_id);
    return directory != nullptr && directory->totals.get_inode_count() +
                                           directory->totals.directory_count <
                                       cost;
  }

  int64_t get_change_time_ns(InodeId inode_id) const {
    const metadata::Time time = state_->inodes.get_row(inode_id).change_time;
    return Duration(std::chrono::seconds(time.seconds)).count() +
           time.nanoseconds;
  }

  // Whether a lease on the inode will probably delay no writer.
  bool is_stable(InodeId inode_id) const {
    return get_change_time_ns(inode_id) <= max_change_time_ns_ &&
           state_->write_leases.find_row(inode_id) == nullptr &&
           !term_.coherence.is_hot(inode_id);
  }

  // Charges for the scan of the directory's entries.
  bool is_small_directory(InodeId inode_id) {
    const metadata::DirectoryRow* directory =
        state_->directories.find_row(inode_id);
    if (directory == nullptr ||
        (directory->totals.directory_count == 0 &&
         directory->totals.file_count > kMaxSmallDirectorySize) ||
        state_->inodes.get_row(inode_id).link_count >
            kMaxSmallDirectorySize + 2) {
      return false;
    }
    const size_t entry_count =
        count_entries(*state_, inode_id, kMaxSmallDirectorySize + 1);
    return try_charge(entry_count / kScannedEntriesPerCost) &&
           entry_count <= kMaxSmallDirectorySize;
  }

  // Adds the listing and the entries of a small, stable directory. Returns the
  // subdirectories among the added entries.
  std::vector<InodeId> add_directory(InodeId inode_id, bool needs_listing) {
    if (state_->inodes.find_row(inode_id) == nullptr || !is_stable(inode_id) ||
        !is_small_directory(inode_id)) {
      return {};
    }
    proto::Query query;
    query.set_generation(to_integer(generation_));
    if (needs_listing) {
      query.mutable_list_directory()->set_inode_id(to_integer(inode_id));
      add_result(query, inode_id);
    }
    query.mutable_lookup()->set_parent_id(to_integer(inode_id));
    std::vector<InodeId> subdirectory_ids;
    for (const auto& [key, entry] : get_entries(*state_, inode_id)) {
      if (get_remaining_budget() == 0) break;
      if (term_.sessions.is_revealed(generation_, entry.inode_id) ||
          !is_stable(entry.inode_id)) {
        continue;
      }
      query.mutable_lookup()->set_name(std::string(entry.name.get_text()));
      if (add_result(query, inode_id) && S_ISDIR(entry.file_type)) {
        subdirectory_ids.push_back(entry.inode_id);
      }
    }
    return subdirectory_ids;
  }

  // `query` is a Lookup or a ListDirectory in `directory_id`.
  bool add_result(const proto::Query& query, InodeId directory_id) {
    metadata::QueryOutcome outcome = term_.state.run_query(query);
    const KeyDigestList digests = compute_digests(outcome.read_keys);
    if (!is_leasable_at_once(term_, outcome, digests)) return false;
    proto::QueryResult& result = outcome.result.get_value();
    if (!try_charge(1 + result.ByteSizeLong() / kResultBytesPerCost) ||
        (query.has_lookup() &&
         !term_.sessions.reveal_speculatively(
             generation_, InodeId{result.attributes().inode_id()}))) {
      return false;
    }
    lease_result(term_, query, outcome.read_keys, digests, result);
    COUNT_EVENT("metadata_server.speculative_result");
    proto::PrefetchedKey& prefetched = *result_.add_prefetched_keys();
    prefetched.mutable_key()->set_inode_id(to_integer(directory_id));
    prefetched.mutable_key()->set_name(query.lookup().name());
    prefetched.set_is_listing(query.has_list_directory());
    prefetched.set_is_speculative(true);
    *prefetched.mutable_result() = std::move(result);
    return true;
  }

  LeaderTerm& term_;
  const std::shared_ptr<const metadata::State> state_;
  const Generation generation_;
  proto::QueryResult& result_;
  const bool is_traversal_;
  const size_t budget_;
  const int64_t max_change_time_ns_;
};

bool is_live_directory(const proto::Attributes& attributes) {
  return S_ISDIR(attributes.mode()) && attributes.snapshot_id() == 0;
}

}  // namespace

size_t count_entries(const metadata::State& state, InodeId directory_id,
                     size_t limit) {
  size_t entry_count = 0;
  for ([[maybe_unused]] const auto& entry : get_entries(state, directory_id)) {
    if (++entry_count == limit) break;
  }
  return entry_count;
}

void prefetch_directory(LeaderTerm& term, const proto::Query& request,
                        proto::QueryResult& result) {
  const Generation generation{request.generation()};
  if (request.snapshot_id() != 0 ||
      !term.sessions.is_current(generation, request.session_id())) {
    return;
  }
  std::vector<InodeId> sibling_ids;
  for (int index = 0;
       index < std::min(request.prefetched_keys_size(), kMaxPrefetchedKeyCount);
       ++index) {
    const proto::CacheKey& key = request.prefetched_keys(index);
    if (key.name().empty()) {
      sibling_ids.push_back(InodeId{key.inode_id()});
    } else {
      prefetch_key(term, generation, request.session_id(), key,
                   *result.mutable_prefetched_keys());
    }
  }

  InodeId parent_id{request.lookup().parent_id()};
  const proto::Attributes* child = &result.attributes();
  for (const std::string& name : request.lookup().next_names()) {
    if (!is_live_directory(*child) ||
        result.prefetched_keys_size() >= kMaxPrefetchedKeyCount) {
      break;
    }
    proto::CacheKey key;
    key.set_inode_id(child->inode_id());
    key.set_name(name);
    if (name.empty() || !prefetch_key(term, generation, request.session_id(),
                                      key, *result.mutable_prefetched_keys())) {
      break;
    }
    parent_id = InodeId{key.inode_id()};
    child = &result.prefetched_keys().rbegin()->result().attributes();
  }

  if (request.prefetch_budget() == 0 ||
      !term.sessions.has_spare_capacity(generation)) {
    return;
  }
  SubtreePrefetcher prefetcher(term, request, result);
  if (request.has_list_directory()) {
    prefetcher.add_tree(InodeId{request.list_directory().inode_id()},
                        /*needs_listing=*/false);
  } else if (request.has_lookup()) {
    const bool has_listing = request.has_listing() &&
                             parent_id == InodeId{request.lookup().parent_id()};
    prefetcher.add_tree(
        parent_id, /*needs_listing=*/!has_listing,
        InodeId{is_live_directory(*child) ? child->inode_id() : 0});
  }
  for (const InodeId inode_id : sibling_ids) prefetcher.add_sibling(inode_id);
}

}  // namespace arenafs::metadata_server
