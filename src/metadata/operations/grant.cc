#include <iterator>
#include <optional>

#include "metadata/operations/operations.h"
#include "metadata/placement.h"
#include "metadata/quarantined_arenas.h"
#include "metadata/space.h"

namespace arenafs::metadata {
namespace {

bool is_array_full(const Context& context, const UsableSpace& space) {
  if (space.capacity_bytes == 0) return false;
  if (context.rules_version >= 6) return space.get_unused_bytes() == 0;
  return context.state.globals.used_bytes +
             count_quarantined_bytes(context.state, LunSet().set()) >=
         space.capacity_bytes;
}

Error make_allocation_error(const Context& context) {
  const State& state = context.state;
  const UsableSpace space = compute_usable_space(state);
  if (is_array_full(context, space) && state.trash_entries.get_rows().empty() &&
      state.indexes.unlinked_inode_ids.empty() &&
      state.indexes.deleted_snapshot_ids.empty()) {
    return make_error(ErrorCode::kNoSpace, "all {} bytes are in use",
                      space.capacity_bytes);
  }
  return make_error(ErrorCode::kWouldBlock,
                    "no arena can be granted now: free_bytes={}",
                    get_usage(state).free_bytes());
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
  const std::optional<GrantableArena> arena = choose_arena(context, request);
  if (!arena) return make_allocation_error(context);

  proto::MutationResult result;
  *result.mutable_grant() = open_grant(context, *arena);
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
