#include "base/counter.h"
#include "metadata_server/array/path_requests.h"
#include "metadata_server/requests/lease_requests.h"
#include "metadata_server/requests/requests.h"

namespace arenafs::metadata_server {
namespace {

using Request = proto::MetadataRequest;

Task<Response> return_response(Response response) { co_return response; }

Task<Response> refuse_request(const Principal& principal,
                              const Request& request) {
  if (request.kind_case() == Request::KIND_NOT_SET) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the request has no known kind");
  }
  COUNT_EVENT("metadata_server.access_denied");
  co_return make_error(
      ErrorCode::kAccessDenied, "name={} with role={} may not send {}",
      principal.name, principal.role,
      Request::descriptor()->FindFieldByNumber(request.kind_case())->name());
}

std::optional<uint64_t> find_generation(const Request& request) {
  switch (request.kind_case()) {
    case Request::kStartSession:
      return request.start_session().generation();
    case Request::kRenew:
      return request.renew().generation();
    case Request::kPoll:
      return request.poll().generation();
    case Request::kUpdatePageLeases:
      return request.update_page_leases().generation();
    case Request::kReportUnreachableServers:
      return request.report_unreachable_servers().generation();
    case Request::kQuery:
      return request.query().generation();
    case Request::kMutation:
      return request.mutation().generation();
    default:
      return std::nullopt;
  }
}

Task<Response> select_member_handler(LeaderTerm& term,
                                     const Principal& principal,
                                     Request& request) {
  switch (request.kind_case()) {
    case Request::kJoin:
      return serve_join(term, principal, request.join());
    case Request::kStartSession:
      return return_response(
          serve_start_session(term, request.start_session()));
    case Request::kRenew:
      return serve_renew(term, request.renew());
    case Request::kPoll:
      return serve_poll(term, request.poll());
    case Request::kUpdatePageLeases:
      return serve_page_leases(term, request.update_page_leases());
    case Request::kReportUnreachableServers:
      return return_response(serve_unreachable_servers(
          term, principal, request.report_unreachable_servers()));
    case Request::kQuery:
      return serve_query(term, request.query());
    case Request::kMutation:
      if (request.mutation().has_scrub() && principal.role != Role::kScrubber) {
        return refuse_request(principal, request);
      }
      return serve_mutation(term, *request.mutable_mutation());
    case Request::kScrub:
      if (request.scrub().has_control() || principal.role != Role::kScrubber) {
        return refuse_request(principal, request);
      }
      return serve_scrub_request(term, request.scrub());
    default:
      return refuse_request(principal, request);
  }
}

Task<Response> serve_member(LeaderTerm& term, const Principal& principal,
                            Request& request) {
  if (const std::optional<uint64_t> generation = find_generation(request)) {
    CO_RETURN_IF_ERROR(
        co_await authorize_member(term, principal, Generation{*generation}));
  }
  co_return co_await select_member_handler(term, principal, request);
}

Task<Response> serve_block_server(LeaderTerm& term, const Principal& principal,
                                  const Request& request) {
  switch (request.kind_case()) {
    case Request::kRegisterLun:
      return serve_register_lun(term, principal, request.register_lun());
    case Request::kWatchLun:
      return serve_watch_lun(term, principal, request.watch_lun());
    case Request::kReadMembers:
      return serve_read_members(term, request.read_members());
    case Request::kWatchPaths:
      return serve_watch_paths(term, principal, request.watch_paths());
    case Request::kReleaseLun:
      return serve_release_lun(term, principal, request.release_lun());
    case Request::kListRecentExtents:
      return serve_list_recent_extents(term, request.list_recent_extents());
    case Request::kConfirmLun:
      return serve_confirm_lun(term, principal, request.confirm_lun());
    default:
      return refuse_request(principal, request);
  }
}

Task<Response> serve_administrator(LeaderTerm& term, const Principal& principal,
                                   const Request& request) {
  switch (request.kind_case()) {
    case Request::kGetStatus:
      return serve_get_status(term);
    case Request::kFenceMember:
      return serve_fence_member(term, request.fence_member());
    case Request::kMaintenance:
      return serve_maintenance(term, request.maintenance());

    case Request::kQuota:
      return serve_quota_request(term, request.quota());
    case Request::kTrash:
      return serve_trash(term, request.trash());
    case Request::kDirectorySnapshot:
      return serve_directory_snapshot(term, request.directory_snapshot());
    case Request::kListEvents:
      return serve_list_events(term, request.list_events());
    case Request::kRecordBackup:
      return serve_record_backup(term, request.record_backup());
    case Request::kInspect:
      return serve_inspect(term, request.inspect());
    case Request::kScrub:
      return serve_scrub_request(term, request.scrub());
    default:
      return refuse_request(principal, request);
  }
}

}  // namespace

Task<Response> dispatch_request(LeaderTerm& term, const Principal& principal,
                                Request& request) {
  switch (principal.role) {
    case Role::kMount:
    case Role::kScrubber:
      return serve_member(term, principal, request);
    case Role::kBlockServer:
      return serve_block_server(term, principal, request);
    case Role::kAdministrator:
      return serve_administrator(term, principal, request);
    default:
      return refuse_request(principal, request);
  }
}

}  // namespace arenafs::metadata_server
