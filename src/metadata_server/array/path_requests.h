// Connects the MoveController to the block servers and to the log.
#pragma once

#include "metadata_server/requests/requests.h"

namespace arenafs::metadata_server {

// No LUN has this id. Its watchers are the heartbeats.
inline constexpr LunId kRouteFeedId{kMaxLunCount + 1};

Task<Response> serve_watch_paths(LeaderTerm& term, const Principal& principal,
                                 const proto::WatchPaths& request);
proto::MetadataResponse serve_unreachable_servers(
    LeaderTerm& term, const Principal& principal,
    const proto::ReportUnreachableServers& request);
Task<Response> serve_read_members(LeaderTerm& term,
                                  const proto::ReadMembers& request);
Task<Result<void>> change_lun_route(LeaderTerm& term,
                                    proto::ChangeLunRoute request);
// Commits the controller's changes until the term ends.
Task<void> run_lun_moves(std::shared_ptr<LeaderTerm> term);

}  // namespace arenafs::metadata_server
