#pragma once

#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {

// Recalls the keys that `mutation` will probably change, so that their holders
// answer while the log is synced. Only a hint: the application of the mutation
// recalls whatever is leased by then.
void send_early_recalls(LeaderTerm& term, const proto::Mutation& mutation);

}  // namespace arenafs::metadata_server
