#include "metadata_server/array/path_requests.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "metadata/space.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kPathHeartbeatInterval = 250ms;
constexpr Duration kMovePlanningInterval = 50ms;
// No LUN has this id, so its changes are only those of the members.
constexpr LunId kMemberFeedId{kMaxLunCount};

bool is_writer_fence_urgent(const LeaderTerm& term) {
  const auto state = term.state.get_state();
  return term.space.get_longest_shortage() > Duration() ||
         std::ranges::any_of(
             state->indexes.unconfirmed_fences, [&](const auto& fence) {
               return !state->members.get_row(fence.second).has_left;
             });
}

std::vector<proto::Lun> describe_all_luns(const LeaderTerm& term) {
  std::vector<proto::Lun> luns;
  for (const auto& [lun_id, row] : term.state.get_state()->luns.get_rows())
    luns.push_back(metadata::describe_lun(lun_id, row));
  return luns;
}

Task<Result<void>> end_quarantine(LeaderTerm& term, uint32_t lun_id,
                                  uint64_t incarnation) {
  if (!term.is_active()) co_return make_not_leader_error();
  spdlog::info("LUN {}: ending the quarantine of the fenced incarnation={}",
               lun_id, incarnation);
  proto::Command command;
  command.mutable_release_lun()->set_lun_id(lun_id);
  command.mutable_release_lun()->set_incarnation(incarnation);
  CO_ASSIGN_OR_RETURN(
      const AppliedCommand applied,
      co_await term.proposer.execute_command(std::move(command)));
  CO_RETURN_IF_ERROR(applied.result);
  co_return {};
}

bool is_space_short(const LeaderTerm& term) {
  const Duration shortage = term.space.get_longest_shortage();
  return shortage >= QuarantineExtensions::kShortageTimeout ||
         (shortage > Duration() && term.space.has_no_free_bytes());
}

}  // namespace

proto::MetadataResponse serve_unreachable_servers(
    LeaderTerm& term, const Principal& principal,
    const proto::ReportUnreachableServers& request) {
  if (principal.role != Role::kMount) return {};
  COUNT_EVENT("metadata_server.unreachable_server_reported");
  for (const std::string& name : request.server_names())
    term.moves.record_unreachable_server(name, principal.name,
                                         term.runtime.get_time());
  return {};
}

Task<Response> serve_read_members(LeaderTerm& term,
                                  const proto::ReadMembers& request) {
  CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
  std::optional<proto::LunChanges> changes;
  if (request.after_index() != 0 &&
      request.after_index() <= term.state.get_applied_index()) {
    changes = term.lun_feed.get_history().get_changes(kMemberFeedId,
                                                      request.after_index());
  }
  proto::MetadataResponse response;
  *response.mutable_lun_changes() =
      changes ? std::move(*changes) : term.state.get_lun_state(kMemberFeedId);
  response.mutable_lun_changes()->set_log_index(term.state.get_applied_index());
  co_return response;
}

Task<Response> serve_watch_paths(LeaderTerm& term, const Principal& principal,
                                 const proto::WatchPaths& request) {
  const TimePoint start_time = term.runtime.get_time();
  for (const proto::WatchPaths::Path& path : request.paths()) {
    if (const auto lun = term.state.find_lun(LunId{path.lun_id()})) {
      term.moves.record_heartbeat(*lun, principal.name, path, start_time);
    }
    term.quarantine_extensions.record_heartbeat(principal.name, path,
                                                start_time);
  }
  term.moves.record_link_load(principal.name, request.link_load(), start_time);
  term.moves.record_ended_boots(request);
  if (!request.is_first()) {
    co_await term.lun_feed.wait_for_change(kRouteFeedId,
                                           start_time + kPathHeartbeatInterval);
  }
  if (!term.is_active()) co_return make_not_leader_error();
  proto::MetadataResponse response;
  response.set_is_link_slow(
      term.moves.is_failback_delayed(principal.name, term.runtime.get_time()));
  for (const uint64_t boot : term.moves.get_ended_boots())
    response.add_ended_boots(boot);
  const bool is_urgent = is_writer_fence_urgent(term);
  std::vector<proto::Lun> luns;
  for (const proto::WatchPaths::Path& path : request.paths()) {
    std::optional<proto::Lun> lun = term.state.find_lun(LunId{path.lun_id()});
    if (!lun) continue;
    proto::LunRoute& route = *response.add_lun_routes();
    // A fenced writer that has drained still releases itself.
    *route.mutable_lun() = *lun;
    term.quarantine_extensions.remove_fenced_writers(*lun);
    if (luns.empty() && !lun->unfenced_writers().empty())
      luns = describe_all_luns(term);
    route.set_incarnation_to_fence(term.moves.select_writer_to_fence(
        *lun, luns, principal.name, is_urgent, term.runtime.get_time()));
  }
  co_return response;
}

Task<Result<void>> change_lun_route(LeaderTerm& term,
                                    proto::ChangeLunRoute request) {
  if (!term.is_active()) co_return make_not_leader_error();
  spdlog::warn("changing the route of LUN {}: {}", request.lun_id(),
               request.ShortDebugString());
  proto::Command command;
  *command.mutable_change_lun_route() = request;
  CO_ASSIGN_OR_RETURN(
      AppliedCommand applied,
      co_await term.proposer.execute_command(std::move(command)));
  if (request.has_new_owner() && !applied.result.has_error()) {
    COUNT_EVENT("metadata_server.lun_moved");
  }
  if (request.fences_unregistered_writers() && term.is_active()) {
    if (const auto lun = term.state.find_lun(LunId{request.lun_id()}))
      term.quarantine_extensions.waive_extensions(*lun);
  }
  term.lun_feed.wake_watchers(LunId{request.lun_id()});
  term.lun_feed.wake_watchers(kRouteFeedId);
  CO_RETURN_IF_ERROR(applied.result);
  co_return {};
}

Task<void> run_lun_moves(std::shared_ptr<LeaderTerm> term) {
  while (term->is_active()) {
    std::vector<proto::Lun> luns;
    for (const auto& [lun_id, row] : term->state.get_state()->luns.get_rows()) {
      if (row.route.empty()) continue;
      luns.push_back(metadata::describe_lun(lun_id, row));
    }
    std::vector<Task<Result<void>>> commits;
    QuarantineExtensions::Plan plan = term->quarantine_extensions.plan_changes(
        luns, is_space_short(*term), term->runtime.get_time());
    for (proto::ChangeLunRoute& attestation : plan.attestations)
      commits.push_back(change_lun_route(*term, std::move(attestation)));
    for (const auto& [lun_id, incarnation] : plan.releases)
      commits.push_back(end_quarantine(*term, lun_id, incarnation));
    for (proto::ChangeLunRoute& change :
         term->moves.plan_changes(luns, term->runtime.get_time())) {
      commits.push_back(change_lun_route(*term, std::move(change)));
    }
    // The next plan repeats a change that has failed.
    if (!commits.empty()) {
      std::ignore = co_await collect_all(term->runtime, std::move(commits));
    }
    co_await term->runtime.sleep_for(kMovePlanningInterval);
  }
}

}  // namespace arenafs::metadata_server
