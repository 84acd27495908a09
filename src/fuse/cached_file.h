// The state of one regular file that PageCache, PageLeaseHolder and
// PageNotifier share.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <optional>

#include "base/identifiers.h"
#include "base/range_set.h"
#include "fuse/caller_set.h"

namespace arenafs::fuse {

// Ends a READ, a change or a notification when it is destroyed.
using PageScope = std::shared_ptr<void>;

struct CachedFile {
  enum class LeaseState {
    kNone,
    kAcquiring,
    kHeld,
    kDropping,
    kDrained,
    kReleasing
  };

  CachedFile(SystemRuntime& runtime, InodeId inode_id)
      : id(inode_id),
        readers(runtime),
        buffered_readers(runtime),
        writers(runtime),
        changed(runtime) {}

  void forget_writers() {
    writers.clear();
    written_end = 0;
  }
  // A size update that runs beside a data change has not started under the
  // lease, and can wait for a READ that waits for that change.
  bool has_leased_size_update() const {
    return size_update_count > 0 && data_change_count == 0;
  }
  bool is_lease_pinned() const {
    return applied_setattr_count < pinning_setattr_count && !has_expired_pages;
  }

  const InodeId id;
  bool is_open = true;

  // The page lease.
  LeaseState state = LeaseState::kNone;
  Generation generation{};
  bool is_exclusive = false;
  bool is_recalled = false;
  // The membership lease has lapsed since the last load.
  bool has_expired_pages = false;
  std::optional<TimePoint> first_load_time;
  // Of the last recall.
  Duration drop_duration{};
  uint64_t waiter_count = 0;
  // The changes of data that wait for it, and the truncations to zero among
  // them.
  uint64_t waiting_write_count = 0;
  uint64_t waiting_erasure_count = 0;
  // Of the acquisitions.
  uint64_t failure_count = 0;
  Error last_failure{};
  // Until then, a READ repeats one that has timed out.
  TimePoint timeout_expiry = TimePoint::min();

  // The start and the end of each unanswered READ.
  std::multimap<uint64_t, uint64_t> reads;
  uint64_t total_read_count = 0;
  uint64_t load_count = 0;
  // No page lies above it.
  uint64_t loaded_end = 0;
  // Includes each valid page that a READ has filled.
  RangeSet loaded_ranges;
  // The threads that have loaded a page with zeros above `zero_offset`, and
  // those that have begun a buffered read(2).
  CallerSet readers;
  CallerSet buffered_readers;
  uint64_t zero_offset = UINT64_MAX;

  // The local changes in progress. One of begin_change() moves from the first
  // count to the second once it no longer waits for loads.
  uint64_t change_count = 0;
  uint64_t data_change_count = 0;
  uint64_t attribute_change_count = 0;
  uint64_t buffered_write_count = 0;
  // The SETATTRs whose reply will have the kernel's own size.
  uint64_t neutral_change_count = 0;
  // The SETATTRs so far, and those whose reply the kernel has applied.
  uint64_t setattr_count = 0;
  uint64_t applied_setattr_count = 0;
  // The threads that wait for the inode's lock to show that.
  uint64_t lock_pass_count = 0;
  // The last one that has started.
  std::atomic<pid_t> lock_passer_id = 0;
  // `setattr_count` after the last one that found no O_RDWR handle.
  uint64_t unleased_setattr_count = 0;
  // `setattr_count` after a truncation that keeps the shared lease, or zero.
  uint64_t pinning_setattr_count = 0;
  // The drops of pages that a truncation can have erased only in the store.
  uint64_t erased_drop_count = 0;

  // The kernel's size at the last probe, unless a change has followed it.
  std::optional<uint64_t> kernel_size;
  // The last caller, whose descriptors reach the inode after a lazy unmount.
  std::atomic<pid_t> caller_id = 0;
  bool is_unreachable = false;
  // The threads whose writes can still raise that size, up to `written_end`.
  CallerSet writers;
  uint64_t written_end = 0;
  uint64_t unanswered_write_count = 0;
  uint64_t size_update_count = 0;
  uint64_t total_update_count = 0;
  TimePoint next_update_time = TimePoint::min();
  // The lowerings that loads may still start beside an attribute change.
  uint64_t remaining_lowering_count = 0;
  std::array<std::atomic<pid_t>, 16> size_updater_ids{};
  // The raises outside the lease that can still set the size. Loads wait.
  uint64_t unleased_raise_count = 0;
  uint64_t total_unleased_raise_count = 0;
  // The last refresh has left a size above the file's.
  bool has_excessive_size = false;

  // A refresh of KernelInodes that has received a size before the first READ.
  // Its thread can still truncate the pages to that size.
  struct EarlyRefresh {
    uint64_t size = 0;
    // From the first READ on, it counts as a size update.
    PageScope update;
  };
  std::optional<EarlyRefresh> early_refresh;

  Condition changed;
};

using FilePointer = std::shared_ptr<CachedFile>;
// The regular files that are open or leased. Most that are only read directly
// have no record.
using CachedFiles = absl::btree_map<InodeId, FilePointer>;

// Increments `count` for the lifetime of the result.
inline PageScope make_counting_scope(const FilePointer& file,
                                     uint64_t CachedFile::*count) {
  ++(*file.*count);
  return PageScope(file.get(), [file, count](void*) {
    if (--(*file.*count) == 0) file->changed.notify_all();
  });
}

}  // namespace arenafs::fuse
