#include "base/counter.h"
#include "metadata_server/lease_durations.h"
#include "metadata_server/requests/requests.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {
namespace {

Error make_fenced_error(Generation generation) {
  COUNT_EVENT("metadata_server.fenced_request");
  return make_error(ErrorCode::kFenced, "generation={} is fenced", generation);
}

Error make_session_error(const proto::Poll& request) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "session_id={} of generation={} is not current",
                    request.session_id(), request.generation());
}

bool is_live(const LeaderTerm& term, Generation generation) {
  return term.state.find_live_member_name(generation) != nullptr;
}

// False if `generation` is not live.
bool is_owner(const LeaderTerm& term, const Principal& principal,
              Generation generation) {
  const auto owner = term.member_principals.find(generation);
  return owner != term.member_principals.end() &&
         owner->second.role == principal.role &&
         owner->second.name == principal.name;
}

// A Join fences the live member of its name, which another role must not do.
Result<void> check_name_owner(const LeaderTerm& term,
                              const Principal& principal) {
  for (const auto& [generation, owner] : term.member_principals) {
    if (owner.role != principal.role && owner.name == principal.name) {
      COUNT_EVENT("metadata_server.access_denied");
      return make_error(ErrorCode::kAccessDenied,
                        "name={} belongs to a live member with role={}",
                        principal.name, owner.role);
    }
  }
  return {};
}

// After a partition, TCP can delay the commits of a `holder` that renews again
// for as long as the partition has lasted.
void extend_handovers(LeaderTerm& term, Generation holder) {
  for (const InodeId inode_id : term.lease_queue.list_inodes()) {
    const std::optional<metadata::WriteLease> lease =
        term.state.find_write_lease(inode_id);
    if (lease.has_value() && lease->generation == holder) {
      term.lease_queue.extend_handover(inode_id, term.runtime.get_time());
    }
  }
}

}  // namespace

Task<Result<void>> authorize_member(LeaderTerm& term,
                                    const Principal& principal,
                                    Generation generation) {
  // A deposed leader does not know the generations that joined its successor.
  if (!is_live(term, generation)) {
    CO_RETURN_IF_ERROR(co_await term.confirm_leadership());
  }
  if (!is_live(term, generation)) co_return make_fenced_error(generation);
  if (!is_owner(term, principal, generation)) {
    COUNT_EVENT("metadata_server.access_denied");
    co_return make_error(ErrorCode::kAccessDenied,
                         "generation={} does not belong to name={} role={}",
                         generation, principal.name, principal.role);
  }
  co_return {};
}

Result<void> check_lease(const LeaderTerm& term, Generation generation) {
  if (!term.is_active()) return make_not_leader_error();
  if (!is_live(term, generation)) return make_fenced_error(generation);
  if (term.fences.is_expired(generation, term.runtime.get_time())) {
    COUNT_EVENT("metadata_server.suspended_request");
    return make_error(ErrorCode::kSuspended,
                      "the membership lease of generation={} has expired",
                      generation);
  }
  return {};
}

bool is_admissible(const LeaderTerm& term, const Principal& principal,
                   Generation generation) {
  return term.is_active() && is_owner(term, principal, generation) &&
         !term.fences.is_expired(generation, term.runtime.get_time());
}

bool use_session(LeaderTerm& term, Generation generation, uint64_t session_id) {
  if (term.sessions.activate_session(generation, session_id)) {
    term.page_leases.mark_listed(generation);
    term.coherence.mark_synchronized(generation);
    term.reclaim.resume_member(generation, term.runtime.get_time());
  }
  return term.sessions.is_current(generation, session_id);
}

Task<Response> serve_join(LeaderTerm& term, const Principal& principal,
                          const proto::Join& request) {
  CO_RETURN_IF_ERROR(check_name_owner(term, principal));
  proto::Command command;
  command.mutable_join()->set_name(principal.name);
  command.mutable_join()->set_role(to_integer(principal.role));
  *command.mutable_join()->mutable_join() = request;
  CO_ASSIGN_OR_RETURN(
      AppliedCommand applied,
      co_await term.proposer.execute_command(std::move(command)));
  co_return std::move(applied.result);
}

