#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>

#include "base/identifiers.h"
#include "base/result.h"
#include "runtime/synchronization.h"

namespace arenafs::metadata_server {

struct AdmissionLimits {
  // Mutations between their proposal and their application.
  uint64_t max_total_proposals = 16384;
  uint64_t max_member_proposals = 256;
  // Queries and mutations of one member, in any stage.
  uint64_t max_member_requests = 4096;
  // Queries that wait for a heartbeat round or for the start of the term. They
  // resume together, and renewals and heartbeats queue behind them.
  uint64_t max_waiting_queries = 1024;
};

// Bounds the backlog. A member's mutations first compete with each other, so at
// most `max_member_proposals` of them precede one of another member.
class AdmissionControl {
  struct Member;

 public:
  // Counts one request of a member until it is destroyed.
  using Ticket = std::shared_ptr<Member>;

  struct ProposalPermit {
    Semaphore::Permit member_permit;
    Semaphore::Permit total_permit;
  };

  explicit AdmissionControl(Scheduler& scheduler, AdmissionLimits limits = {})
      : scheduler_(scheduler),
        limits_(limits),
        total_proposals_(scheduler, limits.max_total_proposals),
        waiting_queries_(scheduler, limits.max_waiting_queries) {}

  // kUnavailable if the member has `max_member_requests` tickets.
  Result<Ticket> admit_request(Generation generation);
  // `ticket` must outlive the permit.
  Task<ProposalPermit> acquire_permit(const Ticket& ticket);
  // Returns nothing if acquire_permit() would wait.
  std::optional<ProposalPermit> try_acquire_permit(const Ticket& ticket);
  Task<Semaphore::Permit> acquire_query_permit() {
    return waiting_queries_.acquire();
  }
  // Existing tickets stay valid.
  void remove_member(Generation generation) { members_.erase(generation); }

 private:
  struct Member {
    Member(Scheduler& scheduler, uint64_t capacity)
        : proposals(scheduler, capacity) {}

    Semaphore proposals;
  };

  Scheduler& scheduler_;
  AdmissionLimits limits_;
  Semaphore total_proposals_;
  Semaphore waiting_queries_;
  absl::flat_hash_map<Generation, Ticket> members_;
};

}  // namespace arenafs::metadata_server
