#pragma once

#include <deque>

#include "metadata_server/coherence/cache_updates.h"
#include "metadata_server/pipeline/admission_control.h"
#include "metadata_server/pipeline/proposer.h"
#include "net/server_call.h"

namespace arenafs::metadata_server {

class LeaderTerm;

struct PreparedMutation {
  Generation generation{};
  PreparedCommand command;
  PendingUpdate update;
  // For send_early_recalls().
  std::vector<metadata::CacheKey> early_keys;
};

// Returns nothing if the call needs the handler. A reader may call it.
std::optional<PreparedMutation> prepare_mutation(LeaderTerm& term,
                                                 const ServerCall& call,
                                                 bool should_recall_early);

// Serves the mutations that wait for nothing but the log, without a task for
// each: they are proposed on receipt and answered at their application. See
// journal/leader-throughput.md.
class DirectMutations {
 public:
  explicit DirectMutations(LeaderTerm& term) : term_(term) {}

  // Moves from the arguments, or else returns false: the call then needs the
  // handler. No command may have been applied since prepare_mutation().
  bool try_propose(ServerCall& call, PreparedMutation& mutation,
                   TimePoint arrival_time);

  bool is_next(uint64_t log_index) const {
    return !calls_.empty() && calls_.front().log_index == log_index;
  }
  // Requires is_next(applied.log_index).
  void complete_call(AppliedCommand applied);
  // Fails every call with kNotLeader.
  void abandon_calls();

 private:
  struct PendingCall {
    uint64_t log_index;
    TimePoint arrival_time;
    ServerCall call;
    AdmissionControl::Ticket ticket;
    AdmissionControl::ProposalPermit permit;
    PendingUpdate update;
  };

  LeaderTerm& term_;
  // In log order.
  std::deque<PendingCall> calls_;
};

}  // namespace arenafs::metadata_server
