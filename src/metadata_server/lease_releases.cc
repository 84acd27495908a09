#include "metadata_server/lease_releases.h"

#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {
namespace {

// No longer than a silent member can delay a change through its cache lease.
constexpr Duration kReleaseTimeout = 1s;

bool is_lease_held(const LeaderTerm& term, InodeId inode_id, LeaseEpoch epoch) {
  const auto lease = term.state.find_write_lease(inode_id);
  return lease && lease->epoch == epoch;
}

}  // namespace

Task<void> request_lease_releases(LeaderTerm& term,
                                  std::vector<InodeId> inode_ids) {
  if (!term.is_active()) co_return;
  std::vector<std::pair<InodeId, LeaseEpoch>> leases;
  for (const InodeId inode_id : inode_ids) {
    const auto lease = term.state.find_write_lease(inode_id);
    if (!lease) continue;
    leases.emplace_back(inode_id, lease->epoch);
    proto::Notice notice;
    notice.mutable_handover()->set_inode_id(to_integer(inode_id));
    notice.mutable_handover()->set_lease_epoch(to_integer(lease->epoch));
    term.sessions.send_notice(lease->generation, std::move(notice));
  }
  const TimePoint deadline = term.runtime.get_time() + kReleaseTimeout;
  for (const auto& [inode_id, epoch] : leases) {
    while (term.is_active() && is_lease_held(term, inode_id, epoch) &&
           term.runtime.get_time() < deadline) {
      co_await term.write_lease_changed.wait_for_key(inode_id, deadline);
    }
  }
}

}  // namespace arenafs::metadata_server
