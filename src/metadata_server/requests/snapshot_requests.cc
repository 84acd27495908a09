#include "metadata/directory_snapshots/catalog.h"
#include "metadata/directory_snapshots/diff.h"
#include "metadata_server/requests/requests.h"

namespace arenafs::metadata_server {

Task<Response> serve_directory_snapshot(
    LeaderTerm& term, const proto::DirectorySnapshotRequest& request) {
  if (request.has_command()) {
    if (request.command().has_run_schedule() || request.command().has_prune()) {
      co_return make_error(ErrorCode::kAccessDenied,
                           "only the leader runs schedules and prunes");
    }
    proto::Command command;
    *command.mutable_directory_snapshot() = request.command();
    co_return co_await serve_command(term, std::move(command));
  }
  CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
  const metadata::State& state = *term.state.get_state();
  proto::MetadataResponse response;
  if (request.has_diff()) {
    CO_ASSIGN_OR_RETURN(*response.mutable_directory_snapshot(),
                        metadata::compare_snapshots(state, request.diff()));
  } else {
    *response.mutable_directory_snapshot() =
        metadata::list_snapshots(state, request.list());
    term.shared_trash.correct_snapshots(*response.mutable_directory_snapshot());
  }
  co_return std::move(response);
}

}  // namespace arenafs::metadata_server
