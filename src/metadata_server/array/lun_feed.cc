#include "metadata_server/array/lun_feed.h"

namespace arenafs::metadata_server {
namespace {

constexpr uint64_t kMaxHistorySize = 4 * kMiB;

}  // namespace

LunFeed::LunFeed(Scheduler& scheduler, const metadata::StateMachine& state)
    : state_(state),
      history_(state.get_applied_index(), kMaxHistorySize),
      changed_(scheduler) {}

void LunFeed::record_effects(uint64_t log_index,
                             const metadata::Effects& effects) {
  if (!effects.joined_generations.empty() ||
      !effects.fenced_generations.empty()) {
    record_membership(log_index, effects);
  }
  for (const proto::Grant& grant : effects.opened_grants) {
    proto::LunChanges changes;
    *changes.add_opened_grants() = grant;
    record_grant(log_index, grant.arena_address(), std::move(changes));
  }
  for (const metadata::GrantId& grant : effects.revoked_grants) {
    proto::LunChanges changes;
    changes.add_revoked_grant_epochs(to_integer(grant.epoch));
    record_grant(log_index, grant.arena_address, std::move(changes));
  }
}

void LunFeed::record_membership(uint64_t log_index,
                                const metadata::Effects& effects) {
  proto::LunChanges changes;
  for (const Generation generation : effects.joined_generations) {
    proto::LunChanges::Member& member = *changes.add_live_members();
    member.set_generation(to_integer(generation));
    member.set_name(*state_.find_live_member_name(generation));
  }
  for (const Generation generation : effects.fenced_generations) {
    changes.add_fenced_generations(to_integer(generation));
  }
  history_.add_changes(log_index, std::nullopt, std::move(changes));
  wake_all_watchers();
}

void LunFeed::record_grant(uint64_t log_index, uint64_t arena_address,
                           proto::LunChanges changes) {
  const LunId lun_id = get_lun_id(arena_address);
  history_.add_changes(log_index, lun_id, std::move(changes));
  wake_watchers(lun_id);
}

}  // namespace arenafs::metadata_server
