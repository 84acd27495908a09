// The store epoch increases with each restore of the metadata store. It is the
// upper part of every Raft term, log index and inode id, so whatever a restored
// store issues exceeds whatever an earlier epoch issued. See docs/backup.md.
#pragma once

#include <cstdint>

namespace arenafs {

inline constexpr int kStoreEpochShift = 48;
// Inode ids have only 48 bits, because FUSE node ids need the others.
inline constexpr int kInodeEpochShift = 36;
inline constexpr uint64_t kMaxStoreEpoch = 4000;

// Returns the store epoch that issued a term or a log index.
constexpr uint64_t get_store_epoch(uint64_t identifier) {
  return identifier >> kStoreEpochShift;
}

// Returns the term and the log index of the state with which `store_epoch`
// starts.
constexpr uint64_t get_epoch_base(uint64_t store_epoch) {
  return store_epoch << kStoreEpochShift;
}

// Returns the first store epoch whose inode ids exceed all that were issued up
// to about `log_index`. A log entry creates at most one inode.
constexpr uint64_t get_next_store_epoch(uint64_t log_index) {
  constexpr uint64_t kMaxUnseenEntryCount = uint64_t{1} << 32;
  const uint64_t store_epoch = get_store_epoch(log_index);
  const uint64_t max_entry_count =
      log_index - get_epoch_base(store_epoch) + kMaxUnseenEntryCount;
  return store_epoch + 1 + (max_entry_count >> kInodeEpochShift);
}

}  // namespace arenafs
