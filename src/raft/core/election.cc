#include "raft/core/election.h"

#include <algorithm>

#include "base/counter.h"

namespace arenafs::raft {
namespace {

// The limit of the steps after the pre-vote, in election timeouts. It leaves
// time for slow disks; an election that cannot succeed ends earlier.
constexpr int kVoteTimeoutFactor = 6;

size_t count_votes(const Votes& votes) {
  return std::ranges::count_if(
      votes, [](const auto& vote) { return vote.has_value(); });
}

// Returns `votes` without those for which `flag` is set.
Votes exclude_votes(Votes votes, bool Voter::*flag) {
  for (std::optional<Voter>& vote : votes) {
    if (vote && (*vote).*flag) vote.reset();
  }
  return votes;
}

// An entry that every member held is not in the watermark, so some voter must
// not be known to have lost it.
bool is_eligible_quorum(const Votes& votes, size_t majority) {
  return count_votes(votes) >= majority &&
         count_votes(exclude_votes(votes, &Voter::is_incomplete)) > 0;
}

// Each member has its own residue class of terms, so votes never split.
uint64_t choose_term(const CoreState& state) {
  uint64_t term = std::max(state.term, state.watermark.claimed_term) + 1;
  while (term % kMaxMemberCount != state.self_index) ++term;
  return term;
}

}  // namespace

Election::Election(CoreState& state, bool skip_pre_vote)
    : state_(state),
      term_(choose_term(state)),
      deadline_(state.now + state.timing.election_timeout) {
  ++state_.activity_id;
  enter_phase(Phase::kPreVote);
  if (skip_pre_vote) enter_term();
}

bool Election::is_collecting_votes() const {
  return phase_ != Phase::kPreVote && state_.durable_term >= term_;
}

std::string_view Election::get_wait_reason() const {
  if (has_watermark_failed_) {
    return "waiting for the block servers of the LUNs that store the watermark";
  }
  if (needs_every_voter_) {
    return "waiting for every replica, because an absent one can hold the only "
           "copy of an entry: start it, with an empty directory if necessary";
  }
  if (count_votes(exclude_votes(votes_, &Voter::is_incomplete)) == 0) {
    return kIncompleteWaitReason;
  }
  return "waiting for a leader, or for the votes of a majority";
}

void Election::enter_phase(Phase phase) {
  phase_ = phase;
  peers_.assign(kMaxMemberCount, {});
  votes_.assign(kMaxMemberCount, std::nullopt);
  votes_[state_.self_index] = state_.self;
}

void Election::enter_term() {
  COUNT_EVENT("raft.election_started");
  state_.term = state_.voted_term = term_;
  state_.voted_incarnation = state_.self.incarnation;
  deadline_ = kNoDeadline;
  enter_phase(Phase::kVote);
}

void Election::advance_state() {
  if (phase_ == Phase::kPreVote &&
      is_eligible_quorum(votes_, state_.get_majority())) {
    enter_term();
  }
  if (phase_ == Phase::kVote) {
    // A candidate whose disk is stalled must not disturb the others.
    if (state_.durable_term < term_) return;
    deadline_ = std::min(deadline_, compute_vote_deadline());
    advance_vote();
  }
  if (phase_ == Phase::kConfirm &&
      count_votes(votes_) == count_votes(quorum_)) {
    phase_ = Phase::kWon;
  } else if (state_.now >= deadline_ || has_lost_majority()) {
    phase_ = Phase::kLost;
  }
  if (phase_ < Phase::kWon) send_requests();
}

TimePoint Election::compute_vote_deadline() const {
  return state_.now + state_.timing.election_timeout * kVoteTimeoutFactor;
}

void Election::advance_vote() {
  // The answer of any one witness is a lower bound, also that to the claim.
  const bool is_term_taken = is_validated_
                                 ? state_.watermark.claimed_term > term_
                                 : state_.watermark.claimed_term >= term_;
  if (is_term_taken || state_.is_behind_watermark()) {
    COUNT_EVENT("raft.election_behind_watermark");
    phase_ = Phase::kLost;
    return;
  }
  if (!is_validated_) is_validated_ = validate_votes();
  if (!is_validated_) return;
  claim_deadline_ = std::min(claim_deadline_,
                             state_.now + state_.timing.election_timeout / 2);
  if (is_claimed_ || can_replace_claim()) {
    if (!is_claimed_) quorum_ = votes_;
    quorum_[state_.self_index] = state_.self;
    enter_phase(Phase::kConfirm);
  } else {
    request_watermark(Watermark{.claimed_term = term_});
  }
}

bool Election::can_replace_claim() const {
  const Configuration& configuration = state_.get_configuration();
  const bool has_waited = configuration.witnesses().empty() ||
                          has_watermark_failed_ ||
                          state_.now >= claim_deadline_;
  return is_unanimous(votes_) &&
         (has_fallback_claim_ ||
          (has_waited && can_commit_without_raise(configuration)));
}

// A change of the voters can be uncommitted, and a configuration without a
// replica of the configuration file can come from a rollback. Other voters can
// then exist.
bool Election::is_unanimous(const Votes& votes) const {
  const Configuration& configuration = state_.get_configuration();
  const auto has_voted = [&](const GroupMember& member) {
    const std::optional<size_t> index = find_member(configuration, member.name);
    // Without witnesses, no other quorum could finish the addition of a
    // learner.
    return index && (votes[*index] || configuration.witnesses().empty());
  };
  const bool has_fixed_voters = !configuration.is_transitional() ||
                                configuration.keeps_voters() ||
                                configuration.witnesses().empty();
  return count_votes(votes) == state_.voter_count && has_fixed_voters &&
         std::ranges::all_of(state_.listed_members, has_voted);
}

bool Election::validate_votes() {
  if (state_.get_configuration().witnesses().empty()) {
    needs_every_voter_ = !is_unanimous(votes_);
    return !needs_every_voter_ &&
           is_eligible_quorum(votes_, state_.voter_count);
  }
  const size_t majority = state_.get_majority();
  Votes recovered_votes = exclude_votes(votes_, &Voter::is_recovering);
  if (count_votes(recovered_votes) >= majority) {
    quorum_ = std::move(recovered_votes);
    return true;
  }
  if (is_read_sufficient_) return true;
  if (is_eligible_quorum(votes_, majority) && state_.now >= read_time_) {
    quorum_ = votes_;
    request_watermark(std::nullopt);
  }
  return false;
}

bool Election::validate_read(const WatermarkResponse& response) {
  if (response.quorum_value) {
    // Every voter has held the entries that the watermark lacks.
    needs_every_voter_ =
        state_.watermark.may_lag && count_votes(quorum_) < state_.voter_count &&
        count_votes(exclude_votes(quorum_, &Voter::is_recovering)) == 0;
    if (needs_every_voter_) {
      COUNT_EVENT("raft.election_awaited_every_voter");
      return false;
    }
    COUNT_EVENT("raft.election_validated_by_watermark");
    return true;
  }
  // The most complete log of all wins, unless a majority may have lost entries.
  if (response.fallback_value && is_unanimous(quorum_) &&
      count_votes(exclude_votes(quorum_, &Voter::is_incomplete)) >
          state_.voter_count - state_.get_majority()) {
    COUNT_EVENT("raft.election_validated_by_all_votes");
    return true;
  }
  return false;
}

void Election::request_watermark(std::optional<Watermark> raised_value) {
  TimePoint& request_time = raised_value ? claim_time_ : read_time_;
  if (state_.now < request_time) return;
  request_time = kNoDeadline;
  // A raise that missed the read can commit unless it finds the claim.
  state_.add_watermark_request(
      raised_value, /*must_reload=*/raised_value && is_read_sufficient_);
}

void Election::complete_watermark_request(const WatermarkRequest& request,
                                          const WatermarkResponse& response) {
  has_watermark_failed_ = !response.quorum_value;
  const TimePoint retry_time = state_.now + state_.timing.heartbeat_interval;
  if (!request.raised_value) {
    read_time_ = retry_time;
    if (!is_validated_) is_read_sufficient_ = validate_read(response);
    return;
  }
  claim_time_ = retry_time;
  const auto has_claim = [this](const std::optional<Watermark>& value) {
    return value && value->claimed_term >= term_;
  };
  is_claimed_ = has_claim(response.quorum_value);
  has_fallback_claim_ = has_claim(response.fallback_value);
  // The array is slow. Another election would queue its claim behind this one.
  if ((response.quorum_value && !is_claimed_) ||
      (response.fallback_value && !has_fallback_claim_)) {
    deadline_ = compute_vote_deadline();
  }
}

bool Election::has_lost_majority() const {
  if (phase_ == Phase::kPreVote) return false;
  const size_t refusal_count =
      std::ranges::count(peers_, true, &Peer::has_refused);
  return refusal_count > (phase_ == Phase::kConfirm
                              ? 0
                              : state_.voter_count - state_.get_majority());
}

// A member that has voted is asked again too, which holds back its own timer.
void Election::send_requests() {
  for (size_t index = 0; index < kMaxMemberCount; ++index) {
    Peer& peer = peers_[index];
    if (index == state_.self_index || !state_.is_voter(index) ||
        peer.is_in_flight || state_.now < peer.send_time ||
        (phase_ == Phase::kConfirm && !quorum_[index])) {
      continue;
    }
    peer.is_in_flight = true;
    peer.send_time = state_.now + state_.timing.heartbeat_interval;
    wire::Request& message =
        state_.add_request(index, static_cast<uint64_t>(phase_)).message;
    message.set_term(term_);
    wire::Vote& vote = *message.mutable_vote();
    vote.set_is_pre_vote(phase_ == Phase::kPreVote);
    vote.set_candidate_incarnation(state_.self.incarnation);
    encode_position(state_.log.get_last(), *vote.mutable_last());
  }
}

void Election::handle_response(const PeerRequest& request,
                               const wire::Response* response) {
  if (request.sequence != static_cast<uint64_t>(phase_)) return;
  const size_t index = request.member_index;
  Peer& peer = peers_[index];
  peer.is_in_flight = false;
  peer.has_refused = response == nullptr ||
                     response->outcome() == wire::Response::REFUSED ||
                     (phase_ == Phase::kConfirm &&
                      response->incarnation() != quorum_[index]->incarnation);
  if (!peer.has_refused && response->outcome() == wire::Response::ACCEPTED) {
    votes_[index] = Voter{response->incarnation(), response->is_recovering(),
                          response->is_incomplete()};
  }
}

}  // namespace arenafs::raft
