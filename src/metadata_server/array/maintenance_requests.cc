#include <map>

#include "metadata/members.h"
#include "metadata/space.h"
#include "metadata_server/array/lun_removal_requests.h"
#include "metadata_server/array/path_requests.h"
#include "metadata_server/array/witness_updates.h"
#include "metadata_server/requests/requests.h"
#include "raft/core/membership_change.h"

namespace arenafs::metadata_server {
namespace {

proto::Topology describe_topology(const LeaderTerm& term) {
  proto::Topology topology;
  const raft::Configuration& group = term.replica.get_configuration();
  topology.set_leader(term.replica.get_status().leader_name);
  *topology.mutable_group() = group;
  topology.set_is_group_stable(term.replica.is_configuration_stable());
  for (int index = 0; index < group.replicas_size(); ++index) {
    if (!raft::is_member(group, index)) continue;
    std::string problem = term.replica.get_member_problem(index);
    if (problem.empty() && !raft::is_voter(group, index)) {
      problem =
          "it does not vote: repeat the command that added it, or remove it";
    }
    if (!problem.empty())
      (*topology.mutable_replica_problems())[group.replicas(index).name()] =
          problem;
  }
  topology.set_are_witnesses_current(are_witnesses_current(term));

  const std::shared_ptr<const metadata::State> state = term.state.get_state();
  for (const auto& [lun_id, lun] : state->luns.get_rows()) {
    proto::Lun& description = *topology.add_luns();
    description = metadata::describe_lun(lun_id, lun);
    description.set_used_bytes(lun.used_bytes);
  }
  topology.set_are_retired_names_stored(term.stored_retired_names ==
                                        metadata::list_retired_names(*state));
  // An earlier generation of the name is forgotten once it is released.
  std::map<std::string, bool> released_names;
  for (const auto& [name, generation] : state->indexes.member_names) {
    const metadata::MemberRow& member = state->members.get_row(generation);
    bool& is_released = released_names.try_emplace(name, true).first->second;
    is_released &= member.is_released && member.is_confirmed;
    if (!member.is_name_retired) continue;
    proto::Topology::RetiredMember& retired = *topology.add_retired_members();
    retired.set_name(name);
    retired.set_is_released(is_released && topology.are_retired_names_stored());
  }
  return topology;
}

Result<void> transfer_leadership(LeaderTerm& term, const std::string& name) {
  const raft::Configuration& group = term.replica.get_configuration();
  const std::optional<size_t> index = raft::find_member(group, name);
  if (!name.empty() && !(index && raft::is_voter(group, *index))) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is not a voting replica", name);
  }
  if (name == term.replica.get_status().leader_name) return {};
  if (raft::count_voters(group) == 1) {
    return Error{ErrorCode::kFailedPrecondition,
                 "the leader is the only voter"};
  }
  const std::string problem =
      index ? term.replica.get_member_problem(*index) : "";
  if (!problem.empty()) {
    return make_error(ErrorCode::kWouldBlock, "{} cannot lead: {}", name,
                      problem);
  }
  Result<void> result = term.replica.transfer_leadership(name);
  if (result.has_error(ErrorCode::kUnavailable)) {
    return Error{ErrorCode::kWouldBlock, result.get_error().message};
  }
  return result;
}

Task<Result<void>> execute_command(LeaderTerm& term, proto::Command command) {
  CO_ASSIGN_OR_RETURN(
      const AppliedCommand applied,
      co_await term.proposer.execute_command(std::move(command)));
  CO_RETURN_IF_ERROR(applied.result);
  co_return {};
}

Result<void> check_no_lease(const LeaderTerm& term, const std::string& name) {
  const std::optional<Generation> generation =
      metadata::find_latest_generation(*term.state.get_state(), name);
  if (!generation || term.state.find_live_member_name(*generation) == nullptr ||
      term.fences.is_expired(*generation, term.runtime.get_time())) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "member {} holds a lease and would lose its uncommitted "
                    "writes: stop it first, or pass --force",
                    name);
}

Task<Result<void>> perform_request(LeaderTerm& term,
                                   const proto::MaintenanceRequest& request) {
  using Request = proto::MaintenanceRequest;
  const raft::Configuration& group = term.replica.get_configuration();
  proto::Command command;
  switch (request.kind_case()) {
    case Request::kGetTopology:
      co_return {};
    case Request::kTransferLeadership:
      co_return transfer_leadership(term, request.transfer_leadership());
    case Request::kAddReplica: {
      const raft::GroupMember member{request.add_replica().name(),
                                     request.add_replica().address()};
      if (member.name.empty() || member.address.empty()) break;
      co_return co_await perform_change_step(
          term, raft::plan_replica_addition(group, member));
    }
    case Request::kRemoveReplica:
      if (request.remove_replica() == term.replica.get_status().leader_name) {
        co_return transfer_leadership(term, "");
      }
      co_return co_await perform_change_step(
          term, raft::plan_replica_removal(group, request.remove_replica()));
    case Request::kChangeLunRoute:
      co_return co_await change_lun_route(term, request.change_lun_route());
    case Request::kRemoveLuns:
      co_return co_await remove_luns(term, request.remove_luns());
    case Request::kMoveLun: {
      *command.mutable_move_lun() = request.move_lun();
      Result<void> result = co_await execute_command(term, std::move(command));
      term.lun_feed.wake_watchers(LunId{request.move_lun().lun_id()});
      co_return result;
    }
    case Request::kRetireMember:
      if (!request.retire_member().force()) {
        CO_RETURN_IF_ERROR(
            check_no_lease(term, request.retire_member().name()));
      }
      command.set_retire_member(request.retire_member().name());
      co_return co_await execute_command(term, std::move(command));
    case Request::kAllowMember:
      command.set_allow_member(request.allow_member());
      co_return co_await execute_command(term, std::move(command));
    case Request::KIND_NOT_SET:
      break;
  }
  co_return Error{ErrorCode::kInvalidArgument,
                  "the maintenance request is incomplete"};
}

Result<void> check_leadership(const LeaderTerm& term) {
  if (term.is_active() && term.replica.is_leader()) return {};
  return make_not_leader_error();
}

}  // namespace

Task<Response> serve_maintenance(LeaderTerm& term,
                                 const proto::MaintenanceRequest& request) {
  CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
  CO_RETURN_IF_ERROR(co_await perform_request(term, request));
  CO_RETURN_IF_ERROR(check_leadership(term));
  proto::MetadataResponse response;
  *response.mutable_topology() = describe_topology(term);
  co_return response;
}

}  // namespace arenafs::metadata_server
