#include "metadata/placement.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string_view>
#include <tuple>
#include <vector>

#include "base/units.h"
#include "metadata/space.h"

namespace arenafs::metadata {
namespace {

// The holder of an older grant is taken to be idle.
constexpr int64_t kRecentGrantSeconds = 60;
// Before rules_version 7, it spreads the grants of one member.
constexpr uint64_t kOwnGrantWeight = 4;
// Similar usage gives equal loads, which are then served in turn.
constexpr uint64_t kUsageLevelCount = 16;

struct Load {
  uint64_t own_grant_count = 0;
  // Of other members.
  uint64_t recent_grant_count = 0;
  uint64_t used_blocks = 0;
  uint64_t capacity_blocks = 0;

  void operator+=(const Load& other) {
    own_grant_count += other.own_grant_count;
    recent_grant_count += other.recent_grant_count;
    used_blocks += other.used_blocks;
    capacity_blocks += other.capacity_blocks;
  }

  // In fixed point, so that every replica computes the same.
  uint64_t compute_cost(uint32_t rules_version) const {
    const uint64_t usage_level = kUsageLevelCount *
                                 std::min(used_blocks, capacity_blocks) /
                                 (capacity_blocks + 1);
    const uint64_t weight =
        rules_version < 7
            ? kOwnGrantWeight * own_grant_count + recent_grant_count + 1
            : (own_grant_count + recent_grant_count + 1) *
                  (own_grant_count + 1);
    return (weight << 16) / (kUsageLevelCount - usage_level);
  }
};

absl::flat_hash_map<LunId, Load> compute_lun_loads(const Context& context) {
  absl::flat_hash_map<LunId, Load> loads;
  for (const auto& [lun_id, lun] : context.state.luns.get_rows()) {
    loads[lun_id] = {
        .used_blocks = lun.used_bytes / kBlockSize,
        .capacity_blocks = lun.arena_size * lun.arena_count / kBlockSize};
  }
  for (const auto& [address, grant] : context.state.grants.get_rows()) {
    if (grant.revocation_index != 0) continue;
    if (grant.generation == context.sender) {
      ++loads[get_lun_id(address)].own_grant_count;
    } else if (grant.open_time.seconds >
               context.time.seconds - kRecentGrantSeconds) {
      ++loads[get_lun_id(address)].recent_grant_count;
    }
  }
  return loads;
}

// Returns the best arena of each LUN that is not excluded.
std::vector<GrantableArena> list_candidates(
    const Context& context, const proto::AcquireGrant& request) {
  const UsableSpace space = compute_usable_space(
      context.state, make_lun_set(request.excluded_lun_ids()));
  std::vector<GrantableArena> candidates;
  for (const auto& [lun_id, lun] : context.state.luns.get_rows()) {
    if (!space.has_lun(lun_id)) continue;
    if (const auto arena = find_best_arena(context, lun_id)) {
      candidates.push_back(*arena);
    }
  }
  return candidates;
}

}  // namespace

std::optional<GrantableArena> choose_arena(const Context& context,
                                           const proto::AcquireGrant& request) {
  const State& state = context.state;
  const std::vector<GrantableArena> candidates =
      list_candidates(context, request);
  if (candidates.empty()) return std::nullopt;
  const uint64_t max_free_bytes =
      std::ranges::max(candidates, {}, &GrantableArena::free_bytes).free_bytes;
  // Beside a full trash, only the slow servers can have empty arenas.
  const uint64_t min_free_bytes =
      max_free_bytes / (context.rules_version >= 7 ? 8 : 2);
  const absl::flat_hash_map<LunId, Load> lun_loads = compute_lun_loads(context);
  absl::flat_hash_map<std::string_view, Load> server_loads;
  for (const auto& [lun_id, lun] : state.luns.get_rows()) {
    if (lun.is_draining && context.rules_version >= 6) continue;
    server_loads[lun.server_name] += lun_loads.at(lun_id);
  }
  absl::flat_hash_map<LunId, uint64_t> rate_percents;
  if (context.rules_version >= 7) {
    for (const proto::LunRate& rate : request.lun_rates())
      rate_percents[LunId{rate.lun_id()}] =
          std::clamp(rate.percent(), 1u, 100u);
  }
  const auto compute_rank = [&](const GrantableArena& arena) {
    const LunRow& lun = state.luns.get_row(arena.lun_id);
    const bool is_preferred = request.has_preferred_lun_id() &&
                              LunId{request.preferred_lun_id()} == arena.lun_id;
    uint64_t server_cost =
        server_loads.at(lun.server_name).compute_cost(context.rules_version);
    if (const auto percent = rate_percents.find(arena.lun_id);
        percent != rate_percents.end()) {
      server_cost = server_cost * 100 / percent->second;
    }
    return std::make_tuple(
        arena.free_bytes < min_free_bytes, !is_preferred, server_cost,
        lun_loads.at(arena.lun_id).compute_cost(context.rules_version),
        lun.last_grant_epoch);
  };
  return std::ranges::min(candidates, {}, compute_rank);
}

}  // namespace arenafs::metadata
