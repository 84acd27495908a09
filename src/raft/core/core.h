#pragma once

#include <optional>
#include <random>
#include <string>

#include "raft/core/core_state.h"
#include "raft/core/election.h"
#include "raft/core/leadership.h"
#include "raft/storage/stored_state.h"

namespace arenafs::raft {

struct CoreOptions {
  Timing timing;
  // See ReplicaOptions.
  std::string name;
  std::vector<GroupMember> members;
  std::vector<WitnessId> witnesses;
  // Random and not zero. It also seeds the election timeouts.
  uint64_t incarnation = 1;
  uint64_t log_cache_size = UINT64_MAX / 2;
  uint64_t max_backlog_size = UINT64_MAX;
};

// The consensus logic of one start of one replica, without I/O, threads or
// clocks. The driver passes in time, messages and completions, then calls
// advance_state() and performs what take_outbox() and begin_write() return.
class Core {
 public:
  Core(const CoreOptions& options, StoredState stored_state, TimePoint now);
  Core(const Core&) = delete;
  Core& operator=(const Core&) = delete;

  const CoreState& get_state() const { return state_; }
  // Null unless this replica leads.
  Leadership* get_leadership() { return leadership_ ? &*leadership_ : nullptr; }
  bool is_candidate() const { return election_.has_value(); }
  // Empty if unknown.
  const std::string& get_leader_name() const { return leader_name_; }
  uint64_t get_applied_index() const { return applied_index_; }
  bool is_apply_lagging() const { return is_apply_lagging_; }
  uint64_t get_backlog_size() const;
  // Empty once the replica has recovered and replayed its log, unless the
  // watermark excludes it.
  std::string get_recovery_reason() const;

  // A long gap between two calls is a pause of this process, which does not
  // count as silence of the others.
  void set_time(TimePoint now);
  void advance_state();
  // The time after which advance_state() is due without any input.
  Duration get_next_timeout() const;
  Outbox take_outbox() { return std::exchange(state_.outbox, {}); }

  // False for a replica that a committed configuration excludes. One with a
  // later configuration can have been added without this replica's knowledge.
  bool accepts_sender(const std::string& sender_name,
                      const wire::Request& request) const;
  // A PENDING response can be sent at once, or after refresh_response() has
  // changed its outcome. For a snapshot chunk, this checks only the term.
  wire::Response handle_request(const std::string& sender_name,
                                wire::Request& request);
  void refresh_response(const wire::Request& request,
                        wire::Response& response) const;
  // `response` is null after a failure.
  void handle_response(const PeerRequest& request,
                       const wire::Response* response);
  void complete_watermark_request(const WatermarkRequest& request,
                                  const WatermarkResponse& response);

  // Whether begin_write() has a record. At most one write is in progress.
  bool needs_write() const;
  wire::LogRecord begin_write();
  void complete_write();
  // Makes needs_write() true even if the record would have no entries.
  void request_write() { is_write_requested_ = true; }

  void record_applied_index(uint64_t index);
  // Call before advance_state(). With `is_restoring`, the application has not
  // yet loaded the snapshot at the applied index.
  void update_apply_lag(bool is_restoring);
  // Adopts a durable snapshot from a leader. Returns true if it replaces the
  // log, and the driver must then install its state.
  bool restore_snapshot(LogPosition position,
                        const std::optional<Configuration>& configuration);
  // Drops the durable and applied entries up to `index`, and returns the base.
  uint64_t compact_log(uint64_t index);

  // Never starts another election, because the process is stopping.
  void stop_campaigning() { is_stopped_ = true; }
  // Steps down and never campaigns again, because the storage has failed.
  void stop_participating();

 private:
  void add_base_configuration(
      uint64_t index, const std::optional<Configuration>& configuration);
  void reset_election_timer();
  TimePoint get_campaign_time() const;
  bool must_defer_campaign(const wire::Response& response) const;
  void become_follower(uint64_t term);
  void record_contact(const std::string& name);
  bool has_recent_contact() const;
  bool has_epoch_ended() const;
  bool can_campaign() const;
  void record_watermark(const Watermark& watermark);
  void start_election(bool skip_pre_vote);
  void advance_election();
  void finish_recovery();
  uint64_t get_match_index() const;

  bool grant_pre_vote(const std::string& sender_name,
                      const wire::Request& request);
  bool grant_vote(const std::string& sender_name, const wire::Vote& vote);
  void handle_leader_request(const std::string& sender_name,
                             wire::Request& request, wire::Response& response);
  void handle_append(wire::EntryBatch& batch, wire::Response& response);
  bool is_backlog_full() const;

  CoreOptions options_;
  CoreState state_;
  std::minstd_rand random_;
  TimePoint last_real_time_;
  uint64_t applied_index_;
  std::optional<Election> election_;
  std::optional<Leadership> leadership_;
  TimePoint election_time_;
  // Exceeds every election timer that was running at this replica's start.
  TimePoint deferral_deadline_;
  bool is_stopped_ = false;
  bool is_write_requested_ = false;

  // The commit index at a recent time. The replica lags from its start, or from
  // a checkpoint that stays unapplied for too long, until it applies one in
  // time.
  uint64_t checkpoint_index_ = 0;
  TimePoint checkpoint_time_{};
  // False for a checkpoint from before the replica knew the commit index.
  bool is_checkpoint_timed_ = false;
  bool is_apply_lagging_ = false;
  bool is_replaying_ = true;
  std::string_view wait_reason_ = "waiting for a leader";

  // The leader or the candidate that this replica last supported.
  std::string contact_name_;
  TimePoint contact_time_;

  // The last term in which a leader was seen.
  uint64_t followed_term_ = 0;
  // The term in the log write in progress.
  uint64_t written_term_ = 0;

  // These refer to the leader of the current term.
  std::string leader_name_;
  uint64_t accepted_index_ = 0;
  std::optional<uint64_t> recovery_index_;
};

}  // namespace arenafs::raft
