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

bool Election::is_log_verified() const {
  return state_.has_witness_answered ||
         count_votes(exclude_votes(quorum_, &Voter::is_recovering)) > 0;
}

std::string_view Election::get_wait_reason() const {
  if (has_watermark_failed_) {
    return "waiting for the block servers' watermark, or for the votes of all "
           "replicas";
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
  if (is_claimed_ || (is_unanimous() && (has_watermark_failed_ ||
                                         state_.now >= claim_deadline_))) {
    quorum_[state_.self_index] = state_.self;
    enter_phase(Phase::kConfirm);
  } else {
    request_watermark(Watermark{.claimed_term = term_});
  }
}

// A transitional configuration can be uncommitted, and one without a replica of
// the configuration file can come from a rollback. Other voters can then exist.
bool Election::is_unanimous() const {
  const Configuration& configuration = state_.get_configuration();
  const auto has_voted = [&](const GroupMember& member) {
    const std::optional<size_t> index = find_member(configuration, member.name);
    return index && votes_[*index];
  };
  return count_votes(votes_) == state_.voter_count &&
         allows_unanimous_quorum(configuration) &&
         std::ranges::all_of(state_.listed_members, has_voted);
}

bool Election::validate_votes() {
  const size_t majority = state_.get_majority();
  Votes recovered_votes = exclude_votes(votes_, &Voter::is_recovering);
  if (count_votes(recovered_votes) >= majority) {
    quorum_ = std::move(recovered_votes);
    return true;
  }
  // A server that has replaced its LUNs with new ones answers with no claimed
  // term, also if other witnesses have succeeded it.
  const bool is_watermark_missing =
      state_.watermark.claimed_term == 0 && state_.log.get_last().term > 0;
  if (has_read_watermark_ && (!is_watermark_missing || is_unanimous())) {
    COUNT_EVENT("raft.election_validated_by_watermark");
    return true;
  }
  // The most complete log of all wins, unless a majority may have lost entries.
  if (has_watermark_failed_ && is_unanimous() &&
      count_votes(exclude_votes(votes_, &Voter::is_incomplete)) >
          state_.voter_count - majority) {
    COUNT_EVENT("raft.election_validated_by_all_votes");
    quorum_ = votes_;
    return true;
  }
  if (is_eligible_quorum(votes_, majority) && state_.now >= read_time_) {
    quorum_ = votes_;
    request_watermark(std::nullopt);
  }
  return false;
}

void Election::request_watermark(std::optional<Watermark> raised_value) {
  TimePoint& request_time = raised_value ? claim_time_ : read_time_;
  if (state_.now < request_time) return;
  request_time = kNoDeadline;
  state_.add_watermark_request(raised_value);
}

void Election::complete_watermark_request(const WatermarkRequest& request,
                                          const WatermarkResponse& response) {
  if (response.stored_value) {
    (request.raised_value ? is_claimed_ : has_read_watermark_) = true;
    return;
  }
  // Another election would only queue its claim behind this one.
  if (response.is_pending) {
    deadline_ = compute_vote_deadline();
    claim_time_ = state_.now + kPendingRaiseInterval;
    return;
  }
  has_watermark_failed_ = true;
  (request.raised_value ? claim_time_ : read_time_) =
      state_.now + state_.timing.heartbeat_interval;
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
