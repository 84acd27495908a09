#pragma once

#include <functional>
#include <set>
#include <vector>

#include "client/session/cache_mirror.h"
#include "client/session/entry_observer.h"
#include "client/session/external_cache.h"
#include "client/session/listing_prefetcher.h"
#include "client/session/metadata_cache.h"
#include "client/session/metadata_client.h"
#include "client/session/own_mutations.h"
#include "client/session/page_leases.h"
#include "client/session/pending_misses.h"
#include "client/session/sibling_prefetcher.h"

namespace arenafs {

// This member's cache session with the leader. Answers queries from the cache
// while its lease is valid, and receives the leader's notices.
class Session : public Membership::Observer,
                public MetadataClient::CacheObserver {
 public:
  class Delegate {
   public:
    virtual ~Delegate() = default;

    virtual std::vector<uint64_t> list_open_inodes() = 0;
    virtual bool has_open_inodes() const { return false; }
    virtual bool is_open(InodeId /*inode_id*/) const { return false; }
    // Whether a create that began before that call is still in progress.
    virtual bool has_unlisted_creates() const { return false; }
    // Receives every notice except recalls.
    virtual void handle_notice(const proto::Notice& notice) = 0;
  };

  Session(Runtime& runtime, LeaderChannel& leader, Membership& membership,
          MetadataClient& metadata, uint64_t cache_capacity)
      : runtime_(runtime),
        leader_(leader),
        membership_(membership),
        metadata_(metadata),
        prefetcher_(cache_capacity / 8) {
    set_cache_capacity(cache_capacity);
  }

  // The prefetcher keeps its eighth of the initial capacity.
  void set_cache_capacity(uint64_t capacity) {
    cache_.set_capacity(capacity / 8 * 7);
  }

  void start(Delegate& delegate);
  // Drops the cache. A new session follows.
  void reset();

  void set_external_cache(ExternalCache& cache) { external_cache_ = &cache; }
  void set_entry_observer(EntryObserver& observer) { observer_ = &observer; }
  // The other member's mutation completes after `handler`, or after the cache
  // lease. `handler` must not query the inode, which would wait for that
  // mutation.
  using ChangeHandler = std::function<Task<void>(proto::Notice::InodeChange)>;
  void set_change_handler(ChangeHandler handler) {
    change_handler_ = std::move(handler);
  }
  // For a member that does not read what it has just changed.
  void disable_update_prefetch() { prefetches_updates_ = false; }
  void add_cache_mirror(CacheMirror& mirror) { mirrors_.push_back(&mirror); }
  // Makes the mirrors unusable until the next update_usability().
  void suspend_mirrors() {
    for (CacheMirror* mirror : mirrors_)
      mirror->set_lease_expiry(TimePoint::min());
  }
  // Returns what the cache has for `query`, or null. The mirror may keep it,
  // but an absent name only if find_entry() has it.
  SharedQueryResult find_leased_result(const proto::Query& query) {
    return use_cache() ? cache_.find(query) : nullptr;
  }
  // Call it before this member can change the inode without a mutation.
  void drop_mirrored_inode(InodeId inode_id) {
    for (CacheMirror* mirror : mirrors_) mirror->drop_key(inode_id, "");
  }
  // See Client::get_lease_expiry().
  TimePoint get_lease_expiry(const proto::Attributes& attributes);
  // Returns whether the cache may answer now. Keeps its lease renewed.
  bool use_cache();

  PageLeases& get_page_leases() { return page_leases_; }

  // Zero between sessions.
  uint64_t get_id() const { return id_; }
  Task<Result<uint64_t>> wait_for_id(Operation operation);

  // A linearizable read, from the cache or else from the leader.
  Task<Result<SharedQueryResult>> read(Operation operation, proto::Query query);
  // Returns nothing unless the cache can resolve the name. Zero is absent.
  std::optional<InodeId> find_entry(uint64_t parent_id,
                                    const std::string& name);
  // Returns null unless the directory's permissions are cached, and its other
  // attributes are not.
  SharedQueryResult find_permissions(InodeId inode_id);
  // As read(), always from the leader.
  Task<Result<SharedQueryResult>> fetch(Operation operation,
                                        proto::Query query);

  // Lookups of the names in `page` will prefetch the others.
  void record_listing(const proto::Query::ListDirectory& request,
                      const proto::QueryResult& page);

  // Returns the cached results of the other regular files in the directory of
  // the file `inode_id` and below it, nearest first, and at most 256. Omits a
  // directory whose listing is not cached, or that an earlier call has covered.
  // The results are only hints: they can be outdated, and open no file.
  std::vector<SharedQueryResult> list_prefetched_files(InodeId inode_id) {
    return cache_.list_neighbor_files(to_integer(inode_id));
  }

  // Answers a report_when_closed notice.
  void report_closed(InodeId inode_id);
  // Follows those answers for the notice with `sequence`.
  void report_answered(uint64_t sequence);

  void prepare_renewal(proto::Renew& request) override;
  void complete_renewal(const proto::Renew& request,
                        const proto::Renewed& response,
                        TimePoint send_time) override;

  uint64_t begin_update(proto::Mutation& mutation) override;
  void end_update(const proto::CacheUpdate& update, uint64_t token,
                  proto::MetadataResponse* response) override;
  void update_usability() override;

 private:
  friend class ClientTransfer;

  // When a request was sent.
  struct RequestStart {
    uint64_t session_id = 0;
    // Of `dropped_keys_`.
    uint64_t clock = 0;
  };

  // As fetch(), with the prefetch that a miss of the cache justifies.
  Task<Result<SharedQueryResult>> fetch_with_prefetch(Operation operation,
                                                      proto::Query query);
  // Caches the parts of `result` that are still leased.
  SharedQueryResult store_result(const proto::Query& query,
                                 proto::QueryResult result, RequestStart start,
                                 bool is_speculative = false);
  void store_prefetched_keys(
      google::protobuf::RepeatedPtrField<proto::PrefetchedKey> keys,
      RequestStart start);
  void drop_key(const proto::CacheKey& key, bool is_recall);
  void drop_all_keys();
  // The last notice up to which all have taken effect.
  uint64_t get_acknowledged_sequence() const;
  void start_change(const proto::Notice& notice);
  Task<void> apply_change(proto::Notice::InodeChange change,
                          uint64_t session_id, uint64_t sequence);
  Task<void> run();
  Task<void> run_closed_reporter();
  Task<Result<void>> open_session(Operation operation);
  Task<Result<void>> poll(Operation operation);
  Task<void> send_poll();
  Task<Result<proto::MetadataResponse>> send(
      Operation operation, const proto::MetadataRequest& request);
  void process_notices(
      const google::protobuf::RepeatedPtrField<proto::Notice>& notices);

  Runtime& runtime_;
  LeaderChannel& leader_;
  Membership& membership_;
  MetadataClient& metadata_;
  Delegate* delegate_ = nullptr;

  PageLeases page_leases_{runtime_, membership_, metadata_, *this};
  MetadataCache cache_;
  ListingPrefetcher prefetcher_;
  SiblingPrefetcher siblings_;
  PendingMisses pending_misses_{runtime_};
  DroppedKeyTable dropped_keys_;
  ExternalCache* external_cache_ = nullptr;
  EntryObserver* observer_ = nullptr;
  std::vector<CacheMirror*> mirrors_;
  uint64_t id_ = 0;
  uint64_t last_requested_id_ = 0;
  uint64_t processed_sequence_ = 0;
  ChangeHandler change_handler_;
  // The sequences of the notices for which that is running, and until when the
  // leader can wait for them.
  std::set<uint64_t> changing_sequences_;
  TimePoint change_deadline_;
  Condition change_applied_{runtime_};
  // Of the last recall that dropped every key.
  uint64_t last_recall_sequence_ = 0;
  TimePoint cache_expiry_ = TimePoint::min();
  // The cache was consulted since the last renewal.
  bool is_active_ = false;
  bool prefetches_updates_ = true;
  std::vector<uint64_t> closed_inode_ids_;
  // For the next poll.
  uint64_t answered_sequence_ = 0;
  std::vector<uint64_t> unused_inode_ids_;
  Condition session_started_{runtime_};
  Condition inode_closed_{runtime_};
};

// Returns a query for the attributes and the first slices of `inode_id`.
proto::Query make_inode_query(InodeId inode_id);

}  // namespace arenafs
