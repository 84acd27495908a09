#include <iterator>
#include <optional>

#include "metadata/operations/operations.h"
#include "metadata/placement.h"
#include "metadata/space.h"

namespace arenafs::metadata {
namespace {

Error make_allocation_error(const State& state) {
  const proto::Usage usage = get_usage(state);
  if (usage.capacity_bytes() != 0 && usage.free_bytes() == 0 &&
      usage.trash_entry_count() == 0 &&
      state.indexes.unlinked_inode_ids.empty() &&
      state.indexes.deleted_snapshot_ids.empty()) {
    return make_error(ErrorCode::kNoSpace, "all {} bytes are in use",
                      usage.capacity_bytes());
  }
  return make_error(ErrorCode::kWouldBlock,
                    "no arena can be granted now: free_bytes={}",
                    usage.free_bytes());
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
  if (!arena) return make_allocation_error(state);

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
