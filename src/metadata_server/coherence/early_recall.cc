#include "metadata_server/coherence/early_recall.h"

#include <algorithm>

namespace arenafs::metadata_server {
namespace {

// Behind a longer queue, a recall is a small part of the latency.
constexpr size_t kMaxPendingProposalCount = 64;
// A long round trip can hold this many proposals without a queue. A saturated
// leader, whose heartbeats are late too, has more.
constexpr size_t kMaxDistantProposalCount = 1024;
// A proposal passes the Raft core, a peer request and a frame writer.
constexpr int kAppendTaskCount = 3;

void add_key(metadata::CacheKeyList& keys, metadata::CacheKey key) {
  if (std::find(keys.begin(), keys.end(), key) == keys.end()) {
    keys.push_back(std::move(key));
  }
}

void add_entry(metadata::CacheKeyList& keys, uint64_t parent_id,
               const std::string& name) {
  add_key(keys, {InodeId{parent_id}});
  add_key(keys, {InodeId{parent_id}, name});
}

// Also adds the inode that the entry names. Returns whether it exists.
bool add_linked_entry(const LeaderTerm& term, metadata::CacheKeyList& keys,
                      uint64_t parent_id, const std::string& name) {
  proto::Query query;
  query.mutable_lookup()->set_parent_id(parent_id);
  query.mutable_lookup()->set_name(name);
  const metadata::QueryOutcome outcome = term.state.run_query(query);
  add_entry(keys, parent_id, name);
  if (outcome.result.has_error() ||
      !outcome.result.get_value().has_attributes()) {
    return false;
  }
  add_key(keys, {InodeId{outcome.result.get_value().attributes().inode_id()}});
  return true;
}

metadata::CacheKeyList predict_changed_keys(const LeaderTerm& term,
                                            const proto::Mutation& mutation) {
  metadata::CacheKeyList keys;
  if (mutation.has_create() && !mutation.create().is_unnamed()) {
    add_entry(keys, mutation.create().parent_id(), mutation.create().name());
  } else if (mutation.has_remove()) {
    const proto::Remove& remove = mutation.remove();
    if (!add_linked_entry(term, keys, remove.parent_id(), remove.name())) {
      return {};
    }
  } else if (mutation.has_rename()) {
    const proto::Rename& rename = mutation.rename();
    if (!add_linked_entry(term, keys, rename.source_parent_id(),
                          rename.source_name())) {
      return {};
    }
    add_linked_entry(term, keys, rename.target_parent_id(),
                     rename.target_name());
  } else if (mutation.has_set_attributes()) {
    add_key(keys, {InodeId{mutation.set_attributes().inode_id()}});
  } else if (mutation.commit().has_modification_time()) {
    add_key(keys, {InodeId{mutation.commit().inode_id()}});
  }
  return keys;
}

// The log write takes longer than a recall, so it starts first.
Task<void> recall_after_appends(std::shared_ptr<LeaderTerm> term,
                                std::vector<metadata::CacheKey> keys,
                                uint64_t log_index) {
  for (int count = 0; count < kAppendTaskCount; ++count) {
    co_await term->runtime.yield();
  }
  if (term->is_active() && term->state.get_applied_index() < log_index)
    term->coherence.recall_early(keys, log_index);
}

}  // namespace

bool has_short_proposal_queue(const LeaderTerm& term) {
  const uint64_t count = term.proposer.get_pending_count();
  return count < kMaxPendingProposalCount ||
         (count < kMaxDistantProposalCount &&
          term.replica.has_long_round_trip());
}

std::vector<metadata::CacheKey> predict_recalls(
    const LeaderTerm& term, const proto::Mutation& mutation) {
  const metadata::CacheKeyList keys = predict_changed_keys(term, mutation);
  const bool has_holder =
      std::ranges::any_of(keys, [&](const metadata::CacheKey& key) {
        return term.sessions.has_key_holder(key);
      });
  if (!has_holder) return {};
  return {keys.begin(), keys.end()};
}

void send_early_recalls(LeaderTerm& term,
                        std::vector<metadata::CacheKey> keys) {
  if (keys.empty()) return;
  const uint64_t log_index = term.replica.get_last_index() + 1;
  term.runtime.spawn(recall_after_appends(term.shared_from_this(),
                                          std::move(keys), log_index));
}

}  // namespace arenafs::metadata_server
