#include "metadata/child_usage.h"
#include "metadata/quota_preparation.h"
#include "metadata/quotas.h"
#include "metadata_server/requests/requests.h"

namespace arenafs::metadata_server {

Task<Response> serve_quota_request(LeaderTerm& term,
                                   const proto::QuotaRequest& request) {
  if (request.has_set()) {
    while (metadata::needs_quota_preparation(
        *term.state.get_state(), InodeId{request.set().inode_id()})) {
      proto::Command step;
      step.set_prepare_quota(request.set().inode_id());
      CO_RETURN_IF_ERROR(co_await serve_command(term, std::move(step)));
    }
    proto::Command command;
    *command.mutable_set_quota() = request.set();
    co_return co_await serve_command(term, std::move(command));
  }
  CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
  const metadata::State& state = *term.state.get_state();
  proto::MetadataResponse response;
  if (request.has_list_after_inode_id()) {
    *response.mutable_quotas() =
        metadata::list_quotas(state, InodeId{request.list_after_inode_id()});
  } else if (request.has_list_children()) {
    CO_ASSIGN_OR_RETURN(
        *response.mutable_quotas()->mutable_children(),
        metadata::list_child_usage(state, request.list_children()));
  } else {
    CO_ASSIGN_OR_RETURN(*response.mutable_quotas(),
                        metadata::list_covering_quotas(
                            state, InodeId{request.show_inode_id()}));
  }
  co_return std::move(response);
}

}  // namespace arenafs::metadata_server
