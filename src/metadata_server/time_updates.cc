#include "metadata_server/time_updates.h"

#include "base/counter.h"
#include "metadata_server/leader_term.h"
#include "metadata_server/lease_releases.h"

namespace arenafs::metadata_server {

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
  std::vector<InodeId> inode_ids(1,
                                 InodeId{request.set_attributes().inode_id()});
  co_await request_lease_releases(term, std::move(inode_ids));
}

}  // namespace arenafs::metadata_server
