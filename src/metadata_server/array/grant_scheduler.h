#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "metadata/space.h"
#include "metadata/state_machine.h"
#include "metadata_server/array/lun_rate_table.h"
#include "metadata_server/coherence/session_table.h"
#include "metadata_server/reclaim_tracker.h"

namespace arenafs::metadata_server {

// Handles the members whose AcquireGrant the state machine refused although
// space may become free: recalls grants for them, and decides when the array is
// really full. It also advises every member where to put its data.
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
  // A writer waits this long before the LUNs that it avoids stop counting as
  // room for the trash.
  static constexpr Duration kAvoidanceDelay = 1s;
  // They count again this long after the last request that avoids them. It
  // covers a mount's attempts to return to a slow server.
  static constexpr Duration kAvoidanceTimeout = 30s;
  // After a shortage of this duration, unreleased grants are no room for
  // the trash.
  static constexpr Duration kReleaseTimeout = 1s;
  // Exceeds the interval between the watches of a LUN.
  static constexpr Duration kHostReportTimeout = 5s;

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

  // Records `host_available_bytes` of a valid watch.
  void record_host_space(const proto::WatchLun& watch);
  // Whether the nearly full file system under a usable LUN could not take the
  // array's `free_bytes`.
  bool is_host_short(uint64_t free_bytes) const;

  // Must receive the excluded LUNs of each AcquireGrant.
  void renew_avoidances(const metadata::LunSet& excluded_luns);
  // Must receive each AcquireGrant before its proposal. Records the sender's
  // `lun_rates`, and replaces them by the averages.
  void exchange_rates(proto::AcquireGrant& request);
  // Adds the advice for the receiver of a grant.
  void add_striping(proto::MutationResult& result,
                    uint64_t state_size_limit) const;
  // Returns each set of LUNs without which a writer has waited for space, and
  // that writers still avoid.
  std::vector<metadata::LunSet> list_avoided_luns() const;

  // Whether no usable LUN has an unused byte. The trash may hold some.
  bool has_no_free_bytes() const;
  bool has_shortage(Generation generation) const;
  // Returns the duration of the oldest current shortage, or zero.
  Duration get_longest_shortage() const;
  // Returns the unused bytes of the grants that their holders have kept
  // throughout a shortage of kReleaseTimeout, as a paused mount does.
  uint64_t count_unreleased_bytes() const;
  // Whether the member is short of space, and only a reclaim can bring some.
  bool is_waiting_for_reclaim(Generation generation) const;

  // Follows the refusal at `log_index`. Returns true once every byte is in use
  // and no reclaim or purge is pending. Returns false if a new attempt may
  // succeed, or at `deadline`.
  Task<bool> wait_until_full(Generation generation,
                             metadata::LunSet excluded_luns, uint64_t log_index,
                             TimePoint deadline);
  // Asks a live member to release all its grants.
  void recall_member_grants(Generation generation);
  // Makes current and later waits return false.
  void abandon_waits();

 private:
  struct Shortage {
    TimePoint start_time;
    // The log index of its first refusal.
    uint64_t start_index = 0;
    TimePoint expiry = TimePoint::min();
  };

  struct HostReport {
    uint64_t incarnation = 0;
    uint64_t available_bytes = 0;
    TimePoint expiry;
  };

  struct Avoidance {
    metadata::LunSet luns;
    TimePoint expiry;
  };

  Shortage continue_shortage(Generation generation, uint64_t log_index,
                             TimePoint deadline);
  bool has_older_shortage(Generation generation) const;
  bool is_full(const Shortage& shortage) const;
  void add_avoidance(const metadata::LunSet& luns);
  void recall_grants();

  Scheduler& scheduler_;
  const metadata::StateMachine& state_;
  SessionTable& sessions_;
  const ReclaimTracker& reclaim_;
  Condition changed_;
  absl::flat_hash_map<Generation, Shortage> shortages_;
  absl::flat_hash_map<LunId, HostReport> host_reports_;
  std::vector<Avoidance> avoidances_;
  LunRateTable rates_;
  uint64_t free_space_index_ = 0;
  TimePoint next_recall_time_ = TimePoint::min();
  // The applied index at the previous recall.
  uint64_t recall_index_ = 0;
  bool is_abandoned_ = false;
};

}  // namespace arenafs::metadata_server
