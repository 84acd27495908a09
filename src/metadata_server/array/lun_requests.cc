#include "base/counter.h"
#include "base/store_epoch.h"
#include "metadata/lun_removal.h"
#include "metadata/lun_routes.h"
#include "metadata/operations/operations.h"
#include "metadata/quarantined_arenas.h"
#include "metadata/recent_extents.h"
#include "metadata_server/array/path_requests.h"
#include "metadata_server/requests/requests.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {
namespace {

Result<void> check_server_name(const Principal& principal,
                               const proto::Lun& lun) {
  if (lun.server_name() == principal.name) return {};
  COUNT_EVENT("metadata_server.access_denied");
  return make_error(ErrorCode::kAccessDenied,
                    "lun_id={} has server_name={}, but the sender is {}",
                    lun.lun_id(), lun.server_name(), principal.name);
}

Result<void> check_incarnation(const LeaderTerm& term,
                               const Principal& principal, LunId lun_id,
                               uint64_t incarnation) {
  const std::optional<proto::Lun> lun = term.state.find_lun(lun_id);
  if (!lun.has_value() || lun->incarnation() != incarnation) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "incarnation={} is not the latest of lun_id={}",
                      incarnation, lun_id);
  }
  return check_server_name(principal, *lun);
}

// A LUN has seen a log only after its registration. If this store lacks that,
// and no restore explains it, the LUN's data and watermark are another store's.
Result<void> check_same_store(const LeaderTerm& term,
                              const proto::RegisterLun& request) {
  RETURN_IF_ERROR(
      metadata::check_not_removed(*term.state.get_state(), request.lun()));
  const uint32_t lun_id = request.lun().lun_id();
  const uint64_t store_epoch = get_store_epoch(term.state.get_applied_index());
  if (request.highest_seen_index() == 0 || term.state.find_lun(LunId{lun_id}) ||
      (store_epoch > 0 &&
       get_store_epoch(request.highest_seen_index()) <= store_epoch)) {
    return {};
  }
  return make_error(ErrorCode::kAlreadyExists,
                    "lun_id={0} has been in use, but is not registered: it "
                    "belongs to an earlier format or another cluster, "
                    "or the metadata store has lost entries. `arenafs format "
                    "--lun {0} --force` erases it",
                    lun_id);
}

Result<void> check_next_registration(const LeaderTerm& term,
                                     const proto::RegisterLun& request) {
  RETURN_IF_ERROR(check_same_store(term, request));
  if (const auto lun = term.state.find_lun(LunId{request.lun().lun_id()})) {
    RETURN_IF_ERROR(
        term.moves.check_name_unused(*lun, request, term.runtime.get_time()));
  }
  return metadata::check_registration(
      *term.state.get_state(), term.state.get_applied_index() + 1, request);
}

// Returns the changes up to the applied index, or nothing if the watcher needs
// the complete state.
std::optional<proto::LunChanges> get_recent_changes(
    const LeaderTerm& term, const proto::WatchLun& request) {
  if (request.after_index() == 0) return std::nullopt;
  return term.lun_feed.get_history().get_changes(LunId{request.lun_id()},
                                                 request.after_index());
}

Result<void> check_watch(const LeaderTerm& term, const Principal& principal,
                         const proto::WatchLun& request) {
  if (!term.is_active()) return make_not_leader_error();
  RETURN_IF_ERROR(check_incarnation(term, principal, LunId{request.lun_id()},
                                    request.incarnation()));
  if (request.after_index() > term.state.get_applied_index()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "after_index={} is above the store's applied_index={}",
                      request.after_index(), term.state.get_applied_index());
  }
  return {};
}

