#include "raft/core/core.h"

#include "base/counter.h"
#include "base/store_epoch.h"

namespace arenafs::raft {
namespace {

// The driver calls set_time() at least once per heartbeat interval. A gap of
// this many intervals is a pause.
constexpr int kPauseIntervalCount = 3;

}  // namespace

Core::Core(const CoreOptions& options, StoredState stored_state, TimePoint now)
    : options_(options),
      state_{.timing = options.timing,
             .name = options.name,
             .listed_members = options.members,
             .self = {options.incarnation, true, stored_state.is_incomplete},
             .log = Log(std::move(stored_state.terms)),
             .configurations = std::move(stored_state.configurations),
             .term = stored_state.term,
             .durable_term = stored_state.term,
             .commit_index = stored_state.snapshot_position.index},
      random_(options.incarnation),
      last_real_time_(now),
      applied_index_(state_.commit_index) {
  add_base_configuration(state_.commit_index,
                         stored_state.snapshot_configuration);
  if (state_.self.is_incomplete) wait_reason_ = kIncompleteWaitReason;
  // Zero stands for "never" in the times of the core.
  state_.now += 1h;
  election_time_ =
      state_.now + state_.timing.heartbeat_interval * state_.self_index / 4;
  deferral_deadline_ = election_time_ + 3 * state_.timing.election_timeout;
}

void Core::add_base_configuration(
    uint64_t index, const std::optional<Configuration>& configuration) {
  if (configuration) {
    state_.configurations.add_base(index, *configuration);
  } else {
    state_.configurations.add_base(
        0, make_founding_configuration(options_.members, options_.witnesses));
  }
  state_.update_membership();
}

uint64_t Core::get_backlog_size() const {
  return state_.log.get_size_after(
      std::min(applied_index_, state_.log.get_durable_index()));
}

std::string Core::get_recovery_reason() const {
  if (leader_name_.empty() && has_epoch_ended() && !state_.self.is_incomplete) {
    return fmt::format(
        "a restore has ended store epoch {}: waiting for a restored replica",
        get_store_epoch(state_.log.get_last().term));
  }
  if (!state_.self.is_recovering &&
      !(leader_name_.empty() && state_.is_behind_watermark())) {
    if (!is_replaying_ || !is_apply_lagging_) return "";
    return fmt::format("applying the log: index={} of {}", applied_index_,
                       state_.commit_index);
  }
  if (!leader_name_.empty() && recovery_index_) {
    return fmt::format("catching up from the leader: index={} of {}",
                       get_match_index(), *recovery_index_);
  }
  if (!leader_name_.empty()) {
    return "waiting for the leader to confirm a majority without this replica";
  }
  const LogPosition last = state_.log.get_last();
  const LogPosition required = state_.watermark.position;
  if (state_.is_behind_watermark()) {
    return fmt::format(
        "the log ends at term={} index={}: waiting for a replica that has "
        "reached the watermark, term={} index={}",
        last.term, last.index, required.term, required.index);
  }
  return std::string(wait_reason_);
}

void Core::set_time(TimePoint now) {
  Duration elapsed = now - std::exchange(last_real_time_, now);
  if (elapsed >= state_.timing.heartbeat_interval * kPauseIntervalCount) {
    COUNT_EVENT("raft.own_pause_detected");
    elapsed = state_.timing.heartbeat_interval;
    if (leadership_) leadership_->record_pause();
  }
  state_.now += elapsed;
}

void Core::advance_state() {
  if (!election_ && !leadership_ && state_.now >= get_campaign_time()) {
    start_election(/*skip_pre_vote=*/false);
  }
  if (election_) advance_election();
  if (leadership_) {
    if (is_apply_lagging_ && applied_index_ < leadership_->get_first_index())
      leadership_->handle_pending_replay();
    leadership_->advance_state();
    if (leadership_->must_step_down()) {
      COUNT_EVENT("raft.leader_stepped_down");
      become_follower(state_.term);
      election_time_ = state_.now + state_.timing.heartbeat_interval;
    }
  }
  finish_recovery();
}

Duration Core::get_next_timeout() const {
  const TimePoint deadline = leadership_ ? leadership_->get_next_deadline()
                             : election_ ? kNoDeadline
                                         : get_campaign_time();
  return std::min(deadline - state_.now, state_.timing.heartbeat_interval);
}

// A replica that could serve at once gets the first attempt.
TimePoint Core::get_campaign_time() const {
  return election_time_ +
         (is_apply_lagging_ ? state_.timing.election_timeout : Duration(0));
}

// A replica replays its log only once it knows the commit index, so it cannot
// measure that lag before an election. Its first campaign therefore waits for
// the election timer of a peer that can serve at once.
bool Core::must_defer_campaign(const wire::Response& response) const {
  return state_.self.is_recovering && state_.now < deferral_deadline_ &&
         election_->get_phase() == Election::Phase::kPreVote &&
         !response.is_recovering() && !response.is_apply_lagging() &&
         !response.is_disk_stalled();
}

void Core::reset_election_timer() {
  const Duration timeout = state_.timing.election_timeout;
  election_time_ = state_.now + timeout + timeout * (random_() % 256) / 512;
}

void Core::become_follower(uint64_t term) {
  if (election_ || leadership_) reset_election_timer();
  if (term > state_.term || leadership_) {
    leader_name_.clear();
    recovery_index_.reset();
    accepted_index_ = 0;
  }
  if (term > state_.term) state_.voted_incarnation = 0;
  // The end of a store epoch must outlive this process.
  if (get_store_epoch(term) > get_store_epoch(state_.term)) {
    state_.voted_term = term;
  }
  state_.term = term;
  election_.reset();
  leadership_.reset();
}

void Core::record_contact(const std::string& name) {
  become_follower(state_.term);
  contact_name_ = name;
  contact_time_ = state_.now;
  reset_election_timer();
}

// Shorter than the election timeout, because the followers of a failed leader
// received their last messages at different times.
bool Core::has_recent_contact() const {
  return !contact_name_.empty() &&
         state_.now - contact_time_ < state_.timing.election_timeout * 4 / 5;
}

bool Core::has_epoch_ended() const {
  return get_store_epoch(state_.term) >
         get_store_epoch(state_.log.get_last().term);
}

bool Core::can_campaign() const {
  // A log that a restore has superseded must not win a term of the new epoch.
  if (has_epoch_ended()) return false;
  // Its configuration file does not define an existing group.
  if (state_.self.is_incomplete &&
      state_.configurations.get_latest_index() == 0)
    return false;
  return !is_stopped_ && state_.is_voter(state_.self_index) &&
         !state_.is_behind_watermark() &&
         (!state_.write_start_time || state_.now - *state_.write_start_time <
                                          state_.timing.election_timeout);
}

void Core::start_election(bool skip_pre_vote) {
  reset_election_timer();
  leader_name_.clear();
  if (can_campaign()) election_.emplace(state_, skip_pre_vote);
}

void Core::advance_election() {
  election_->advance_state();
  wait_reason_ = election_->get_wait_reason();
  if (election_->get_phase() == Election::Phase::kWon) {
    COUNT_EVENT("raft.election_won");
    leadership_.emplace(state_, election_->get_quorum());
    election_.reset();
    leader_name_ = state_.name;
    recovery_index_ = accepted_index_ = leadership_->get_first_index();
  } else if (election_->get_phase() == Election::Phase::kLost) {
    // After a real defeat, another member gets the time to campaign.
    const bool can_retry = state_.term < election_->get_term() ||
                           (state_.watermark.claimed_term > state_.term);
    become_follower(state_.term);
    if (can_retry) election_time_ = state_.now;
  }
}

uint64_t Core::get_match_index() const {
  return std::min(accepted_index_, state_.log.get_durable_index());
}

void Core::finish_recovery() {
  if (state_.self.is_recovering && recovery_index_ &&
      get_match_index() >= *recovery_index_) {
    COUNT_EVENT("raft.recovery_finished");
    state_.self.is_recovering = state_.self.is_incomplete = false;
  }
}

bool Core::accepts_sender(const std::string& sender_name,
                          const wire::Request& request) const {
  const Configuration& committed =
      *state_.configurations.get_configuration(state_.commit_index);
  // A restore founds a new group.
  if (get_store_epoch(request.term()) >
      get_store_epoch(state_.log.get_last().term)) {
    return true;
  }
  return state_.configurations.get_latest_index() == 0 ||
         find_member(state_.get_configuration(), sender_name).has_value() ||
         request.configuration_version() > committed.version() ||
         find_member(committed, sender_name).has_value();
}

wire::Response Core::handle_request(const std::string& sender_name,
                                    wire::Request& request) {
  wire::Response response;
  if (request.vote().is_pre_vote()) {
    if (grant_pre_vote(sender_name, request)) {
      response.set_outcome(wire::Response::ACCEPTED);
    }
  } else if (request.term() >= state_.term) {
    if (request.term() > state_.term) become_follower(request.term());
    if (!request.has_vote()) {
      handle_leader_request(sender_name, request, response);
    } else if (grant_vote(sender_name, request.vote())) {
      response.set_outcome(wire::Response::PENDING);
    }
  }
  response.set_term(state_.term);
  refresh_response(request, response);
  return response;
}

void Core::refresh_response(const wire::Request& request,
                            wire::Response& response) const {
  if (response.term() != state_.term) {
    response.set_outcome(wire::Response::REFUSED);
  } else if (response.outcome() == wire::Response::PENDING &&
             (request.has_vote()
                  ? state_.durable_term >= state_.term
                  : get_match_index() >= response.accepted_index())) {
    response.set_outcome(wire::Response::ACCEPTED);
  }
  response.set_term(state_.term);
  response.set_incarnation(state_.self.incarnation);
  response.set_is_recovering(state_.self.is_recovering);
  response.set_is_incomplete(state_.self.is_incomplete);
  response.set_match_index(get_match_index());
  response.set_is_disk_stalled(state_.is_disk_stalled());
  response.set_is_apply_lagging(is_apply_lagging_);
}

bool Core::grant_pre_vote(const std::string& sender_name,
                          const wire::Request& request) {
  const bool supports_another =
      leadership_ || (election_ && election_->is_collecting_votes()) ||
      (has_recent_contact() && contact_name_ != sender_name);
  return !supports_another && request.term() > state_.term &&
         decode_position(request.vote().last()) >= state_.log.get_last();
}

bool Core::grant_vote(const std::string& sender_name, const wire::Vote& vote) {
  // Only one member campaigns in a term, but a rollback can make it repeat one.
  const bool is_term_unused = state_.voted_incarnation == 0 &&
                              state_.term > state_.durable_term &&
                              state_.term > followed_term_;
  if (!is_term_unused &&
      state_.voted_incarnation != vote.candidate_incarnation()) {
    return false;
  }
  if (decode_position(vote.last()) < state_.log.get_last()) return false;
  state_.voted_incarnation = vote.candidate_incarnation();
  state_.voted_term = state_.term;
  record_contact(sender_name);
  return true;
}

void Core::handle_leader_request(const std::string& sender_name,
                                 wire::Request& request,
                                 wire::Response& response) {
  record_contact(sender_name);
  leader_name_ = sender_name;
  followed_term_ = state_.term;
  response.set_outcome(wire::Response::ACCEPTED);
  if (request.has_append()) handle_append(*request.mutable_append(), response);
  state_.commit_index = std::max(
      state_.commit_index, std::min(request.commit_index(), accepted_index_));
  const wire::Heartbeat& heartbeat = request.heartbeat();
  if (heartbeat.follower_incarnation() == state_.self.incarnation) {
    recovery_index_ = heartbeat.recovery_index();
    finish_recovery();
  }
  if (heartbeat.must_campaign()) start_election(/*skip_pre_vote=*/true);
}

// Uncommitted entries do not count, since only more entries can commit them.
bool Core::is_backlog_full() const {
  const Log& log = state_.log;
  const uint64_t unapplied_size = log.get_size_after(applied_index_) -
                                  log.get_size_after(state_.commit_index);
  return std::max(unapplied_size, log.get_size_after(log.get_durable_index())) >
         options_.max_backlog_size;
}

void Core::handle_append(wire::EntryBatch& batch, wire::Response& response) {
  Log& log = state_.log;
  const LogPosition previous = decode_position(batch.previous());
  if (is_backlog_full()) {
    COUNT_EVENT("raft.append_refused");
    response.set_outcome(wire::Response::REFUSED);
    return;
  }
  if (!log.matches(previous)) {
    const TermMap& terms = log.get_terms();
    response.set_outcome(wire::Response::MISMATCH);
    encode_position(terms.get_position(std::max(terms.find_last_index(previous),
                                                terms.get_base().index)),
                    *response.mutable_hint());
    return;
  }
  uint64_t index = previous.index;
  for (wire::Entry& entry : *batch.mutable_entries()) {
    if (log.matches({entry.term(), ++index})) continue;
    if (index <= state_.commit_index) {
      COUNT_EVENT("raft.committed_entry_conflicted");
      response.set_outcome(wire::Response::REFUSED);
      return;
    }
    if (index <= log.get_last().index) {
      COUNT_EVENT("raft.log_truncated");
      log.truncate_after(index - 1);
      state_.configurations.truncate_after(index - 1);
      state_.update_membership();
    }
    log.append_entry(entry.term(), std::move(*entry.mutable_command()));
    if (entry.has_configuration()) {
      state_.configurations.add_configuration(index, entry.configuration());
      state_.update_membership();
    }
  }
  accepted_index_ = std::max(accepted_index_, index);
  response.set_outcome(wire::Response::PENDING);
  response.set_accepted_index(index);
}

void Core::handle_response(const PeerRequest& request,
                           const wire::Response* response) {
  const bool is_current = request.activity_id == state_.activity_id;
  // A pre-vote is for a term above the current one.
  const bool is_below_pre_vote = response != nullptr &&
                                 request.message.vote().is_pre_vote() &&
                                 response->term() < request.message.term();
  if (response != nullptr && response->term() > state_.term &&
      !is_below_pre_vote) {
    const bool was_pre_vote =
        election_ && election_->get_phase() == Election::Phase::kPreVote;
    become_follower(response->term());
    if (was_pre_vote) election_time_ = state_.now;
  } else if (is_current && election_) {
    election_->handle_response(request, response);
    if (response != nullptr && must_defer_campaign(*response)) {
      become_follower(state_.term);
      election_time_ = deferral_deadline_;
    }
  } else if (is_current && leadership_) {
    leadership_->get_followers().handle_response(request, response);
  }
}

void Core::record_watermark(const Watermark& watermark) {
  state_.watermark = merge_watermarks(state_.watermark, watermark);
  const uint64_t store_epoch = get_store_epoch(state_.watermark.claimed_term);
  if (store_epoch > get_store_epoch(state_.term)) {
    COUNT_EVENT("raft.store_epoch_ended");
    become_follower(get_epoch_base(store_epoch));
  }
  if (leadership_ && (state_.watermark.claimed_term > state_.term ||
                      state_.is_behind_watermark())) {
    COUNT_EVENT("raft.leader_deposed_by_watermark");
    become_follower(state_.term);
  }
}

void Core::complete_watermark_request(const WatermarkRequest& request,
                                      const WatermarkResponse& response) {
  record_watermark(response.highest_value);
  if (request.activity_id != state_.activity_id) return;
  if (election_) {
    election_->complete_watermark_request(request, response);
  } else if (leadership_) {
    leadership_->get_committer().complete_watermark_request(request, response);
  }
}

bool Core::needs_write() const {
  return !state_.write_start_time &&
         (is_write_requested_ || state_.voted_term > state_.durable_term ||
          state_.log.get_last().index > state_.log.get_durable_index());
}

wire::LogRecord Core::begin_write() {
  wire::LogRecord record;
  record.set_term(written_term_ = state_.term);
  state_.log.begin_write(*record.mutable_batch());
  state_.configurations.annotate_entries(*record.mutable_batch());
  state_.write_start_time = state_.now;
  is_write_requested_ = false;
  return record;
}

void Core::complete_write() {
  state_.durable_term = written_term_;
  state_.log.complete_write();
  state_.write_start_time.reset();
  state_.log.evict_entries(applied_index_, options_.log_cache_size);
  finish_recovery();
}

void Core::record_applied_index(uint64_t index) {
  CHECK(index >= applied_index_ && index <= state_.commit_index);
  applied_index_ = index;
}

void Core::update_apply_lag(bool is_restoring) {
  const bool is_current =
      !is_restoring && applied_index_ == state_.commit_index;
  const bool is_overdue =
      state_.now - checkpoint_time_ >= state_.timing.stall_timeout;
  if (is_restoring || (is_replaying_ && state_.self.is_recovering)) {
    is_replaying_ = true;
    is_apply_lagging_ = !is_current;
  } else if (applied_index_ < checkpoint_index_) {
    is_apply_lagging_ |= is_overdue;
    return;
  } else if (is_current || (!is_overdue && is_checkpoint_timed_)) {
    is_replaying_ = is_apply_lagging_ = false;
  } else if (is_replaying_) {
    is_apply_lagging_ = true;
  }
  is_checkpoint_timed_ = !is_restoring && !state_.self.is_recovering;
  checkpoint_index_ = state_.commit_index;
  checkpoint_time_ = state_.now;
}

bool Core::restore_snapshot(LogPosition position,
                            const std::optional<Configuration>& configuration) {
  state_.commit_index = std::max(state_.commit_index, position.index);
  const bool replaces_log = !state_.log.matches(position);
  if (replaces_log) {
    become_follower(state_.term);
    state_.log.reset_to(position);
    state_.configurations = {};
    add_base_configuration(position.index, configuration);
    applied_index_ = position.index;
  }
  // A snapshot is committed, so it matches the log of every later leader.
  accepted_index_ = std::max(accepted_index_, position.index);
  return replaces_log;
}

uint64_t Core::compact_log(uint64_t index) {
  Log& log = state_.log;
  log.compact_through(
      std::min({index, applied_index_, log.get_durable_index()}));
  state_.configurations.compact_through(log.get_terms().get_base().index);
  return log.get_terms().get_base().index;
}

void Core::stop_participating() {
  is_stopped_ = true;
  become_follower(state_.term);
  leader_name_.clear();
}

}  // namespace arenafs::raft
