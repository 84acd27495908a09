#include "raft/core/committer.h"

#include "base/counter.h"

namespace arenafs::raft {
namespace {

// Raises overlap, so that an entry waits for a fraction of the previous one.
constexpr int kOverlappingRaiseCount = 4;
constexpr size_t kMaxRaiseCount = 8;
constexpr Duration kMinOverlapInterval = 1ms;
constexpr Duration kReloadRetryInterval = 5s;

}  // namespace

using Progress = Followers::Progress;

Committer::Committer(CoreState& state, Followers& followers)
    : state_(state),
      followers_(followers),
      first_index_(state.log.get_last().index),
      raised_index_(first_index_ - 1) {}

void Committer::advance_state() {
  commit_raised_entries();
  commit_unanimous_entries();
  update_last_voter_wait();
  request_raise();
  const uint64_t last_index = state_.log.get_last().index;
  majority_timer_.record_progress(
      last_index, get_held_index(state_.get_majority()), state_.now);
  all_voters_timer_.record_progress(
      last_index, get_held_index(state_.voter_count), state_.now);
  commit_timer_.record_progress(last_index, state_.commit_index, state_.now);
}

uint64_t Committer::get_held_index(size_t voter_count) const {
  return followers_.get_quorum_value(voter_count, &Progress::match_index);
}

TimePoint Committer::get_next_deadline() const { return next_raise_time_; }

void Committer::commit_through(uint64_t index) {
  if (index >= first_index_) {
    settled_index_ = std::max(settled_index_, index);
    state_.commit_index = std::max(state_.commit_index, index);
  }
}

void Committer::commit_raised_entries() {
  for (const DurableRaise& raise : durable_raises_) {
    const uint64_t held_index = followers_.get_quorum_value(
        raise.needs_every_voter ? state_.voter_count : state_.get_majority(),
        [&](const Progress& progress) {
          return progress.answered_round >= raise.round ? progress.match_index
                                                        : 0;
        });
    commit_through(std::min(held_index, raise.index));
  }
  std::erase_if(durable_raises_, [this](const DurableRaise& raise) {
    return raise.index <= settled_index_;
  });
}

void Committer::commit_unanimous_entries() {
  const Configuration& configuration = state_.get_configuration();
  if (!can_commit_without_raise(configuration)) return;
  const uint64_t index = get_held_index(state_.voter_count);
  if (index < first_index_) return;
  if (index > state_.commit_index) {
    COUNT_EVENT("raft.committed_without_watermark");
    state_.commit_index = index;
  }
  if (can_omit_raise(configuration)) commit_through(index);
}

void Committer::update_last_voter_wait() {
  const uint64_t unanimous_index = get_held_index(state_.voter_count);
  if (awaited_index_ > unanimous_index) return;
  if (awaited_index_ != 0)
    was_last_voter_late_ = state_.now > last_voter_deadline_;
  const uint64_t majority_index = get_held_index(state_.get_majority());
  awaited_index_ = majority_index > unanimous_index ? majority_index : 0;
  last_voter_deadline_ = state_.now + state_.timing.last_voter_timeout;
}

TimePoint Committer::schedule_raise(uint64_t majority_index) const {
  const bool is_awaited =
      majority_index >
      std::max({settled_index_, raised_index_, requested_index_});
  TimePoint raise_time = is_awaited ? state_.now : kNoDeadline;
  if (is_awaited && can_omit_raise(state_.get_configuration()) &&
      !was_last_voter_late_) {
    raise_time = last_voter_deadline_;
  }
  if (raise_count_ == 0) return std::min(raise_time, refresh_time_);
  return raise_count_ < kMaxRaiseCount ? std::max(raise_time, overlap_time_)
                                       : kNoDeadline;
}

// A claim and a raise each need half of the witnesses, so only an odd number
// makes them meet on one LUN. A transition keeps the round, as in the model.
bool Committer::should_reload() const {
  const Configuration& configuration = state_.get_configuration();
  return configuration.witnesses_size() % 2 == 1 &&
         !configuration.is_transitional() && state_.now >= reload_retry_time_ &&
         followers_.has_long_round_trip();
}

void Committer::request_raise() {
  next_raise_time_ = kNoDeadline;
  const uint64_t index = std::max({state_.commit_index, raised_index_,
                                   get_held_index(state_.get_majority())});
  if (index < first_index_) return;
  const TimePoint raise_time = std::max(retry_time_, schedule_raise(index));
  if (state_.now < raise_time) {
    next_raise_time_ = raise_time;
    return;
  }
  const bool is_for_commit = index > state_.commit_index;
  if (is_for_commit) COUNT_EVENT("raft.watermark_raised_for_commit");
  ++raise_count_;
  requested_index_ = index;
  overlap_time_ =
      state_.now +
      std::max(kMinOverlapInterval, raise_duration_ / kOverlappingRaiseCount);
  const bool may_lag =
      state_.configurations.get_configuration(index)->may_lag();
  state_.add_watermark_request(
      Watermark{state_.term, {state_.term, index}, may_lag},
      /*must_reload=*/is_for_commit && should_reload());
}

void Committer::complete_watermark_request(const WatermarkRequest& request,
                                           const WatermarkResponse& response) {
  --raise_count_;
  const TimePoint start_time = request.start_time;
  raise_duration_ = state_.now - start_time;
  process_metrics.mutation_stages.raise.record_duration(raise_duration_);
  refresh_time_ =
      std::max(refresh_time_, start_time + state_.timing.watermark_interval);
  if (response.quorum_value &&
      covers_watermark(*response.quorum_value, *request.raised_value)) {
    successful_raise_time_ = std::max(successful_raise_time_, start_time);
  } else {
    retry_time_ =
        std::max(retry_time_, start_time + state_.timing.heartbeat_interval);
    requested_index_ = 0;
    if (request.must_reload)
      reload_retry_time_ = state_.now + kReloadRetryInterval;
    record_durable_raise(request, response.fallback_value,
                         /*needs_every_voter=*/true);
  }
  record_durable_raise(request, response.quorum_value,
                       /*needs_every_voter=*/false);
}

void Committer::record_durable_raise(const WatermarkRequest& request,
                                     const std::optional<Watermark>& value,
                                     bool needs_every_voter) {
  if (!value || value->position.term != state_.term) return;
  const uint64_t index =
      std::min(value->position.index, request.raised_value->position.index);
  if (index <= raised_index_) return;
  if (!needs_every_voter) {
    raised_index_ = index;
  } else if (!durable_raises_.empty() &&
             index <= durable_raises_.back().index) {
    return;
  }
  if (index <= settled_index_) return;
  const bool needs_round = needs_every_voter || !request.must_reload;
  if (!needs_round) COUNT_EVENT("raft.raise_confirmed_by_reload");
  durable_raises_.push_back(
      {index, needs_round ? followers_.request_round() : 0, needs_every_voter});
}

}  // namespace arenafs::raft
