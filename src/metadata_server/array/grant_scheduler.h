#pragma once

#include <absl/container/flat_hash_map.h>

#include "metadata/state_machine.h"
#include "metadata_server/coherence/session_table.h"
#include "metadata_server/reclaim_tracker.h"

namespace arenafs::metadata_server {

// Handles the members whose AcquireGrant the state machine refused although
// space may become free: recalls grants for them, and decides when the array is
// really full.
class GrantScheduler {
 public:
  // Also the shortest time for which a member keeps a new grant.
  static constexpr Duration kRecallInterval = 100ms;
  // Lets the report of a close that preceded the request arrive.
  static constexpr Duration kCloseReportDelay = 100ms;
  // A request within this time of the previous one's deadline continues its
  // shortage.
  static constexpr Duration kRetryTimeout = 1s;
  // Paces a member that reaches no LUN.
  static constexpr Duration kCutOffRetryInterval = 200ms;

  // The references must outlive the arbiter.
  GrantScheduler(Scheduler& scheduler, const metadata::StateMachine& state,
                 SessionTable& sessions, const ReclaimTracker& reclaim)
      : scheduler_(scheduler),
        state_(state),
        sessions_(sessions),
        reclaim_(reclaim),
        changed_(scheduler) {}

  // Records that the command at `log_index` made space available.
  void record_free_space(uint64_t log_index);
  // Records that the member received a grant, or was fenced.
  void end_shortage(Generation generation);

  // Precedes an AcquireGrant. Waits briefly while another member has been short
  // of space for longer, so that no member loses every race for freed space.
  Task<void> wait_for_turn(Generation generation);

  // Records WatchLun.host_available_bytes.
  void record_host_space(LunId lun_id, std::optional<uint64_t> available_bytes);
  // Whether the nearly full file system under a LUN could not take the array's
  // `free_bytes`.
  bool is_host_short(uint64_t free_bytes) const;

  // Also false while the trash has an entry to purge.
  bool has_no_free_bytes() const;
  bool has_shortage(Generation generation) const;
  // Returns the duration of the oldest current shortage, or zero.
  Duration get_longest_shortage() const;
  // Whether the member is short of space, and only a reclaim can bring some.
  bool is_waiting_for_reclaim(Generation generation) const;

  // Follows the refusal at `log_index`. Returns true once every byte is in use
  // and no reclaim is pending. Returns false if a new attempt may succeed, or
  // at `deadline`.
  Task<bool> wait_until_full(Generation generation, uint64_t log_index,
                             TimePoint deadline);
  // Asks a live member to release all its grants.
  void recall_member_grants(Generation generation);
  // Makes current and later waits return false.
  void abandon_waits();

 private:
  struct Shortage {
    TimePoint start_time;
    TimePoint expiry = TimePoint::min();
  };

  // Returns the time at which the member's shortage started.
  TimePoint continue_shortage(Generation generation, TimePoint deadline);
  bool has_older_shortage(Generation generation) const;
  bool is_full(TimePoint shortage_start_time) const;
  void recall_grants();

  Scheduler& scheduler_;
  const metadata::StateMachine& state_;
  SessionTable& sessions_;
  const ReclaimTracker& reclaim_;
  Condition changed_;
  absl::flat_hash_map<Generation, Shortage> shortages_;
  absl::flat_hash_map<LunId, uint64_t> host_available_bytes_;
  uint64_t free_space_index_ = 0;
  TimePoint next_recall_time_ = TimePoint::min();
  // The applied index at the previous recall.
  uint64_t recall_index_ = 0;
  bool is_abandoned_ = false;
};

}  // namespace arenafs::metadata_server
