#include "raft/leadership.h"

#include "base/counter.h"

namespace arenafs::raft {
namespace {

uint64_t append_empty_entry(CoreState& state) {
  state.log.append_entry(state.term, "");
  return state.log.get_last().index;
}

}  // namespace

Leadership::Leadership(CoreState& state, const Votes& quorum)
    : state_(state),
      first_index_(append_empty_entry(state)),
      followers_(state, quorum),
      committer_(state, followers_),
      commit_time_(state.now) {
  ++state_.activity_id;
}

Duration Leadership::get_quorum_silence() const {
  if (state_.member_count == 1) return {};
  return state_.now -
         followers_.get_quorum_value(state_.get_majority(),
                                     &Followers::Progress::contact_time);
}

bool Leadership::is_disk_stalled() const {
  return state_.write_start_time &&
         state_.now - *state_.write_start_time >= state_.timing.stall_timeout;
}

bool Leadership::must_step_down() const {
  // Nothing is replicated before the first entry is durable.
  const bool cannot_start =
      state_.member_count > 1 &&
      state_.log.get_durable_index() < first_index_ &&
      state_.now - commit_time_ >= 3 * state_.timing.stall_timeout;
  return cannot_start ||
         get_quorum_silence() >= state_.timing.election_timeout * 3 / 2;
}

bool Leadership::is_healthy() const {
  return get_quorum_silence() <= state_.timing.election_timeout / 2 &&
         followers_.get_confirmed_round() >= resume_round_ &&
         state_.now - commit_time_ < state_.timing.stall_timeout;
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
  return member_index != state_.self_index && !progress.is_recovering &&
         progress.is_reachable &&
         state_.now - progress.contact_time <=
             state_.timing.election_timeout / 2;
}

Result<void> Leadership::begin_transfer(std::optional<size_t> target_index) {
  std::optional<size_t> best_index;
  for (size_t index = 0; index < state_.member_count; ++index) {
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

void Leadership::advance_state() {
  const uint64_t old_commit_index = state_.commit_index;
  followers_.update_progress();
  committer_.advance_state();
  if (state_.commit_index > old_commit_index ||
      state_.commit_index == state_.log.get_last().index) {
    commit_time_ = state_.now;
  }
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
  if (!is_disk_stalled() || transfer_) {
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

void Leadership::advance_transfer() {
  if (!transfer_) return;
  if (state_.now >= transfer_->deadline) {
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