Task<Response> execute_for_incarnation(LeaderTerm& term,
                                       const Principal& principal, LunId lun_id,
                                       uint64_t incarnation,
                                       proto::Command command) {
  const auto check_sender = [&]() -> Result<void> {
    // The server from which the LUN has moved reports that it has drained.
    if (command.has_release_lun() &&
        (metadata::has_quarantined_arena(*term.state.get_state(), lun_id,
                                         incarnation) ||
         metadata::is_unfenced_writer(*term.state.get_state(), lun_id,
                                      incarnation))) {
      return {};
    }
    return check_incarnation(term, principal, lun_id, incarnation);
  };
  // A deposed leader does not know the latest incarnation.
  if (check_sender().has_error()) {
    CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
    CO_RETURN_IF_ERROR(check_sender());
  }
  if (command.release_lun().extends_quarantine()) {
    if (const auto lun = term.state.find_lun(lun_id)) {
      term.quarantine_extensions.record_fence(*lun, incarnation,
                                              term.runtime.get_time());
    }
    co_return proto::MetadataResponse();
  }
  CO_ASSIGN_OR_RETURN(
      AppliedCommand applied,
      co_await term.proposer.execute_command(std::move(command)));
  co_return std::move(applied.result);
}

}  // namespace

Task<Response> serve_register_lun(LeaderTerm& term, const Principal& principal,
                                  const proto::RegisterLun& request) {
  CO_RETURN_IF_ERROR(check_server_name(principal, request.lun()));
  // A refused server retries for as long as it runs, which must not grow the
  // log. A refusal is true only after a linearizable read.
  if (check_next_registration(term, request).has_error()) {
    CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
    CO_RETURN_IF_ERROR(check_next_registration(term, request));
  }
  proto::Command command;
  *command.mutable_register_lun() = request;
  CO_ASSIGN_OR_RETURN(
      AppliedCommand applied,
      co_await term.proposer.execute_command(std::move(command)));
  term.lun_feed.wake_watchers(LunId{request.lun().lun_id()});
  term.lun_feed.wake_watchers(kRouteFeedId);
  if (!applied.result.has_error()) {
    term.moves.record_registration(request.lun(), term.runtime.get_time());
  }
  co_return std::move(applied.result);
}

Task<Response> serve_watch_lun(LeaderTerm& term, const Principal& principal,
                               const proto::WatchLun& request) {
  const LunId lun_id{request.lun_id()};
  std::optional<proto::LunChanges> changes;
  if (!check_watch(term, principal, request).has_error()) {
    term.space.record_host_space(request);
    changes = get_recent_changes(term, request);
  }
  if (changes.has_value() && changes->ByteSizeLong() == 0) {
    co_await term.lun_feed.wait_for_change(
        lun_id, term.runtime.get_time() + kMaxServerWait);
    CO_RETURN_IF_ERROR(check_watch(term, principal, request));
    changes = get_recent_changes(term, request);
  }
  // Committed changes are true even on a deposed leader. A complete state and a
  // refusal are true only after a linearizable read.
  if (!changes.has_value()) {
    CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
    CO_RETURN_IF_ERROR(check_watch(term, principal, request));
    COUNT_EVENT("metadata_server.complete_lun_state_sent");
    changes = term.state.get_lun_state(lun_id);
  }
  changes->set_log_index(term.state.get_applied_index());
  changes->set_needs_confirmation(term.state.needs_confirmation(lun_id));
  proto::MetadataResponse response;
  *response.mutable_lun_changes() = std::move(*changes);
  co_return response;
}

Task<Response> serve_list_recent_extents(
    LeaderTerm& term, const proto::ListRecentExtents& request) {
  CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
  if (request.has_registration()) {
    CO_RETURN_IF_ERROR(check_next_registration(term, request.registration()));
  }
  proto::MetadataResponse response;
  *response.mutable_recent_extents() =
      metadata::list_recent_extents(*term.state.get_state(), request);
  co_return response;
}

Task<Response> serve_confirm_lun(LeaderTerm& term, const Principal& principal,
                                 const proto::ConfirmLun& request) {
  proto::Command command;
  *command.mutable_confirm_lun() = request;
  return execute_for_incarnation(term, principal, LunId{request.lun_id()},
                                 request.incarnation(), std::move(command));
}

Task<Response> serve_release_lun(LeaderTerm& term, const Principal& principal,
                                 const proto::ReleaseLun& request) {
  proto::Command command;
  *command.mutable_release_lun() = request;
  return execute_for_incarnation(term, principal, LunId{request.lun_id()},
                                 request.incarnation(), std::move(command));
}

}  // namespace arenafs::metadata_server
