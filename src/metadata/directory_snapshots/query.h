#pragma once

#include "base/result.h"
#include "metadata/effects.h"
#include "metadata/state.h"
#include "protocol/metadata.pb.h"

namespace arenafs::metadata {

// Whether `query` names a snapshot, or looks up the list of snapshots.
bool is_snapshot_query(const State& state, const proto::Query& query);

// Answers such a query. A result from a snapshot depends on one cache key, and
// `is_entry_leased` will cover all of it. Of a list, only the name is leased.
Result<proto::QueryResult> run_snapshot_query(const State& state,
                                              const proto::Query& query,
                                              CacheKeyList& read_keys);

}  // namespace arenafs::metadata
