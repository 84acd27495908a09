#include <absl/container/btree_map.h>

#include <algorithm>
#include <bitset>
#include <iterator>
#include <optional>
#include <tuple>
#include <vector>

#include "metadata/operations/operations.h"
#include "metadata/space.h"

namespace arenafs::metadata {
namespace {

// Returns the best arena of each LUN that is not excluded.
std::vector<GrantableArena> list_candidates(
    const State& state, const proto::AcquireGrant& request) {
  std::bitset<kMaxLunCount> is_excluded;
  for (const uint32_t lun_id : request.excluded_lun_ids()) {
    if (lun_id < kMaxLunCount) is_excluded.set(lun_id);
  }
  std::vector<GrantableArena> candidates;
  for (const auto& [lun_id, lun] : state.luns.get_rows()) {
    if (is_excluded[to_integer(lun_id)]) continue;
    if (const auto arena = find_best_arena(state, lun_id)) {
      candidates.push_back(*arena);
    }
  }
  return candidates;
}

// Among the candidates with at least half the free bytes of the best, prefers
// the requested LUN, then the one on which the sender has the fewest grants,
// then the one that was granted least recently.
GrantableArena choose_arena(const Context& context,
                            const proto::AcquireGrant& request,
                            const std::vector<GrantableArena>& candidates) {
  const State& state = context.state;
  uint64_t max_free_bytes = 0;
  for (const GrantableArena& arena : candidates) {
    max_free_bytes = std::max(max_free_bytes, arena.free_bytes);
  }
  absl::btree_map<LunId, size_t> grant_counts;
  for (const auto& [generation, address] :
       get_member_range(state.indexes.open_grants, context.sender)) {
    ++grant_counts[get_lun_id(address)];
  }
  const auto get_rank = [&](const GrantableArena& arena) {
    const bool is_preferred = request.has_preferred_lun_id() &&
                              LunId{request.preferred_lun_id()} == arena.lun_id;
    return std::make_tuple(arena.free_bytes < max_free_bytes / 2, !is_preferred,
                           grant_counts[arena.lun_id],
                           state.luns.get_row(arena.lun_id).last_grant_epoch);
  };
  return *std::min_element(
      candidates.begin(), candidates.end(),
      [&](const GrantableArena& left, const GrantableArena& right) {
        return get_rank(left) < get_rank(right);
      });
}

Error make_allocation_error(const State& state) {
  const Globals& globals = state.globals;
  if (globals.capacity_bytes != 0 &&
      globals.used_bytes == globals.capacity_bytes &&
      state.indexes.unlinked_inode_ids.empty()) {
    return make_error(ErrorCode::kNoSpace, "all {} bytes are in use",
                      globals.capacity_bytes);
  }
  return make_error(ErrorCode::kWouldBlock,
                    "no arena can be granted now: free_bytes={}",
                    globals.capacity_bytes - globals.used_bytes);
}

}  // namespace

MutationOutcome apply_acquire_grant(Context& context,
                                    const proto::AcquireGrant& request) {
  const State& state = context.state;
  const auto held = get_member_range(state.indexes.open_grants, context.sender);
  if (static_cast<size_t>(std::distance(held.begin(), held.end())) >=
      kMaxGrantsPerMember) {
    return make_error(ErrorCode::kBusy, "generation={} holds {} grants",
                      context.sender, kMaxGrantsPerMember);
  }
  const std::vector<GrantableArena> candidates =
      list_candidates(state, request);
  if (candidates.empty()) return make_allocation_error(state);

  proto::MutationResult result;
  *result.mutable_grant() =
      open_grant(context, choose_arena(context, request, candidates));
  return result;
}

MutationOutcome apply_release_grant(Context& context,
                                    const proto::ReleaseGrant& request) {
  const GrantRow* grant =
      context.state.grants.find_row(request.arena_address());
  if (grant != nullptr && grant->epoch == GrantEpoch{request.epoch()}) {
    if (grant->generation != context.sender) {
      return make_error(ErrorCode::kStaleGrant,
                        "grant epoch={} belongs to generation={}", grant->epoch,
                        grant->generation);
    }
    if (grant->revocation_index == 0) {
      revoke_grant(context, request.arena_address());
    }
  }
  return proto::MutationResult();
}

}  // namespace arenafs::metadata
