#include "raft/committer.h"

#include "base/counter.h"

namespace arenafs::raft {

using Progress = Followers::Progress;

Committer::Committer(CoreState& state, Followers& followers)
    : state_(state),
      followers_(followers),
      first_index_(state.log.get_last().index),
      raised_index_(first_index_ - 1) {}

void Committer::advance_state() {
  if (!state_.get_configuration().is_transitional()) {
    commit_through(followers_.get_quorum_value(state_.voter_count,
                                               &Progress::match_index));
  }
  commit_witnessed_entries();

  const uint64_t majority_index = followers_.get_quorum_value(
      state_.get_majority(), &Progress::match_index);
  const uint64_t covered_index = std::max(state_.commit_index, raised_index_);
  if (majority_index > covered_index && grace_index_ <= covered_index) {
    grace_index_ = majority_index;
    grace_end_time_ = state_.now + state_.timing.watermark_grace;
  }
  if (state_.now < raise_time_) return;
  if (majority_index > covered_index &&
      (state_.now >= grace_end_time_ || is_lag_expected())) {
    COUNT_EVENT("raft.watermark_raised_for_commit");
    lagging_index_ = majority_index;
    raise_watermark(majority_index);
  } else if (state_.commit_index > raised_index_ &&
             state_.now >= refresh_time_) {
    raise_watermark(state_.commit_index);
  }
}

TimePoint Committer::get_next_deadline() const {
  return grace_index_ > state_.commit_index && grace_end_time_ > state_.now
             ? grace_end_time_
             : kNoDeadline;
}

void Committer::commit_through(uint64_t index) {
  if (index >= first_index_) {
    state_.commit_index = std::max(state_.commit_index, index);
  }
}

void Committer::commit_witnessed_entries() {
  for (const Witness& witness : witnesses_) {
    const uint64_t held_index = followers_.get_quorum_value(
        state_.get_majority(), [&](const Progress& progress) {
          return progress.answered_round >= witness.round ? progress.match_index
                                                          : 0;
        });
    commit_through(std::min(held_index, witness.index));
  }
  while (!witnesses_.empty() &&
         witnesses_.front().index <= state_.commit_index) {
    witnesses_.pop_front();
  }
}

// A member that is down, or still lacks an entry that outlasted its grace
// period, gets no further one.
bool Committer::is_lag_expected() const {
  for (size_t index = 0; index < kMaxMemberCount; ++index) {
    if (!state_.is_voter(index)) continue;
    const Progress& progress = followers_.get_progress(index);
    if (!progress.is_reachable || progress.match_index < lagging_index_) {
      return true;
    }
  }
  return false;
}

void Committer::raise_watermark(uint64_t index) {
  raise_time_ = kNoDeadline;
  refresh_time_ = state_.now + state_.timing.watermark_interval;
  state_.add_watermark_request(Watermark{state_.term, {state_.term, index}});
}

void Committer::complete_raise(const Watermark& watermark, bool is_successful) {
  raise_time_ = state_.now;
  if (!is_successful) {
    raise_time_ += state_.timing.heartbeat_interval;
    return;
  }
  raised_index_ = watermark.position.index;
  if (raised_index_ > state_.commit_index) {
    witnesses_.push_back({raised_index_, followers_.request_round()});
  }
}

}  // namespace arenafs::raft
