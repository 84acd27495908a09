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
  *response.mutable_trash() =
      metadata::list_trash(*term.state.get_state(), request.list());
  co_return std::move(response);
}

}  // namespace arenafs::metadata_server
