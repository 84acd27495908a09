#include "metadata_server/array/quarantined_space.h"

#include "metadata/quarantined_arenas.h"
#include "metadata/quotas.h"

namespace arenafs::metadata_server {

void end_fence_holds(LeaderTerm& term, Shortage shortage, Duration wait,
                     TimePoint now) {
  if (wait < term.timers.operation_timeout / 3) return;
  for (const auto& [generation, principal] : term.member_principals) {
    if (!term.fences.is_expired(generation, now)) continue;
    if (term.reclaim.is_waiting_for(generation) ||
        (shortage == Shortage::kArray &&
         !term.state.list_open_grants(generation).empty())) {
      term.fences.record_space_waiter(generation, now);
    }
  }
}

void add_releasable_bytes(const LeaderTerm& term, proto::Usage& usage) {
  if (usage.withheld_bytes() == 0) return;
  const auto state = term.state.get_state();
  const uint64_t byte_count = metadata::count_quarantined_bytes(
      *state, term.quarantine_extensions.list_luns() &
                  metadata::compute_usable_space(*state).luns);
  usage.set_free_bytes(
      std::min(usage.free_bytes() + byte_count, usage.capacity_bytes()));
}

void describe_quota_reclaim(LeaderTerm& term, const proto::Query& request,
                            proto::Usage& usage) {
  const TimePoint now = term.runtime.get_time();
  const Duration wait = std::chrono::milliseconds(request.reclaim_wait_ms());
  if (wait < GrantScheduler::kCloseReportDelay ||
      term.reclaim.has_pending_inode(now - wait)) {
    usage.set_is_reclaim_pending(true);
    end_fence_holds(term, Shortage::kQuota, wait, now);
    return;
  }
  const auto state = term.state.get_state();
  const InodeId inode_id{request.usage_inode_id()};
  auto held_ids = term.reclaim.list_held_inodes(now - wait);
  if (held_ids) {
    metadata::select_competing_files(*state, inode_id, *held_ids);
    const auto is_expired = [&](Generation generation) {
      return term.fences.is_expired(generation, now);
    };
    usage.set_is_reclaim_pending(
        !term.reclaim.confirm_holders(*held_ids, is_expired, now - wait, now));
  }
  const std::optional<uint64_t> remaining_bytes =
      held_ids ? metadata::find_remaining_bytes(*state, inode_id, *held_ids)
               : metadata::find_remaining_bytes(*state, inode_id,
                                                metadata::kRulesVersion);
  if (!remaining_bytes) return;
  usage.mutable_byte_quota()->set_limit(*remaining_bytes);
  usage.mutable_byte_quota()->set_used(0);
}

}  // namespace arenafs::metadata_server
