#pragma once

#include <deque>

#include "metadata_server/coherence/cache_updates.h"
#include "metadata_server/pipeline/admission_control.h"
#include "metadata_server/pipeline/proposer.h"
#include "net/server_call.h"

namespace arenafs::metadata_server {

class LeaderTerm;

// Serves the mutations that wait for nothing but the log, without a task for
// each: they are proposed on receipt and answered at their application. See
// journal/leader-throughput.md.
class DirectMutations {
 public:
  explicit DirectMutations(LeaderTerm& term) : term_(term) {}

  // Proposes the call's mutation, or else passes the call to its handler.
  void add_call(ServerCall call);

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
    ServerCall call;
    AdmissionControl::Ticket ticket;
    AdmissionControl::ProposalPermit permit;
    PendingUpdate update;
  };

  bool try_propose(ServerCall& call);

  LeaderTerm& term_;
  // In log order.
  std::deque<PendingCall> calls_;
};

}  // namespace arenafs::metadata_server
