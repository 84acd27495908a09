#include "metadata_server/coherence/cache_updates.h"

#include <sys/stat.h>

#include "base/counter.h"
#include "metadata_server/coherence/directory_prefetch.h"
#include "metadata_server/requests/requests.h"
#include "protocol/key_query.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {
namespace {

// The listing answers the lookup before the next create, and costs less than
// that query up to this size. After a removal only an empty one pays: it
// answers the last readdir(3) before rmdir(2).
constexpr size_t kMaxUpdatedListingSize = 64;

// Adds the result of `query` under `key`, if it can be leased without a wait.
bool prefetch_query(LeaderTerm& term, const proto::Query& query,
                    const proto::CacheKey& key, PrefetchedKeys& results) {
  metadata::QueryOutcome outcome = term.state.run_query(query);
  const KeyDigestList digests = compute_digests(outcome.read_keys);
  if (!is_leasable_at_once(term, outcome, digests)) return false;
  record_query_outcome(term, query, outcome, digests);
  proto::QueryResult& result = outcome.result.get_value();
  if (!result.is_entry_leased() && !result.is_inode_leased()) return false;
  COUNT_EVENT("metadata_server.key_prefetched");
  proto::PrefetchedKey& prefetched = *results.Add();
  *prefetched.mutable_key() = key;
  prefetched.set_is_listing(query.has_list_directory());
  *prefetched.mutable_result() = std::move(result);
  return true;
}

}  // namespace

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
                        update.prefetched_keys(),
                        mutation.has_remove() ? 0 : kMaxUpdatedListingSize};
  mutation.clear_cache_update();
  return pending;
}

void prefetch_updated_keys(LeaderTerm& term, const PendingUpdate& update,
                           PrefetchedKeys& results) {
  prefetch_keys(term, update.generation, update.session_id,
                update.prefetched_keys, results);
  for (int index = 0, count = results.size(); index < count; ++index) {
    const proto::QueryResult& result = results[index].result();
    const InodeId inode_id{result.attributes().inode_id()};
    if (!result.is_inode_leased() || !S_ISDIR(result.attributes().mode()) ||
        result.attributes().snapshot_id() != 0 ||
        count_entries(*term.state.get_state(), inode_id,
                      update.max_listing_size + 1) > update.max_listing_size) {
      continue;
    }
    proto::CacheKey key;
    key.set_inode_id(to_integer(inode_id));
    proto::Query query;
    query.set_generation(to_integer(update.generation));
    query.set_session_id(update.session_id);
    query.mutable_list_directory()->set_inode_id(key.inode_id());
    prefetch_query(term, query, key, results);
  }
}

void complete_cache_update(LeaderTerm& term, const PendingUpdate& update,
                           Result<proto::MetadataResponse>& response) {
  if (response.has_error()) return;
  prefetch_updated_keys(term, update,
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
  return prefetch_query(term, query, key, results);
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
