#pragma once

#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {

// Early recalls take the keys that a mutation will probably change, so that
// their holders answer while the log is synced. They are only a hint: the
// application of the mutation recalls whatever is leased by then.

// Whether early recalls shorten mutations now.
bool has_short_proposal_queue(const LeaderTerm& term);
// Returns no keys unless one has a holder. A reader may call it.
std::vector<metadata::CacheKey> predict_recalls(
    const LeaderTerm& term, const proto::Mutation& mutation);
// Call it just before the mutation is proposed.
void send_early_recalls(LeaderTerm& term, std::vector<metadata::CacheKey> keys);

}  // namespace arenafs::metadata_server
