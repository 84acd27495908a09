#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "raft/core/committer.h"
#include "raft/core/followers.h"

namespace arenafs::raft {

// One term as the leader: replication, commits, check-quorum, transfers and
// changes of the configuration.
class Leadership {
 public:
  // Appends the term's first entry.
  Leadership(CoreState& state, const Votes& quorum);

  uint64_t get_first_index() const { return first_index_; }
  Followers& get_followers() { return followers_; }
  Committer& get_committer() { return committer_; }
  bool must_step_down() const;
  bool is_healthy() const;
  // Whether commits need raises, and none has succeeded for several timeouts.
  bool lacks_witnesses() const;

  // Returns kNotLeader during a transfer.
  Result<LogPosition> append_command(std::string command);
  // An empty `target_index` selects the most complete follower. Repeating the
  // call does not extend the transfer.
  Result<void> begin_transfer(std::optional<size_t> target_index);
  // Whether the latest configuration is committed and not transitional, and an
  // entry of this term is committed. Only then can the replicas change.
  bool is_configuration_stable() const;
  // Whether all voters have caught up, and `may_lag` is not yet set.
  bool can_start_lag() const;
  // Returns why the member is unreachable, stalled or behind, or nothing.
  std::string get_member_problem(size_t member_index) const;
  // Appends `successor`, which must be the latest configuration with at most
  // one voter added or removed, and must keep this replica. It must not
  // change both the replicas and the witnesses. For the errors, see
  // Replica::change_configuration().
  Result<void> change_configuration(Configuration successor);
  // Call it while the application has not reached get_first_index(), so that
  // the leader cannot serve. Hands over to a follower that can.
  void handle_pending_replay();
  // The leader is unhealthy until a majority has answered again.
  void record_pause() { resume_round_ = followers_.request_round(); }

  // Evaluates the responses and timers, and emits the requests that are due.
  void advance_state();
  TimePoint get_next_deadline() const;

 private:
  struct Transfer {
    size_t target_index;
    TimePoint deadline;
    bool is_campaign_requested = false;
  };

  Duration get_quorum_silence() const;
  bool is_transfer_candidate(size_t member_index) const;
  // The first entry of this term to which the latest configuration applies.
  uint64_t get_configuration_index() const;
  bool has_failed_voter() const;
  void update_lag_flag();
  void begin_lag_transition();
  void begin_transition(Configuration successor);
  Result<void> check_successor(const Configuration& successor) const;
  void append_configuration(const Configuration& configuration);
  void handle_stalled_disk();
  void advance_transfer();

  CoreState& state_;
  uint64_t first_index_;
  Followers followers_;
  Committer committer_;
  std::optional<Transfer> transfer_;
  uint64_t resume_round_ = 0;
  const TimePoint start_time_ = state_.now;
  // When the commit index last advanced or had nothing to wait for.
  TimePoint commit_time_;
  // Since when `may_lag` has had the wrong value, or kNoDeadline.
  TimePoint lag_mismatch_time_ = kNoDeadline;
  // Until then, `may_lag` stays clear for a change of the voters.
  TimePoint voter_change_deadline_{};
  // An entry appended while the disk was stalled, or zero.
  uint64_t probe_index_ = 0;
  TimePoint handover_time_ = kNoDeadline;
  // From then on, the followers have reported whether they still replay.
  TimePoint replay_report_time_ = kNoDeadline;
};

}  // namespace arenafs::raft
