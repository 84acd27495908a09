#include "metadata_server/requests/lease_requests.h"

#include "base/poll_interval.h"
#include "metadata_server/clock_drift.h"
#include "metadata_server/coherence/early_recall.h"
#include "metadata_server/lease_durations.h"
#include "protocol/limits.h"
#include "protocol/page_lease.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kRecallInterval = 100ms;
constexpr Duration kMaxOvertakingDelay = kMaxServerWait / 2;

enum class LeaseKind { kWrite, kExclusivePages, kSharedPages };

struct LeaseRequest {
  Generation generation{};
  InodeId inode_id{};
  LeaseKind kind = LeaseKind::kWrite;
  // Whether the holder may lose its uncommitted data to this request.
  bool may_revoke = true;
};

// Each member with the ID of its shared page lease, or zero.
using PageHolders = std::vector<std::pair<Generation, uint64_t>>;

std::optional<LeaseRequest> find_lease_request(
    const proto::Mutation& mutation) {
  const Generation generation{mutation.generation()};
  if (is_page_lease_request(mutation.set_lock())) {
    return LeaseRequest{generation, InodeId{mutation.set_lock().inode_id()},
                        LeaseKind::kExclusivePages, !mutation.spares_holders()};
  }
  if (mutation.has_acquire_write_lease()) {
    return LeaseRequest{generation,
                        InodeId{mutation.acquire_write_lease().inode_id()}};
  }
  if (!mutation.set_attributes().has_size()) return std::nullopt;
  return LeaseRequest{generation,
                      InodeId{mutation.set_attributes().inode_id()}};
}

// A reader spares a stalled holder's data until shortly before its own timeout.
void enqueue_request(LeaderTerm& term, LeaseRequest& request) {
  term.lease_queue.add_request(request.inode_id, request.generation,
                               request.may_revoke);
  if (request.may_revoke) return;
  request.may_revoke = term.lease_queue.escalate_request(
      request.inode_id, request.generation,
      term.timers.operation_timeout * 5 / 6, term.runtime.get_time());
}

// Returns the holder of the exclusive page lease, or zero.
Generation find_exclusive_holder(const LeaderTerm& term, InodeId inode_id) {
  const auto holders = term.state.list_lock_conflicts(
      Generation{}, make_page_lease(inode_id, proto::FileLock::EXCLUSIVE));
  return holders.empty() ? Generation{} : holders.front().generation;
}

// Whether the member already has a lease that excludes all other members.
bool has_sole_access(const LeaderTerm& term, const LeaseRequest& request) {
  const auto lease = term.state.find_write_lease(request.inode_id);
  return (lease ? lease->generation
                : find_exclusive_holder(term, request.inode_id)) ==
         request.generation;
}

// A member drops its pages when its membership lease lapses.
PageHolders list_shared_conflicts(const LeaderTerm& term,
                                  const LeaseRequest& request) {
  if (request.kind == LeaseKind::kSharedPages || has_sole_access(term, request))
    return {};
  PageHolders holders = term.page_leases.list_holders(request.inode_id);
  std::erase_if(holders, [&](const auto& holder) {
    return holder.first == request.generation ||
           term.runtime.get_time() -
                   term.fences.get_renewal_time(holder.first) >=
               add_drift_margin(
                   get_longest_leases(term.state, term.timers).membership);
  });
  return holders;
}

PageHolders list_page_conflicts(const LeaderTerm& term,
                                const LeaseRequest& request) {
  const Generation holder = find_exclusive_holder(term, request.inode_id);
  if (holder != Generation{} && holder != request.generation)
    return {{holder, 0}};
  return list_shared_conflicts(term, request);
}

void recall_pages(LeaderTerm& term, const LeaseRequest& request,
                  const PageHolders& holders) {
  for (const auto& [holder, lease_id] : holders) {
    if (request.may_revoke &&
        holder == find_exclusive_holder(term, request.inode_id)) {
      term.fences.record_lock_waiter(holder, term.runtime.get_time());
    }
    proto::Notice notice;
    notice.mutable_recall_pages()->set_inode_id(to_integer(request.inode_id));
    notice.mutable_recall_pages()->set_lease_id(lease_id);
    term.sessions.send_notice(holder, std::move(notice));
  }
}

// Returns whether the lease is available. Also after `deadline`, a request
// waits for up to kMaxOvertakingDelay while its proposal would take the lease
// before the head of the queue.
Task<bool> wait_for_lease(LeaderTerm& term, LeaseRequest request,
                          TimePoint deadline) {
  const InodeId inode_id = request.inode_id;
  const TimePoint final_deadline = deadline + kMaxOvertakingDelay;
  TimePoint next_recall_time = TimePoint::min();
  while (term.is_active() && term.runtime.get_time() < final_deadline) {
    // A writeback needs the write lease before its member can obey a recall.
    if (request.kind == LeaseKind::kWrite && has_sole_access(term, request))
      co_return true;
    const auto lease = term.state.find_write_lease(inode_id);
    const TimePoint now = term.runtime.get_time();
    const bool is_overdue = now >= deadline;
    TimePoint wake_time = is_overdue ? final_deadline : deadline;
    if (term.lease_queue.is_first(inode_id, request.generation)) {
      const PageHolders holders = list_page_conflicts(term, request);
      if (!holders.empty()) {
        if (is_overdue) break;
        if (now >= next_recall_time) {
          next_recall_time =
              now + scale_poll_interval(kRecallInterval,
                                        term.lease_queue.get_inode_count());
          recall_pages(term, request, holders);
        }
        wake_time = std::min(wake_time, next_recall_time);
      } else if ((!lease || lease->generation == request.generation) &&
                 !term.page_leases.has_proposal(inode_id)) {
        co_return true;
      }
    }
    if (is_overdue && lease && !term.proposer.has_pending_release(inode_id))
      break;
    term.advance_handover(inode_id);
    co_await term.write_lease_changed.wait_for_key(inode_id, wake_time);
  }
  co_return false;
}

