// Connects the MoveController to the block servers and to the log.
#pragma once

#include "metadata_server/requests/requests.h"

namespace arenafs::metadata_server {

Task<Response> serve_watch_paths(LeaderTerm& term, const Principal& principal,
                                 const proto::WatchPaths& request);
Task<Response> serve_change_lun_route(LeaderTerm& term,
                                      proto::ChangeLunRoute request);
// Commits the controller's changes until the term ends.
Task<void> run_lun_moves(std::shared_ptr<LeaderTerm> term);

}  // namespace arenafs::metadata_server
