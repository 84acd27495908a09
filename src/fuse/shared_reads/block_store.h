#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "shared_cache/block_cache.h"
#include "shared_tables/shared_memory.h"

namespace arenafs::fuse {

// The writer of one domain's shared_cache::BlockCache.
//
// The blocks of a stream are first on probation, in a short FIFO. A file that
// is read once therefore evicts nothing else, and reuses resident pages. Those
// that are loaded again, and short reads, are retained by the CLOCK algorithm.
class BlockStore {
 public:
  static Result<std::unique_ptr<BlockStore>> create_store(uint64_t slot_count,
                                                          uint64_t token);
  BlockStore(SharedMemory memory, Descriptor read_only_memory,
             uint64_t slot_count, uint64_t token);
  BlockStore(const BlockStore&) = delete;
  // Frees the memory, even if a process keeps it mapped. See free_blocks().
  ~BlockStore();

  const shared_cache::BlockCache& get_cache() const { return cache_; }
  // For a process of the domain.
  int get_descriptor() const { return read_only_memory_.get(); }
  // Of the slots that were ever used.
  uint32_t get_used_slot_count() const { return unused_slot_; }
  // Includes the index, but no block after its release_block().
  uint64_t get_memory_size() const;
  bool has_blocks() const {
    return !probation_slots_.empty() || !retained_slots_.empty();
  }
  uint64_t get_probation_size() const {
    return max_probation_count_ * shared_cache::kSharedBlockSize;
  }
  // Takes a copy of BlockUsage's epochs, and starts the next epoch.
  void record_read_epochs(std::span<const uint8_t> epochs);

  void publish_file(const shared_cache::FileEntry& entry);
  void remove_file(uint64_t inode_id);
  void remove_all_files();

  struct Reservation {
    uint32_t slot = 0;
    bool is_retained = false;
  };
  // Returns a slot that no process uses, or nothing if all are reserved. Its
  // block may be written without the runtime's lock, until publish_block().
  std::optional<Reservation> reserve_slot(const shared_cache::BlockEntry& entry,
                                          bool is_stream,
                                          absl::FunctionRef<bool()> may_grow);
  void publish_block(Reservation reservation,
                     const shared_cache::BlockEntry& entry);
  // Evicts a block, whose memory free_blocks() must free. Returns false if
  // there is none, or if too many wait for that.
  bool release_block();
  // Returns the slots of those blocks, oldest first.
  const std::vector<uint32_t>& get_unfreed_slots() const {
    return unfreed_slots_;
  }
  // Visits every mapping of the memory, of which a process can create any
  // number. It therefore must not run under the runtime's lock, and may run
  // beside the other functions.
  void free_blocks(std::span<const uint32_t> slots) const;
  // Call it after free_blocks() of the first `slot_count` unfreed slots.
  void reuse_slots(size_t slot_count);

 private:
  // Returns whether the block was recently on probation, and records that it
  // is.
  bool exchange_history(const shared_cache::BlockEntry& entry);
  std::optional<uint32_t> evict_block(bool prefers_probation);

  SharedMemory memory_;
  Descriptor read_only_memory_;
  const uint64_t slot_count_;
  const uint64_t max_probation_count_;
  shared_cache::BlockCache cache_;
  uint64_t last_sequence_ = 0;
  // The slots from this one on were never used.
  uint32_t unused_slot_ = 0;
  std::vector<uint32_t> unfreed_slots_;
  // Without memory.
  std::vector<uint32_t> released_slots_;
  // Oldest first.
  std::deque<uint32_t> probation_slots_;
  std::deque<uint32_t> retained_slots_;
  // Hashes of the last blocks on probation.
  std::vector<uint32_t> history_;
  // By slot: a copy of BlockUsage's, and its value when the CLOCK last passed.
  std::vector<uint8_t> read_epochs_;
  std::vector<uint8_t> passed_epochs_;
};

}  // namespace arenafs::fuse
