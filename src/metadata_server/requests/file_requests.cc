#include <sys/stat.h>

#include "base/counter.h"
#include "metadata/state.h"
#include "metadata_server/array/quarantined_space.h"
#include "metadata_server/coherence/cache_updates.h"
#include "metadata_server/coherence/directory_prefetch.h"
#include "metadata_server/quota_moves.h"
#include "metadata_server/rename_writers.h"
#include "metadata_server/requests/lease_requests.h"
#include "metadata_server/requests/requests.h"
#include "metadata_server/time_updates.h"
#include "protocol/limits.h"
#include "protocol/permission_key.h"

namespace arenafs::metadata_server {
namespace {

Task<Result<void>> wait_for_lock(LeaderTerm& term, Generation generation,
                                 const proto::FileLock& lock,
                                 TimePoint deadline) {
  const LockWaitGraph::Wait wait(term.lock_waits, generation, lock);
  while (term.runtime.get_time() < deadline && !wait.is_cancelled()) {
    const std::vector<metadata::LockConflict> conflicts =
        term.state.list_lock_conflicts(generation, lock);
    if (conflicts.empty()) break;
    if (term.lock_waits.has_cycle(term.state, generation, lock)) {
      COUNT_EVENT("metadata_server.lock_deadlock");
      co_return make_error(ErrorCode::kDeadlock,
                           "the lock wait on inode_id={} closes a cycle",
                           lock.inode_id());
    }
    for (const metadata::LockConflict& conflict : conflicts) {
      term.fences.record_lock_waiter(conflict.generation,
                                     term.runtime.get_time());
    }
    co_await term.lock_released.wait_for_key(InodeId{lock.inode_id()},
                                             deadline);
    // An unlock wakes all waiters of its inode. Each takes a pass of the event
    // loop, so that heartbeats and renewals run between them.
    const Semaphore::Permit permit = co_await term.lock_wakeup_mutex.acquire();
    co_await term.runtime.yield();
    CO_RETURN_IF_ERROR(check_lease(term, generation));
  }
  co_return {};
}

// Waits for what delays every query alike.
Task<Result<void>> wait_until_readable(LeaderTerm& term) {
  CO_RETURN_IF_ERROR(co_await wait_for_epoch_lease(term));
  const Semaphore::Permit permit =
      co_await term.admission.acquire_query_permit();
  COUNT_EVENT("metadata_server.query_confirmed");
  CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
  BarrierPointer initial_barrier = term.coherence.get_barrier({});
  co_return co_await term.wait_for_barrier(std::move(initial_barrier));
}

bool needs_confirmation(const LeaderTerm& term, const proto::Query& request) {
  return !request.has_cache_lease() ||
         !term.sessions.is_current(Generation{request.generation()},
                                   request.session_id());
}

bool is_open_refused(const LeaderTerm& term, const proto::Query& request) {
  return request.get_inode().is_open() &&
         term.reclaim.is_open_refused(InodeId{request.get_inode().inode_id()});
}

Response make_query_response(LeaderTerm& term, const proto::Query& request,
                             metadata::QueryOutcome outcome) {
  proto::MetadataResponse response;
  proto::QueryResult& result = *response.mutable_query_result();
  ASSIGN_OR_RETURN(result, std::move(outcome.result));
  prefetch_directory(term, request, result);
  return response;
}

metadata::QueryOutcome run_query(LeaderTerm& term,
                                 const proto::Query& request) {
  if (is_open_refused(term, request)) {
    COUNT_EVENT("metadata_server.open_refused");
    return {.result = make_error(ErrorCode::kStaleInode,
                                 "inode_id={} is being reclaimed",
                                 request.get_inode().inode_id()),
            .read_keys = {{InodeId{request.get_inode().inode_id()}}}};
  }
  metadata::QueryOutcome outcome = term.state.run_query(request);
  if (outcome.result.has_error()) return outcome;
  use_session(term, Generation{request.generation()}, request.session_id());
  proto::QueryResult& result = outcome.result.get_value();
  if (result.has_usage()) {
    term.shared_trash.correct_usage(*result.mutable_usage());
    add_releasable_bytes(term, *result.mutable_usage());
  }
  if (result.usage().has_unlinked_bytes()) {
    describe_quota_reclaim(term, request, *result.mutable_usage());
  }
  record_query_outcome(term, request, outcome,
                       compute_digests(outcome.read_keys));
  return outcome;
}

// Delays a kWouldBlock until a new attempt is worthwhile, or replaces it with
// kNoSpace. The state machine has recorded the refusal of the sequence, so
// neither answer can contradict a retry.
Task<void> resolve_grant_refusal(LeaderTerm& term, Generation generation,
                                 metadata::LunSet excluded_luns,
                                 AppliedCommand& applied, TimePoint deadline) {
  // The shortage ends the extensions.
  if (applied.result.has_error(ErrorCode::kNoSpace) &&
      term.quarantine_extensions.list_luns().any()) {
    applied.result =
        make_error(ErrorCode::kWouldBlock, "the free arenas are in quarantine");
  }
  if (!applied.result.has_error(ErrorCode::kWouldBlock)) {
    term.space.end_shortage(generation);
    co_return;
  }
  if (applied.is_retry || !term.is_active()) co_return;
  const bool is_cut_off =
      excluded_luns.any() &&
      metadata::compute_usable_space(*term.state.get_state(), excluded_luns)
          .luns.none();
  // No recall helps it, and other members must not wait for its turn.
  if (is_cut_off && !term.space.has_no_free_bytes()) {
    term.space.end_shortage(generation);
    co_await term.runtime.sleep_for(GrantScheduler::kCutOffRetryInterval);
    co_return;
  }
  const bool is_full = co_await term.space.wait_until_full(
      generation, excluded_luns, applied.log_index, deadline);
  if (is_full && term.quarantine_extensions.list_luns().none()) {
    COUNT_EVENT("metadata_server.array_full");
    applied.result = make_error(
        ErrorCode::kNoSpace, "no arena has free space, and none can be freed");
  }
}

}  // namespace

bool is_unlinked(const metadata::QueryOutcome& outcome) {
  if (outcome.result.has_error()) return false;
  const proto::QueryResult& result = outcome.result.get_value();
  return result.has_attributes() && result.attributes().link_count() == 0;
}

void lease_result(LeaderTerm& term, const proto::Query& request,
                  const metadata::CacheKeyList& read_keys,
                  std::span<const KeyDigest> digests,
                  proto::QueryResult& result) {
  const Generation generation{request.generation()};
  const proto::Attributes& attributes = result.attributes();
  result.set_notice_sequence(
      term.sessions.get_notices(generation).get_last_sequence());
  for (size_t index = 0; index < read_keys.size(); ++index) {
    const metadata::CacheKey& key = read_keys[index];
    if (!key.name.empty()) {
      // In a hot directory, an absent name is usually about to be created.
      result.set_is_entry_leased(
          (result.has_attributes() || !term.coherence.is_hot({key.inode_id})) &&
          term.coherence.lease_key(generation, digests[index]));
    } else if (key.inode_id == InodeId{attributes.inode_id()} &&
               attributes.link_count() > 0) {
      result.set_is_inode_leased(
          term.coherence.lease_key(generation, digests[index]));
      if (result.is_inode_leased() || !S_ISDIR(attributes.mode())) continue;
      if (request.has_lookup()) {
        COUNT_EVENT("metadata_server.hot_directory_lookup");
      } else if (request.has_get_inode()) {
        COUNT_EVENT("metadata_server.hot_directory_read");
        result.set_is_entry_leased(term.coherence.lease_key(
            generation, {key.inode_id, kPermissionKeyName}));
      }
    }
  }
}

void record_query_outcome(LeaderTerm& term, const proto::Query& request,
                          metadata::QueryOutcome& outcome,
                          std::span<const KeyDigest> digests) {
  if (outcome.result.has_error()) return;
  const Generation generation{request.generation()};
  proto::QueryResult& result = outcome.result.get_value();
  if (result.has_attributes()) {
    term.sessions.reveal_inode(generation,
                               InodeId{result.attributes().inode_id()});
  }
  if (term.sessions.is_current(generation, request.session_id())) {
    lease_result(term, request, outcome.read_keys, digests, result);
  }
}

std::optional<Response> try_serve_query(LeaderTerm& term,
                                        const Principal& principal,
                                        const proto::Query& request) {
  const bool reads_inode = request.has_lookup() || request.has_get_inode() ||
                           request.has_list_directory();
  if (!reads_inode ||
      !is_admissible(term, principal, Generation{request.generation()}) ||
      needs_confirmation(term, request)) {
    return std::nullopt;
  }
  metadata::QueryOutcome outcome = term.state.run_query(request);
  const KeyDigestList digests = compute_digests(outcome.read_keys);
  // The reclaim of an inode advances while readers run.
  if (is_unlinked(outcome) || term.coherence.has_barrier(digests)) {
    return std::nullopt;
  }
  record_query_outcome(term, request, outcome, digests);
  return make_query_response(term, request, std::move(outcome));
}

Task<Response> serve_query(LeaderTerm& term, const proto::Query& request) {
  const Generation generation{request.generation()};
  CO_RETURN_IF_ERROR(check_lease(term, generation));
  CO_ASSIGN_OR_RETURN(const AdmissionControl::Ticket ticket,
                      term.admission.admit_request(generation));
  if (request.test_lock().has_confirmed_check()) {
    term.release_checks.confirm_check(generation,
                                      request.test_lock().confirmed_check());
    co_return proto::MetadataResponse{};
  }
  if (needs_confirmation(term, request) ||
      term.coherence.get_barrier({}) != nullptr) {
    CO_RETURN_IF_ERROR(co_await wait_until_readable(term));
  }
  if (request.test_lock().cancel_waits()) {
    term.lock_waits.cancel_waits(generation, request.test_lock().lock());
    term.lock_released.notify_key(
        InodeId{request.test_lock().lock().inode_id()});
  } else if (request.test_lock().checks_releases()) {
    CO_RETURN_IF_ERROR(co_await term.release_checks.check_holders(
        generation, request.test_lock().lock(),
        term.runtime.get_time() + kMaxServerWait));
  } else if (request.test_lock().wait()) {
    CO_RETURN_IF_ERROR(
        co_await wait_for_lock(term, generation, request.test_lock().lock(),
                               term.runtime.get_time() + kMaxServerWait));
  }
  metadata::QueryOutcome outcome = run_query(term, request);
  if (BarrierPointer barrier = term.coherence.get_barrier(outcome.read_keys)) {
    CO_RETURN_IF_ERROR(co_await term.wait_for_barrier(std::move(barrier)));
  }
  co_return make_query_response(term, request, std::move(outcome));
}

Task<Response> serve_mutation(LeaderTerm& term, proto::Mutation& request) {
  const Generation generation{request.generation()};
  if (needs_epoch_lease(request) && !has_epoch_lease(term)) {
    CO_RETURN_IF_ERROR(co_await wait_for_epoch_lease(term));
  }
  const PendingUpdate update = begin_cache_update(term, request);
  CO_RETURN_IF_ERROR(check_lease(term, generation));
  CO_ASSIGN_OR_RETURN(const AdmissionControl::Ticket ticket,
                      term.admission.admit_request(generation));
  record_failed_close(term, request);
  const TimePoint deadline = term.runtime.get_time() + kMaxServerWait;
  // execute_mutation() consumes `request`.
  std::vector<uint32_t> excluded_lun_ids;
  const bool is_grant_request = request.has_acquire_grant();
  if (is_grant_request) {
    const auto& lun_ids = request.acquire_grant().excluded_lun_ids();
    excluded_lun_ids.assign(lun_ids.begin(), lun_ids.end());
    term.space.renew_avoidances(metadata::make_lun_set(lun_ids));
    term.space.exchange_rates(*request.mutable_acquire_grant());
    co_await term.space.wait_for_turn(generation);
  }
  const bool needs_space =
      request.has_acquire_grant() && !request.acquire_grant().is_prefetch();
  co_await wait_for_earlier_writes(term, request);
  bool has_failed_writer = false;
  if (request.has_rename())
    has_failed_writer =
        co_await wait_for_rename_writers(term, request, deadline);
  std::vector<InodeId> entering_ids = list_entering_inodes(term, request);
  CO_ASSIGN_OR_RETURN(
      AppliedCommand applied,
      co_await execute_mutation(term, ticket, request, deadline));
  // Its fence or its commit can take minutes, and the rename holds the kernel's
  // locks.
  if (has_failed_writer && applied.result.has_error(ErrorCode::kWouldBlock)) {
    applied.result =
        make_error(ErrorCode::kStaleWriteLease,
                   "the file may lack data that another mount had accepted");
  }
  if (needs_space) {
    co_await resolve_grant_refusal(term, generation,
                                   metadata::make_lun_set(excluded_lun_ids),
                                   applied, deadline);
  }
  if (is_grant_request && !applied.result.has_error() && term.is_active()) {
    term.space.add_striping(
        *applied.result.get_value().mutable_mutation_result(),
        term.replica.compute_state_size_limit());
  }
  if (!entering_ids.empty() && !applied.result.has_error())
    co_await renew_allowances(term, std::move(entering_ids));
  CO_RETURN_IF_ERROR(co_await term.wait_for_barrier(applied.barrier));
  complete_cache_update(term, update, applied.result);
  co_return std::move(applied.result);
}

}  // namespace arenafs::metadata_server
