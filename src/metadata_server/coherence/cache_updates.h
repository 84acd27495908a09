// The parts of a request that only concern the sender's cache. A reader may
// call these functions.
#pragma once

#include "base/identifiers.h"
#include "base/result.h"
#include "metadata/state_machine.h"
#include "metadata_server/coherence/key_digest.h"
#include "protocol/metadata.pb.h"

namespace arenafs::metadata_server {

class LeaderTerm;

using CacheKeys = google::protobuf::RepeatedPtrField<proto::CacheKey>;
using PrefetchedKeys = google::protobuf::RepeatedPtrField<proto::PrefetchedKey>;

// What remains to be done for a CacheUpdate after its mutation.
struct PendingUpdate {
  Generation generation{};
  uint64_t session_id = 0;
  CacheKeys prefetched_keys;
  // A prefetched directory with at most this many entries gets its listing.
  size_t max_listing_size = 0;
};

// Removes the update from `mutation`, and stops tracking its dropped keys. Must
// precede every reply that the sender does not retry.
PendingUpdate begin_cache_update(LeaderTerm& term, proto::Mutation& mutation);
// Adds the prefetched keys, and the listings of the small directories among
// them, to `results`. Requires an active term.
void prefetch_updated_keys(LeaderTerm& term, const PendingUpdate& update,
                           PrefetchedKeys& results);
// Adds those to a successful response. Requires an active term.
void complete_cache_update(LeaderTerm& term, const PendingUpdate& update,
                           Result<proto::MetadataResponse>& response);

// Whether a reply may contain `outcome` without a wait. `digests` are those of
// its read keys.
bool is_leasable_at_once(const LeaderTerm& term,
                         const metadata::QueryOutcome& outcome,
                         std::span<const KeyDigest> digests);
// Adds `key` to `results` if it can be leased without a wait. Requires that
// `session_id` is current.
bool prefetch_key(LeaderTerm& term, Generation generation, uint64_t session_id,
                  const proto::CacheKey& key, PrefetchedKeys& results);
// Adds to `results` those of `keys` that can be leased without a wait.
void prefetch_keys(LeaderTerm& term, Generation generation, uint64_t session_id,
                   const CacheKeys& keys, PrefetchedKeys& results);

}  // namespace arenafs::metadata_server
