#include "metadata_server/time_updates.h"

#include "base/counter.h"
#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {
namespace {

// No longer than a silent member can delay a change through its cache lease.
constexpr Duration kReleaseTimeout = 1s;

}  // namespace

bool updates_time_of_leased_file(const LeaderTerm& term,
                                 const proto::Mutation& request) {
  const proto::SetAttributes& update = request.set_attributes();
  if (!update.has_modification_time() || update.has_size()) return false;
  const std::optional<metadata::WriteLease> lease =
      term.state.find_write_lease(InodeId{update.inode_id()});
  return lease && lease->generation != Generation{request.generation()};
}

Task<void> wait_for_earlier_writes(LeaderTerm& term,
                                   const proto::Mutation& request) {
  if (!updates_time_of_leased_file(term, request)) co_return;
  COUNT_EVENT("metadata_server.time_update_delayed");
  const InodeId inode_id{request.set_attributes().inode_id()};
  std::optional<metadata::WriteLease> lease =
      term.state.find_write_lease(inode_id);
  const LeaseEpoch epoch = lease->epoch;
  proto::Notice notice;
  notice.mutable_handover()->set_inode_id(to_integer(inode_id));
  notice.mutable_handover()->set_lease_epoch(to_integer(epoch));
  term.sessions.send_notice(lease->generation, std::move(notice));

  const TimePoint deadline = term.runtime.get_time() + kReleaseTimeout;
  while (lease && lease->epoch == epoch && term.is_active() &&
         term.runtime.get_time() < deadline) {
    co_await term.write_lease_changed.wait_for_key(inode_id, deadline);
    lease = term.state.find_write_lease(inode_id);
  }
}

}  // namespace arenafs::metadata_server
