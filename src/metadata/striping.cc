#include "metadata/striping.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <bit>
#include <string_view>

#include "metadata/space.h"
#include "protocol/extent_format.h"

namespace arenafs::metadata {
namespace {

constexpr uint64_t kMaxGrantsPerWriter = 16;
// Bounds the rows that choose_arena() visits.
constexpr uint64_t kMaxTotalGrantCount = 2048;
// The state of an extent with one slice.
constexpr uint64_t kExtentStateSize = 140;

uint64_t get_preferred_stripe_size(uint64_t server_count) {
  // Few servers are evenly loaded by whole extents, which cost less.
  if (server_count <= 4) return kMaxExtentDataLength;
  return std::max(kMiB, kMaxExtentDataLength / std::bit_floor(server_count));
}

}  // namespace

proto::Striping compute_striping(const State& state,
                                 uint64_t state_size_limit) {
  const UsableSpace space = compute_usable_space(state);
  absl::flat_hash_set<std::string_view> server_names;
  uint64_t arena_size = 1;
  for (const auto& [lun_id, lun] : state.luns.get_rows()) {
    if (!space.has_lun(lun_id)) continue;
    server_names.insert(lun.server_name);
    arena_size = std::max(arena_size, lun.arena_size);
  }
  uint64_t member_count = 0;
  for (const auto& [generation, member] : state.members.get_rows())
    member_count += member.fence_index == 0 ? 1 : 0;
  const uint64_t total_grant_count =
      std::min(kMaxTotalGrantCount, space.get_spare_bytes() / arena_size);
  const uint64_t max_extent_count = state_size_limit / 3 / kExtentStateSize;
  const uint64_t min_stripe_size =
      state_size_limit == 0
          ? 0
          : std::bit_ceil(space.capacity_bytes / (max_extent_count + 1));

  proto::Striping striping;
  striping.set_server_count(static_cast<uint32_t>(server_names.size()));
  striping.set_grant_count(static_cast<uint32_t>(std::min<uint64_t>(
      {kMaxGrantsPerWriter, server_names.size(),
       total_grant_count / std::max<uint64_t>(member_count, 1)})));
  striping.set_stripe_size(std::clamp(
      min_stripe_size, get_preferred_stripe_size(server_names.size()),
      kMaxExtentDataLength));
  return striping;
}

}  // namespace arenafs::metadata
