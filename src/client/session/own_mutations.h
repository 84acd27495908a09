#pragma once

#include <array>
#include <string_view>

#include "client/session/metadata_cache.h"

namespace arenafs {

// Lists the cached keys that `mutation` will probably change, and those that
// the caller will probably read next. Leaves `session_id` unset.
proto::CacheUpdate plan_cache_update(const proto::Mutation& mutation,
                                     MetadataCache& cache);

// The keys that this member's mutations have dropped. The leader forgets such a
// key at some time during the mutation, so a result that overlaps the mutation
// is not leased, whatever it says. Also has the last recall of each key. Keys
// that share a hash count as one.
class DroppedKeyTable {
 public:
  // Take it before a request is sent.
  uint64_t get_clock() const { return clock_; }
  // Returns whether a result of the request that began at `start_clock` may be
  // cached under this key.
  bool is_cacheable(uint64_t inode_id, std::string_view name,
                    uint64_t start_clock) const;

  void record_recall(const proto::CacheKey& key, uint64_t notice_sequence);
  // Whether a recall of this key follows a QueryResult.notice_sequence.
  bool is_recalled_after(uint64_t inode_id, std::string_view name,
                         uint64_t notice_sequence) const;
  // The sequences of a new session start again.
  void clear_recalls();

  void begin_mutation(const proto::CacheUpdate& update);
  // These two bracket the caching of the mutation's own results.
  void end_mutation(const proto::CacheUpdate& update);
  void reject_earlier_results(const proto::CacheUpdate& update);

 private:
  struct Slot {
    uint64_t pending_count = 0;
    uint64_t end_clock = 0;
    uint64_t recall_sequence = 0;
  };

  static constexpr size_t kSlotCount = 1024;

  static size_t get_slot_index(uint64_t inode_id, std::string_view name);

  std::array<Slot, kSlotCount> slots_;
  uint64_t clock_ = 0;
};

}  // namespace arenafs
