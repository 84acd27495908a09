#pragma once

#include "metadata/state_machine.h"
#include "metadata_server/array/lun_history.h"
#include "metadata_server/keyed_condition.h"

namespace arenafs::metadata_server {

// Turns the effects of commands into a LunHistory, and wakes the watchers of
// the LUNs that they concern.
class LunFeed {
 public:
  // `state` must outlive the feed.
  LunFeed(Scheduler& scheduler, const metadata::StateMachine& state);

  void record_effects(uint64_t log_index, const metadata::Effects& effects);
  const LunHistory& get_history() const { return history_; }

  Task<void> wait_for_change(LunId lun_id, TimePoint deadline) {
    return changed_.wait_for_key(lun_id, deadline);
  }
  void wake_watchers(LunId lun_id) { changed_.notify_key(lun_id); }
  void wake_all_watchers() { changed_.notify_all(); }

 private:
  void record_membership(uint64_t log_index, const metadata::Effects& effects);
  void record_grant(uint64_t log_index, uint64_t arena_address,
                    proto::LunChanges changes);

  const metadata::StateMachine& state_;
  LunHistory history_;
  KeyedCondition<LunId> changed_;
};

}  // namespace arenafs::metadata_server
