// The leader's handlers, one per request of protocol/metadata.proto. The caller
// has checked the principal's role, calls them only while `term` is active, and
// keeps the arguments alive until the task completes.
#pragma once

#include "metadata_server/leader_term.h"
#include "net/credentials.h"

namespace arenafs::metadata_server {

using Response = Result<proto::MetadataResponse>;

// Applies an administrator's `command`, and returns its result once no mount
// can answer from what it has changed. In admin_requests.cc.
Task<Response> serve_command(LeaderTerm& term, proto::Command command);

// Members: membership_requests.cc.

// Returns kFenced unless `generation` is live, and kAccessDenied unless it
// belongs to `principal`. Suspends only if it is not live. The other handlers
// of a member's requests, except serve_join(), require its success.
Task<Result<void>> authorize_member(LeaderTerm& term,
                                    const Principal& principal,
                                    Generation generation);
// Returns kFenced or kSuspended unless the member holds a membership lease.
Result<void> check_lease(const LeaderTerm& term, Generation generation);
// Returns whether authorize_member() and check_lease() would succeed at once.
// A reader may call it.
bool is_admissible(const LeaderTerm& term, const Principal& principal,
                   Generation generation);
// Returns whether `session_id` is the member's current session. Its first use
// activates it.
bool use_session(LeaderTerm& term, Generation generation, uint64_t session_id);

Task<Response> serve_join(LeaderTerm& term, const Principal& principal,
                          const proto::Join& request);
Response serve_start_session(LeaderTerm& term,
                             const proto::StartSession& request);
Task<Response> serve_renew(LeaderTerm& term, const proto::Renew& request);
Task<Response> serve_poll(LeaderTerm& term, const proto::Poll& request);

// Members: file_requests.cc.

// Whether the result has the attributes of an inode without links.
bool is_unlinked(const metadata::QueryOutcome& outcome);
// The part of record_query_outcome() that sets the leases. Requires a current
// session.
void lease_result(LeaderTerm& term, const proto::Query& request,
                  const metadata::CacheKeyList& read_keys,
                  std::span<const KeyDigest> digests,
                  proto::QueryResult& result);
// Records what the member learns, and sets the leases of the result. No command
// may be applied between the read of the state and this call. `digests` are
// those of the read keys. A reader may call it, unless is_unlinked(outcome).
void record_query_outcome(LeaderTerm& term, const proto::Query& request,
                          metadata::QueryOutcome& outcome,
                          std::span<const KeyDigest> digests);

// Returns nothing, and changes nothing, if the query needs serve_query(). A
// reader may call it.
std::optional<Response> try_serve_query(LeaderTerm& term,
                                        const Principal& principal,
                                        const proto::Query& request);
Task<Response> serve_query(LeaderTerm& term, const proto::Query& request);
// Moves from `request`.
Task<Response> serve_mutation(LeaderTerm& term, proto::Mutation& request);

// Block servers: lun_requests.cc.

Task<Response> serve_register_lun(LeaderTerm& term, const Principal& principal,
                                  const proto::RegisterLun& request);
Task<Response> serve_watch_lun(LeaderTerm& term, const Principal& principal,
                               const proto::WatchLun& request);
Task<Response> serve_list_recent_extents(
    LeaderTerm& term, const proto::ListRecentExtents& request);
Task<Response> serve_confirm_lun(LeaderTerm& term, const Principal& principal,
                                 const proto::ConfirmLun& request);
Task<Response> serve_release_lun(LeaderTerm& term, const Principal& principal,
                                 const proto::ReleaseLun& request);

// Administrators: admin_requests.cc.

Task<Response> serve_get_status(LeaderTerm& term);
Task<Response> serve_fence_member(LeaderTerm& term,
                                  const proto::FenceMember& request);
Task<Response> serve_list_events(LeaderTerm& term,
                                 const proto::ListEvents& request);
Task<Response> serve_record_backup(LeaderTerm& term,
                                   const proto::RecordBackup& request);

// Monitoring: monitoring_requests.cc.

// Requires that the sender is live.
void record_activity(LeaderTerm& term, const proto::Renew& request);
proto::ClusterStatus describe_cluster(const LeaderTerm& term);
Task<Response> serve_inspect(LeaderTerm& term,
                             const proto::InspectRequest& request);
// Administrators: maintenance_requests.cc.

Task<Response> serve_maintenance(LeaderTerm& term,
                                 const proto::MaintenanceRequest& request);

// Administrators: quota_requests.cc.

Task<Response> serve_quota_request(LeaderTerm& term,
                                   const proto::QuotaRequest& request);

// Administrators: snapshot_requests.cc.
Task<Response> serve_directory_snapshot(
    LeaderTerm& term, const proto::DirectorySnapshotRequest& request);

// Administrators: trash_requests.cc.
Task<Response> serve_trash(LeaderTerm& term,
                           const proto::TrashRequest& request);

// Administrators and scrubbers: scrub_requests.cc.

Task<Response> serve_scrub_request(LeaderTerm& term,
                                   const proto::ScrubRequest& request);

// Authorizes `request` and calls its handler, or returns kAccessDenied. Does
// not serve get_replica_status and read_checkpoint.
Task<Response> dispatch_request(LeaderTerm& term, const Principal& principal,
                                proto::MetadataRequest& request);

}  // namespace arenafs::metadata_server
