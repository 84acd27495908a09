#pragma once

#include "metadata/state.h"
#include "protocol/metadata.pb.h"

namespace arenafs::metadata_server {

class LeaderTerm;

// Stops at `limit`, which must be positive.
size_t count_entries(const metadata::State& state, InodeId directory_id,
                     size_t limit);

// Adds to `result`, which answers `request`, its prefetched keys, the lookups
// of the rest of its path, and speculative results. All are leased. A reader
// may call it. See docs/metadata-prefetch.md.
void prefetch_directory(LeaderTerm& term, const proto::Query& request,
                        proto::QueryResult& result);

}  // namespace arenafs::metadata_server
