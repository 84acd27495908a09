#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "raft/core/core_state.h"

namespace arenafs::raft {

inline constexpr std::string_view kIncompleteWaitReason =
    "the directory is empty or damaged: waiting for a replica with a complete "
    "log";

// Indexed by member. An empty element has not voted.
using Votes = std::vector<std::optional<Voter>>;

// One attempt to become the leader. After a pre-vote it has four steps:
//
// 1. Collect durable votes.
// 2. Validate them. A majority of recovered voters is enough. Otherwise the
//    watermark is read, since a voter may have forgotten terms and entries. If
//    it may lag, one recovered voter or every voter is needed too.
// 3. Claim the term in the watermark, so that forgotten votes cannot elect a
//    later leader in this term or a lower one. If every voter has voted and
//    can_commit_without_raise(), the array delays the election for a bounded
//    time.
// 4. Ask the same incarnations for their votes again, which proves that none
//    forgot its vote before the claim was stored.
class Election {
 public:
  enum class Phase { kPreVote, kVote, kConfirm, kWon, kLost };

  Election(CoreState& state, bool skip_pre_vote);

  Phase get_phase() const { return phase_; }
  // The term that this election is for.
  uint64_t get_term() const { return term_; }
  // Whether other members are being asked for real votes.
  bool is_collecting_votes() const;
  // The voters that elected this replica, once the phase is kWon.
  const Votes& get_quorum() const { return quorum_; }
  std::string_view get_wait_reason() const;

  // Evaluates the responses and timers, and emits the requests that are due.
  void advance_state();
  // `response` is null after a failure.
  void handle_response(const PeerRequest& request,
                       const wire::Response* response);
  void complete_watermark_request(const WatermarkRequest& request,
                                  const WatermarkResponse& response);

 private:
  struct Peer {
    bool is_in_flight = false;
    // The last request failed or was refused.
    bool has_refused = false;
    TimePoint send_time{};
  };

  void enter_phase(Phase phase);
  void enter_term();
  void advance_vote();
  TimePoint compute_vote_deadline() const;
  bool is_unanimous(const Votes& votes) const;
  bool validate_votes();
  bool validate_read(const WatermarkResponse& response);
  bool can_replace_claim() const;
  void request_watermark(std::optional<Watermark> raised_value);
  bool has_lost_majority() const;
  void send_requests();

  CoreState& state_;
  uint64_t term_;
  Phase phase_ = Phase::kPreVote;
  TimePoint deadline_;
  std::vector<Peer> peers_;
  // The grants of the current phase.
  Votes votes_;
  // The voters at the start of the watermark read, then the validated ones.
  Votes quorum_;
  bool is_validated_ = false;
  bool is_read_sufficient_ = false;
  bool needs_every_voter_ = false;
  bool has_watermark_failed_ = false;
  bool is_claimed_ = false;
  // See WatermarkResponse::fallback_value.
  bool has_fallback_claim_ = false;
  // kNoDeadline while a request is in flight.
  TimePoint read_time_{};
  TimePoint claim_time_{};
  // When a unanimous election stops waiting for its claim.
  TimePoint claim_deadline_ = kNoDeadline;
};

}  // namespace arenafs::raft
