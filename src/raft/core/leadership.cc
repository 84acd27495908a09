#include "raft/core/leadership.h"

#include "base/counter.h"

namespace arenafs::raft {
namespace {

// A member whose log is this close to the commit index has caught up.
constexpr uint64_t kMaxLagEntryCount = 16384;

uint64_t append_empty_entry(CoreState& state) {
  state.log.append_entry(state.term, "");
  return state.log.get_last().index;
}

// The first leader of a group records the founding configuration.
uint64_t append_first_entry(CoreState& state) {
  if (state.configurations.get_latest_index() != 0) {
    return append_empty_entry(state);
  }
  state.append_configuration(state.get_configuration());
  return state.log.get_last().index;
}

bool has_same_voters(const Configuration& left, const Configuration& right) {
  for (size_t index = 0; index < kMaxMemberCount; ++index) {
    if (is_voter(left, index) != is_voter(right, index)) return false;
  }
  return true;
}

}  // namespace

Leadership::Leadership(CoreState& state, const Votes& quorum)
    : state_(state),
      first_index_(append_first_entry(state)),
      followers_(state, quorum),
      committer_(state, followers_),
      commit_time_(state.now) {
  ++state_.activity_id;
}

Duration Leadership::get_quorum_silence() const {
  if (state_.voter_count == 1) return {};
  return state_.now -
         followers_.get_quorum_value(state_.get_majority(),
                                     &Followers::Progress::contact_time);
}

bool Leadership::must_step_down() const {
  // Nothing is replicated before the first entry is durable.
  const bool cannot_start =
      state_.voter_count > 1 && state_.log.get_durable_index() < first_index_ &&
      state_.now - commit_time_ >= 3 * state_.timing.stall_timeout;
  return cannot_start ||
         get_quorum_silence() >= state_.timing.election_timeout * 3 / 2;
}

bool Leadership::is_healthy() const {
  return get_quorum_silence() <= state_.timing.election_timeout / 2 &&
         followers_.get_confirmed_round() >= resume_round_ &&
         state_.now - commit_time_ < state_.timing.stall_timeout;
}

bool Leadership::lacks_witnesses() const {
  const TimePoint raise_time =
      std::max(start_time_, committer_.get_successful_raise_time());
  return state_.now - raise_time >= 3 * state_.timing.stall_timeout &&
         (has_failed_voter() ||
          !can_commit_without_raise(state_.get_configuration()));
}

Result<LogPosition> Leadership::append_command(std::string command) {
  if (transfer_) {
    return make_error(ErrorCode::kNotLeader,
                      "the leadership of term={} is being transferred",
                      state_.term);
  }
  state_.log.append_entry(state_.term, std::move(command));
  return state_.log.get_last();
}

bool Leadership::is_transfer_candidate(size_t member_index) const {
  const Followers::Progress& progress = followers_.get_progress(member_index);
  return member_index != state_.self_index && state_.is_voter(member_index) &&
         !progress.is_recovering && progress.is_reachable &&
         !progress.is_disk_stalled && !progress.is_apply_lagging &&
         state_.now - progress.contact_time <=
             state_.timing.election_timeout / 2;
}

Result<void> Leadership::begin_transfer(std::optional<size_t> target_index) {
  if (transfer_ && target_index.value_or(transfer_->target_index) ==
                       transfer_->target_index) {
    return {};
  }
  std::optional<size_t> best_index;
  for (size_t index = 0; index < kMaxMemberCount; ++index) {
    if (index == target_index.value_or(index) && is_transfer_candidate(index) &&
        (!best_index || followers_.get_progress(index).match_index >
                            followers_.get_progress(*best_index).match_index)) {
      best_index = index;
    }
  }
  if (!best_index) {
    return make_error(ErrorCode::kUnavailable,
                      "no active follower can take over from term={}",
                      state_.term);
  }
  COUNT_EVENT("raft.transfer_started");
  transfer_ = {*best_index, state_.now + state_.timing.election_timeout};
  return {};
}

uint64_t Leadership::get_configuration_index() const {
  return std::max(first_index_, state_.configurations.get_latest_index());
}

bool Leadership::is_configuration_stable() const {
  return !state_.get_configuration().is_transitional() &&
         state_.commit_index >= get_configuration_index();
}

std::string Leadership::get_member_problem(size_t member_index) const {
  if (member_index == state_.self_index) return "";
  const Followers::Progress& progress = followers_.get_progress(member_index);
  if (!progress.is_reachable ||
      state_.now - progress.contact_time > state_.timing.election_timeout / 2) {
    return "it does not answer the leader";
  }
  if (progress.is_disk_stalled) return "its log disk is full or stalled";
  if (progress.is_recovering || progress.match_index < first_index_ ||
      progress.match_index + kMaxLagEntryCount < state_.commit_index) {
    return fmt::format("it is catching up: index={} of {}",
                       progress.match_index, state_.commit_index);
  }
  return progress.is_apply_lagging ? "it is still applying its log" : "";
}

Result<void> Leadership::check_successor(const Configuration& successor) const {
  size_t changed_count = 0;
  size_t healthy_count = 0;
  std::string problems;
  for (size_t index = 0; index < kMaxMemberCount; ++index) {
    if (is_voter(successor, index) != state_.is_voter(index)) ++changed_count;
    if (!is_voter(successor, index)) continue;
    const std::string& name = successor.replicas(index).name();
    CHECK(find_member(state_.get_configuration(), name) == index);
    const std::string problem = get_member_problem(index);
    if (problem.empty()) {
      ++healthy_count;
    } else if (!state_.is_voter(index)) {
      return make_error(ErrorCode::kBusy, "{} cannot vote yet: {}", name,
                        problem);
    } else {
      problems += fmt::format("; {}: {}", name, problem);
    }
  }
  CHECK(changed_count <= 1 && is_voter(successor, state_.self_index));
  if (2 * healthy_count > count_voters(successor)) return {};
  return make_error(ErrorCode::kWouldBlock,
                    "only {} of the resulting {} voters would be available{}",
                    healthy_count, count_voters(successor), problems);
}

Result<void> Leadership::change_configuration(Configuration successor) {
  if (transfer_ || !is_configuration_stable() ||
      successor.version() != state_.get_configuration().version()) {
    return Error{ErrorCode::kBusy,
                 "another change of the replicas or the leader is in progress"};
  }
  RETURN_IF_ERROR(check_successor(successor));
  const bool changes_voters =
      !has_same_voters(successor, state_.get_configuration());
  // "Every voter" must mean the same to each candidate that reads `may_lag`.
  if (changes_voters && successor.may_lag()) {
    voter_change_deadline_ = state_.now + 2 * state_.timing.stall_timeout;
    begin_lag_transition();
    return Error{ErrorCode::kBusy,
                 "the watermark must reach the log before the voters change"};
  }
  COUNT_EVENT("raft.configuration_changed");
  if (changes_voters) voter_change_deadline_ = {};
  begin_transition(std::move(successor));
  return {};
}

void Leadership::begin_transition(Configuration successor) {
  successor.set_version(successor.version() + 1);
  successor.set_is_transitional(true);
  successor.set_keeps_voters(
      has_same_voters(successor, state_.get_configuration()));
  append_configuration(successor);
}

// The transitional entry can be lost, so it has `may_lag` in both directions.
void Leadership::begin_lag_transition() {
  COUNT_EVENT("raft.lag_flag_changed");
  Configuration successor = state_.get_configuration();
  successor.set_ends_lag(successor.may_lag());
  successor.set_may_lag(true);
  begin_transition(std::move(successor));
  lag_mismatch_time_ = kNoDeadline;
}

// The only voter of a group would lose entries in each rollback.
bool Leadership::can_start_lag() const {
  const Configuration& configuration = state_.get_configuration();
  if (configuration.may_lag() || configuration.witnesses().empty())
    return false;
  for (size_t index = 0; index < kMaxMemberCount; ++index) {
    if (state_.is_voter(index) && !get_member_problem(index).empty())
      return false;
  }
  return state_.voter_count > 1;
}

bool Leadership::has_failed_voter() const {
  for (size_t index = 0; index < kMaxMemberCount; ++index) {
    const Followers::Progress& progress = followers_.get_progress(index);
    // A heartbeat fails after one election timeout.
    if (state_.is_voter(index) &&
        (!progress.is_reachable || progress.is_disk_stalled)) {
      return true;
    }
  }
  return false;
}

void Leadership::update_lag_flag() {
  if (!is_configuration_stable() && state_.now < voter_change_deadline_) {
    voter_change_deadline_ = state_.now + 2 * state_.timing.stall_timeout;
  }
  const bool must_change =
      state_.get_configuration().may_lag()
          ? has_failed_voter()
          : state_.now >= voter_change_deadline_ && can_start_lag();
  if (!must_change || !is_configuration_stable() || transfer_) {
    lag_mismatch_time_ = kNoDeadline;
  } else if (lag_mismatch_time_ == kNoDeadline) {
    lag_mismatch_time_ = state_.now;
    committer_.request_refresh();
  } else if (committer_.get_successful_raise_time() >= lag_mismatch_time_) {
    // On a failed array, the transition would outlast the voter's return.
    begin_lag_transition();
  }
}

void Leadership::append_configuration(const Configuration& configuration) {
  state_.append_configuration(configuration);
  followers_.update_members();
}

void Leadership::advance_state() {
  const uint64_t old_commit_index = state_.commit_index;
  followers_.update_progress();
  committer_.advance_state();
  if (state_.commit_index > old_commit_index ||
      state_.commit_index == state_.log.get_last().index) {
    commit_time_ = state_.now;
  }
  if (state_.get_configuration().is_transitional() && !transfer_ &&
      committer_.get_settled_index() >= get_configuration_index()) {
    append_configuration(complete_transition(state_.get_configuration()));
  }
  update_lag_flag();
  handle_stalled_disk();
  advance_transfer();
  followers_.send_requests();
}

TimePoint Leadership::get_next_deadline() const {
  return std::min(followers_.get_next_deadline(),
                  committer_.get_next_deadline());
}

// An entry that commits without this disk proves that the others can elect a
// leader. The delay after it excludes disks that all resume together.
void Leadership::handle_stalled_disk() {
  if (!state_.is_disk_stalled() || transfer_) {
    probe_index_ = 0;
    handover_time_ = kNoDeadline;
  } else if (probe_index_ == 0) {
    COUNT_EVENT("raft.leader_disk_stalled");
    probe_index_ = append_empty_entry(state_);
  } else if (state_.commit_index >= probe_index_) {
    handover_time_ = std::min(
        handover_time_, state_.now + 2 * state_.timing.heartbeat_interval);
    if (state_.now >= handover_time_ &&
        !begin_transfer(std::nullopt).has_error()) {
      COUNT_EVENT("raft.stalled_leader_handed_over");
    }
  }
}

// After a restart of all replicas, the longest log wins the election, whatever
// the age of its snapshot. A follower reports its lag one stall timeout after
// it has learned the commit index.
void Leadership::handle_pending_replay() {
  if (state_.commit_index < first_index_ || transfer_) return;
  replay_report_time_ = std::min(replay_report_time_,
                                 state_.now + 2 * state_.timing.stall_timeout);
  if (state_.now >= replay_report_time_ &&
      !begin_transfer(std::nullopt).has_error()) {
    COUNT_EVENT("raft.replaying_leader_handed_over");
  }
}

void Leadership::advance_transfer() {
  if (!transfer_) return;
  if (state_.now >= transfer_->deadline ||
      !followers_.get_progress(transfer_->target_index).is_reachable) {
    COUNT_EVENT("raft.transfer_timed_out");
    transfer_.reset();
  } else if (!transfer_->is_campaign_requested &&
             followers_.get_progress(transfer_->target_index).match_index ==
                 state_.log.get_last().index) {
    transfer_->is_campaign_requested = true;
    followers_.request_campaign(transfer_->target_index);
  }
}

}  // namespace arenafs::raft
