#include "metadata_server/coherence/cache_updates.h"

#include "base/counter.h"
#include "metadata_server/requests/requests.h"
#include "protocol/key_query.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {

PendingUpdate begin_cache_update(LeaderTerm& term, proto::Mutation& mutation) {
  if (!mutation.has_cache_update()) return {};
  const proto::CacheUpdate& update = mutation.cache_update();
  const Generation generation{mutation.generation()};
  KeyDigestList dropped_keys;
  for (const proto::CacheKey& key : update.dropped_keys()) {
    if (dropped_keys.size() == kMaxPrefetchedKeyCount) break;
    dropped_keys.emplace_back(InodeId{key.inode_id()}, key.name());
  }
  term.sessions.release_keys(generation, update.session_id(),
                             mutation.sequence(), dropped_keys);
  PendingUpdate pending{generation, update.session_id(),
                        update.prefetched_keys()};
  mutation.clear_cache_update();
  return pending;
}

void complete_cache_update(LeaderTerm& term, const PendingUpdate& update,
                           Result<proto::MetadataResponse>& response) {
  if (response.has_error()) return;
  prefetch_keys(term, update.generation, update.session_id,
                update.prefetched_keys,
                *response.get_value().mutable_prefetched_keys());
}

bool is_leasable_at_once(const LeaderTerm& term,
                         const metadata::QueryOutcome& outcome,
                         std::span<const KeyDigest> digests) {
  return !outcome.result.has_error() && !is_unlinked(outcome) &&
         !term.coherence.has_barrier(digests);
}

bool prefetch_key(LeaderTerm& term, Generation generation, uint64_t session_id,
                  const proto::CacheKey& key, PrefetchedKeys& results) {
  proto::Query query = make_key_query(key);
  query.set_generation(to_integer(generation));
  query.set_session_id(session_id);
  metadata::QueryOutcome outcome = term.state.run_query(query);
  const KeyDigestList digests = compute_digests(outcome.read_keys);
  if (!is_leasable_at_once(term, outcome, digests)) return false;
  record_query_outcome(term, query, outcome, digests);
  proto::QueryResult& result = outcome.result.get_value();
  if (!result.is_entry_leased() && !result.is_inode_leased()) return false;
  COUNT_EVENT("metadata_server.key_prefetched");
  proto::PrefetchedKey& prefetched = *results.Add();
  *prefetched.mutable_key() = key;
  *prefetched.mutable_result() = std::move(result);
  return true;
}

void prefetch_keys(LeaderTerm& term, Generation generation, uint64_t session_id,
                   const CacheKeys& keys, PrefetchedKeys& results) {
  for (int index = 0; index < std::min(keys.size(), kMaxPrefetchedKeyCount) &&
                      term.sessions.is_current(generation, session_id);
       ++index) {
    prefetch_key(term, generation, session_id, keys[index], results);
  }
}

}  // namespace arenafs::metadata_server
