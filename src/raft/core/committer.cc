#include "raft/core/committer.h"

#include "base/counter.h"

namespace arenafs::raft {

using Progress = Followers::Progress;

Committer::Committer(CoreState& state, Followers& followers)
    : state_(state),
      followers_(followers),
      first_index_(state.log.get_last().index),
      received_index_(first_index_ - 1),
      raised_index_(received_index_) {}

void Committer::advance_state() {
  commit_witnessed_entries();
  if (allows_unanimous_quorum(state_.get_configuration())) {
    commit_unanimous_entries();
  }
  if (state_.now >= request_time_) request_watermark();
}

TimePoint Committer::get_next_deadline() const {
  const TimePoint deadline = std::max(request_time_, refresh_time_);
  return deadline > state_.now ? deadline : kNoDeadline;
}

void Committer::commit_through(uint64_t index) {
  if (index >= first_index_) {
    state_.commit_index = std::max(state_.commit_index, index);
  }
}

uint64_t Committer::get_witnessed_index(const Witness& witness) const {
  const uint64_t held_index = followers_.get_quorum_value(
      state_.get_majority(), [&](const Progress& progress) {
        return progress.answered_round >= witness.round ? progress.match_index
                                                        : 0;
      });
  return std::min(held_index, witness.index);
}

void Committer::commit_witnessed_entries() {
  for (const Witness& witness : witnesses_) {
    commit_through(get_witnessed_index(witness));
  }
  while (!witnesses_.empty() &&
         witnesses_.front().index <= state_.commit_index) {
    witnesses_.pop_front();
  }
}

void Committer::commit_unanimous_entries() {
  const uint64_t unanimous_index =
      followers_.get_quorum_value(state_.voter_count, &Progress::match_index);
  if (unanimous_index <= state_.commit_index) return;
  if (state_.unverified_position ||
      (silence_start_time_ &&
       state_.now - *silence_start_time_ >= state_.timing.election_timeout)) {
    COUNT_EVENT("raft.committed_without_watermark");
    commit_through(unanimous_index);
    return;
  }
  commit_through(
      std::min(unanimous_index, get_witnessed_index(pending_witness_)));
  if (pending_witness_.index <= state_.commit_index &&
      received_index_ > std::max(state_.commit_index, raised_index_)) {
    pending_witness_ = {received_index_, followers_.request_round()};
  }
}

void Committer::request_watermark() {
  std::optional<Watermark> raised_value;
  // A raise would overwrite the position that can refute an unverified log.
  if (!state_.unverified_position) {
    const uint64_t index =
        std::max({state_.commit_index, received_index_,
                  followers_.get_quorum_value(state_.get_majority(),
                                              &Progress::match_index)});
    if (index < first_index_ ||
        (index == received_index_ && state_.now < refresh_time_)) {
      return;
    }
    if (index > state_.commit_index) {
      COUNT_EVENT("raft.watermark_raised_for_commit");
    }
    raised_value = Watermark{state_.term, {state_.term, index}};
    if (!silence_start_time_) silence_start_time_ = state_.now;
  }
  request_time_ = kNoDeadline;
  state_.add_watermark_request(raised_value);
}

void Committer::complete_watermark_request(const WatermarkRequest& request,
                                           const WatermarkResponse& response) {
  request_time_ = state_.now;
  if (request.raised_value && (response.stored_value || response.is_pending)) {
    silence_start_time_.reset();
    received_index_ = request.raised_value->position.index;
    refresh_time_ =
        state_.now + (response.is_pending ? kPendingRaiseInterval
                                          : state_.timing.watermark_interval);
  } else if (request.raised_value || state_.unverified_position) {
    request_time_ += state_.timing.heartbeat_interval;
  }
  if (!request.raised_value) return;
  const LogPosition durable =
      response.stored_value.value_or(response.observations.durable).position;
  if (durable.term != state_.term || durable.index <= raised_index_) return;
  raised_index_ = std::min(durable.index, request.raised_value->position.index);
  if (raised_index_ > state_.commit_index) {
    witnesses_.push_back({raised_index_, followers_.request_round()});
  }
}

}  // namespace arenafs::raft
