#include "metadata_server/coherence/cache_updates.h"

#include "base/counter.h"
#include "metadata_server/requests/requests.h"
#include "protocol/key_query.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {
namespace {

// Returns the digests of the first kMaxPrefetchedKeyCount keys, and starts to
// load their holders into the CPU's cache.
KeyDigestList load_keys(const LeaderTerm& term, const CacheKeys& keys) {
  KeyDigestList digests;
  for (int index = 0; index < std::min(keys.size(), kMaxPrefetchedKeyCount);
       ++index) {
    term.sessions.prefetch_key(digests.emplace_back(
        InodeId{keys[index].inode_id()}, keys[index].name()));
  }
  return digests;
}

}  // namespace

PendingUpdate begin_cache_update(LeaderTerm& term, proto::Mutation& mutation) {
  if (!mutation.has_cache_update()) return {};
  const proto::CacheUpdate& update = mutation.cache_update();
  const Generation generation{mutation.generation()};
  const KeyDigestList dropped_keys = load_keys(term, update.dropped_keys());
  // The mutation's application uses these.
  load_keys(term, update.prefetched_keys());
  if (term.sessions.is_current(generation, update.session_id()) &&
      term.sessions.advance_update_sequence(generation, mutation.sequence())) {
    for (const KeyDigest& key : dropped_keys) {
      term.sessions.release_key(generation, key);
    }
  }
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

void prefetch_keys(LeaderTerm& term, Generation generation, uint64_t session_id,
                   const CacheKeys& keys, PrefetchedKeys& results) {
  for (int index = 0; index < std::min(keys.size(), kMaxPrefetchedKeyCount) &&
                      term.sessions.is_current(generation, session_id);
       ++index) {
    proto::Query query = make_key_query(keys[index]);
    query.set_generation(to_integer(generation));
    query.set_session_id(session_id);
    metadata::QueryOutcome outcome = term.state.run_query(query);
    const KeyDigestList digests = compute_digests(outcome.read_keys);
    record_query_outcome(term, query, outcome, digests);
    if (outcome.result.has_error() || term.coherence.has_barrier(digests)) {
      continue;
    }
    proto::QueryResult& result = outcome.result.get_value();
    if (!result.is_entry_leased() && !result.is_inode_leased()) continue;
    COUNT_EVENT("metadata_server.key_prefetched");
    proto::PrefetchedKey& prefetched = *results.Add();
    *prefetched.mutable_key() = keys[index];
    *prefetched.mutable_result() = std::move(result);
  }
}

}  // namespace arenafs::metadata_server