Response serve_start_session(LeaderTerm& term,
                             const proto::StartSession& request) {
  const auto& inode_ids = request.open_inode_ids();
  RETURN_IF_ERROR(term.sessions.start_session(
      Generation{request.generation()}, request.session_id(),
      {inode_ids.data(), static_cast<size_t>(inode_ids.size())}));
  for (const proto::PageLease& lease : request.page_leases()) {
    term.page_leases.add_lease(InodeId{lease.inode_id()},
                               Generation{request.generation()},
                               lease.lease_id());
  }
  if (request.has_unlisted_creates()) {
    term.sessions.begin_unlisted_creates(Generation{request.generation()});
  }
  COUNT_EVENT("metadata_server.session_started");
  return proto::MetadataResponse();
}

Task<Response> serve_renew(LeaderTerm& term, const proto::Renew& request) {
  const Generation generation{request.generation()};
  if (use_session(term, generation, request.session_id())) {
    CO_RETURN_IF_ERROR(term.sessions.acknowledge_notices(
        generation, request.acknowledged_sequence()));
  }
  // The member counts from before this round, and every later leader is elected
  // after it. So a later leader's wait of one lease covers this one.
  CO_RETURN_IF_ERROR(co_await term.confirm_leadership());
  if (!is_live(term, generation)) co_return make_fenced_error(generation);
  const TimePoint now = term.runtime.get_time();
  const Duration silence = now - term.fences.get_renewal_time(generation);
  if (!term.fences.renew_lease(generation, now)) {
    co_return make_error(ErrorCode::kSuspended,
                         "the fence of generation={} is proposed", generation);
  }
  if (silence >= term.timers.membership_lease / 2) {
    extend_handovers(term, generation);
  }
  record_activity(term, request);
  proto::MetadataResponse response;
  proto::Renewed& renewed = *response.mutable_renewed();
  const LeaseDurations leases = get_grantable_leases(term.state, term.timers);
  renewed.set_membership_lease_ns(leases.membership.count());
  const TimePoint epoch_expiry = get_epoch_expiry(term);
  renewed.set_epoch_lease_ns((std::max(epoch_expiry, now) - now).count());
  // No cache lease may outlast the store epoch. A very short one would only
  // cause more renewals.
  const TimePoint expiry = std::min(now + leases.cache, epoch_expiry);
  if (term.sessions.is_current(generation, request.session_id()) &&
      expiry >= now + leases.cache / 2) {
    term.sessions.renew_cache_lease(generation);
    renewed.set_cache_lease_ns((expiry - now).count());
    term.sessions.get_notices(generation)
        .copy_notices(*renewed.mutable_notices());
  }
  co_return response;
}

Task<Response> serve_poll(LeaderTerm& term, const proto::Poll& request) {
  const Generation generation{request.generation()};
  if (!use_session(term, generation, request.session_id())) {
    co_return make_session_error(request);
  }
  term.sessions.forget_unused_inodes(
      generation, request.acknowledged_sequence(),
      {request.unused_inode_ids().data(),
       static_cast<size_t>(request.unused_inode_ids_size())});
  CO_RETURN_IF_ERROR(term.sessions.acknowledge_notices(
      generation, request.acknowledged_sequence()));
  if (!request.has_unlisted_creates()) {
    term.sessions.end_unlisted_creates(generation);
  }
  term.reclaim.prefetch_inodes(request.closed_inode_ids());
  for (const uint64_t inode_id : request.closed_inode_ids()) {
    term.reclaim.record_closed(generation, InodeId{inode_id});
  }
  term.reclaim.record_answer(generation, request.answered_sequence());
  // The member's next report waits for this reply.
  if (request.closed_inode_ids().empty() && request.answered_sequence() == 0 &&
      term.sessions.get_notices(generation).is_empty()) {
    co_await term.sessions.wait_for_notice(
        generation, term.runtime.get_time() + kMaxServerWait);
    if (!term.is_active()) co_return make_not_leader_error();
    if (!is_live(term, generation)) co_return make_fenced_error(generation);
    if (!term.sessions.is_current(generation, request.session_id())) {
      co_return make_session_error(request);
    }
  }
  proto::MetadataResponse response;
  term.sessions.get_notices(generation)
      .copy_notices(*response.mutable_notices()->mutable_notices());
  co_return response;
}

}  // namespace arenafs::metadata_server