Task<Result<AppliedCommand>> propose_mutation(
    LeaderTerm& term, const AdmissionControl::Ticket& ticket,
    proto::Mutation& request, std::optional<LeaseRequest> lease) {
  const AdmissionControl::ProposalPermit permit =
      co_await term.admission.acquire_permit(ticket);
  CO_RETURN_IF_ERROR(check_lease(term, Generation{request.generation()}));
  if (has_short_proposal_queue(term)) {
    send_early_recalls(term, predict_recalls(term, request));
  }
  if (lease) {
    request.set_has_page_conflict(!list_shared_conflicts(term, *lease).empty());
    term.page_leases.begin_proposal(lease->inode_id);
  }
  proto::Command command;
  *command.mutable_mutation() = std::move(request);
  Result<AppliedCommand> applied =
      co_await term.proposer.execute_command(std::move(command));
  if (lease) {
    term.page_leases.end_proposal(lease->inode_id);
    term.write_lease_changed.notify_key(lease->inode_id);
  }
  co_return applied;
}

}  // namespace

// Proposes the mutation even if the wait timed out: an earlier copy of its
// sequence may have been applied, so only the state machine can refuse it.
Task<Result<AppliedCommand>> execute_mutation(
    LeaderTerm& term, const AdmissionControl::Ticket& ticket,
    proto::Mutation& request, TimePoint deadline) {
  std::optional<LeaseRequest> lease = find_lease_request(request);
  const auto write_lease =
      lease ? term.state.find_write_lease(lease->inode_id) : std::nullopt;
  if (!lease || (lease->kind == LeaseKind::kWrite && write_lease &&
                 write_lease->generation == lease->generation)) {
    co_return co_await propose_mutation(term, ticket, request, lease);
  }
  enqueue_request(term, *lease);
  if (request.erases_data() ||
      (request.has_set_attributes() && request.set_attributes().size() == 0)) {
    term.lease_queue.record_erasure(lease->inode_id, lease->generation);
  }
  co_await wait_for_lease(term, *lease, deadline);
  Result<AppliedCommand> applied =
      co_await propose_mutation(term, ticket, request, lease);
  const bool will_retry =
      !applied.has_error() &&
      applied.get_value().result.has_error(ErrorCode::kWouldBlock);
  term.lease_queue.remove_request(lease->inode_id, lease->generation,
                                  will_retry, term.runtime.get_time());
  term.write_lease_changed.notify_key(lease->inode_id);
  co_return applied;
}

Task<Response> serve_page_leases(LeaderTerm& term,
                                 const proto::UpdatePageLeases& request) {
  const Generation generation{request.generation()};
  for (const proto::PageLease& released : request.released()) {
    term.page_leases.remove_lease(InodeId{released.inode_id()}, generation,
                                  released.lease_id());
    term.write_lease_changed.notify_key(InodeId{released.inode_id()});
  }
  if (!request.has_requested()) co_return proto::MetadataResponse();
  CO_ASSIGN_OR_RETURN(const AdmissionControl::Ticket ticket,
                      term.admission.admit_request(generation));
  if (!request.has_cache_lease())
    CO_RETURN_IF_ERROR(co_await term.confirm_leadership());
  const InodeId inode_id{request.requested().inode_id()};

  LeaseRequest lease{generation, inode_id, LeaseKind::kSharedPages,
                     /*may_revoke=*/false};
  enqueue_request(term, lease);
  const bool is_available = co_await wait_for_lease(
      term, lease, term.runtime.get_time() + kMaxServerWait);
  term.lease_queue.remove_request(inode_id, generation, !is_available,
                                  term.runtime.get_time());
  term.write_lease_changed.notify_key(inode_id);
  CO_RETURN_IF_ERROR(check_lease(term, generation));
  if (!is_available || !use_session(term, generation, request.session_id())) {
    co_return make_error(
        ErrorCode::kWouldBlock,
        "inode_id={} has a writer, or session_id={} is not current", inode_id,
        request.session_id());
  }
  term.page_leases.add_lease(inode_id, generation,
                             request.requested().lease_id());
  // The member's cache must have received the last writer's recalls.
  BarrierPointer barrier = term.coherence.get_barrier(
      metadata::CacheKeyList(1, metadata::CacheKey{inode_id}));
  CO_RETURN_IF_ERROR(co_await term.wait_for_barrier(std::move(barrier)));
  co_return proto::MetadataResponse();
}

}  // namespace arenafs::metadata_server
