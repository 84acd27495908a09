#include "metadata_server/requests/requests.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {

Task<Response> serve_get_status(LeaderTerm& term) {
  CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
  proto::MetadataResponse response;
  *response.mutable_status() = describe_cluster(term);
  co_return response;
}

Task<Response> serve_fence_member(LeaderTerm& term,
                                  const proto::FenceMember& request) {
  const TimePoint deadline = term.runtime.get_time() + kMaxServerWait;
  CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
  CO_ASSIGN_OR_RETURN(proto::FenceProgress progress,
                      term.state.get_fence_progress(request));
  if (!progress.is_confirmed()) {
    const Generation generation{progress.generation()};
    if (term.state.find_live_member_name(generation) != nullptr) {
      term.start_fence(generation, "requested by an administrator");
    }
    co_await term.fence_confirmed.wait_for_key(generation, deadline);
    if (!term.is_active()) co_return make_not_leader_error();
    proto::FenceMember resolved_request = request;
    resolved_request.set_generation(progress.generation());
    CO_ASSIGN_OR_RETURN(progress,
                        term.state.get_fence_progress(resolved_request));
  }
  proto::MetadataResponse response;
  *response.mutable_fence_progress() = std::move(progress);
  co_return response;
}

Task<Response> serve_list_events(LeaderTerm& term,
                                 const proto::ListEvents& request) {
  CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
  proto::MetadataResponse response;
  *response.mutable_events() = term.state.list_events(request);
  co_return response;
}

Task<Response> serve_record_backup(LeaderTerm& term,
                                   const proto::RecordBackup& request) {
  proto::Command command;
  *command.mutable_record_backup() = request;
  CO_ASSIGN_OR_RETURN(
      AppliedCommand applied,
      co_await term.proposer.execute_command(std::move(command)));
  co_return std::move(applied.result);
}

Task<Response> serve_command(LeaderTerm& term, proto::Command command) {
  CO_ASSIGN_OR_RETURN(
      AppliedCommand applied,
      co_await term.proposer.execute_command(std::move(command)));
  CO_RETURN_IF_ERROR(co_await term.wait_for_barrier(applied.barrier));
  co_return std::move(applied.result);
}

}  // namespace arenafs::metadata_server
