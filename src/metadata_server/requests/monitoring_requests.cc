#include "metadata/operator_queries.h"
#include "metadata_server/requests/requests.h"

namespace arenafs::metadata_server {
namespace {

constexpr size_t kMaxActivitySize = 2 * kKiB;

Result<proto::InodeInfo> describe_path(
    const LeaderTerm& term, const proto::InspectRequest::Path& request,
    std::vector<metadata::CacheKey>& read_keys) {
  ASSIGN_OR_RETURN(proto::InodeInfo info,
                   metadata::inspect_path(term.state, request, read_keys));
  for (const Generation generation : term.sessions.list_cache_holders(
           {InodeId{info.attributes().inode_id()}})) {
    *info.add_cache_lease_holders() =
        metadata::describe_holder(term.state, generation);
  }
  return info;
}

}  // namespace

void record_activity(LeaderTerm& term, const proto::Renew& request) {
  if (request.activity().size() > kMaxActivitySize) return;
  term.member_activities[Generation{request.generation()}] = request.activity();
}

proto::ClusterStatus describe_cluster(const LeaderTerm& term) {
  proto::ClusterStatus status = term.state.get_status();
  term.shared_trash.correct_usage(*status.mutable_usage());
  for (proto::Lun& lun : *status.mutable_luns())
    term.quarantine_extensions.remove_fenced_writers(lun);
  const raft::ReplicaStatus replica_status = term.replica.get_status();
  status.set_leader(replica_status.leader_name);
  status.set_term(replica_status.term);
  const TimePoint now = term.runtime.get_time();
  for (proto::MemberStatus& member : *status.mutable_members()) {
    if (member.state() != proto::MemberStatus::LIVE) continue;
    const Generation generation{member.generation()};
    if (term.fences.is_expired(generation, now)) {
      member.set_state(proto::MemberStatus::SUSPENDED);
    }
    member.set_renewal_age_ns(
        (now - term.fences.get_renewal_time(generation)).count());
    const auto activity = term.member_activities.find(generation);
    if (activity != term.member_activities.end()) {
      member.set_activity(activity->second);
    }
  }
  status.set_membership_lease_ns(term.timers.membership_lease.count());
  return status;
}

Task<Response> serve_inspect(LeaderTerm& term,
                             const proto::InspectRequest& request) {
  CO_RETURN_IF_ERROR(co_await term.wait_for_read_index());
  proto::MetadataResponse response;
  if (request.has_arenas()) {
    CO_ASSIGN_OR_RETURN(*response.mutable_inspect()->mutable_arenas(),
                        metadata::list_arenas(term.state, request.arenas()));
    co_return response;
  }
  std::vector<metadata::CacheKey> read_keys;
  Result<proto::InodeInfo> info =
      describe_path(term, request.path(), read_keys);
  CO_RETURN_IF_ERROR(
      co_await term.wait_for_barrier(term.coherence.get_barrier(read_keys)));
  CO_ASSIGN_OR_RETURN(*response.mutable_inspect()->mutable_inode(),
                      std::move(info));
  co_return response;
}

}  // namespace arenafs::metadata_server
