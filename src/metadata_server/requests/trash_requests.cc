#include "metadata/trash/listing.h"
#include "metadata_server/requests/requests.h"

namespace arenafs::metadata_server {

Task<Response> serve_trash(LeaderTerm& term,
                           const proto::TrashRequest& request) {
  if (request.has_command()) {
    proto::Command command;
    *command.mutable_trash() = request.command();
    co_return co_await serve_command(term, std::move(command));
  }
  CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
  proto::MetadataResponse response;
  const metadata::State& state = *term.state.get_state();
  *response.mutable_trash() =
      request.has_list()
          ? metadata::list_trash(state, request.list())
          : metadata::list_trash_policies(state, request.policy_path());
  co_return std::move(response);
}

}  // namespace arenafs::metadata_server
