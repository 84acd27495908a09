#pragma once

#include <memory>
#include <optional>

#include "block_server/data/call_tracker.h"
#include "block_server/data/concurrency_limit.h"
#include "config/config.h"
#include "runtime/runtime.h"
#include "runtime/synchronization.h"

namespace arenafs::block {

// The locked descriptor through which the file data of one LUN passes.
class Disk {
 public:
  struct Permit {
    ConcurrencyLimit::Permit unit;
    CallTracker::Call call;
  };

  // At most `max_call_count` permits exist, so that a stalled disk occupies a
  // bounded number of threads.
  Disk(Runtime& runtime, CallTracker& calls, LunConfig config,
       uint64_t max_call_count);

  Task<Result<void>> open();
  uint64_t get_size() const { return size_; }
  // Describes a failed sync, a stall or a recent failure of the last write, or
  // returns an empty string.
  std::string get_health_error() const;
  // Whether a running call or the queue for permits is unusually old.
  bool has_backlog() const;
  // Whether a running call of any LUN of the server has waited noticeably.
  bool is_device_backlogged() const {
    return calls_.has_call_before(runtime_.get_time() -
                                  BacklogLimit::kShortDelay);
  }
  // Returns the longest time that a running call has not advanced.
  Duration get_idle_duration() const;
  // The same for the running read of run_probes(), which no limit delays.
  Duration get_probe_idle_duration() const {
    return calls_.get_probe_idle_duration(config_.id);
  }
  // The same for writes and syncs. A slow read can be one bad sector.
  Duration get_write_idle_duration() const {
    return calls_.get_write_idle_duration(config_.id);
  }
  bool has_sync_error() const { return sync_error_.has_value(); }
  // Whether a sync has failed, or the storage has failed the last write.
  bool has_write_error() const { return sync_error_ || has_last_write_failed_; }
  // Makes the running sync, if any, advance with each range that it writes.
  void watch_running_sync();

  // Waits for the right to call read() or write(). Returns kUnavailable instead
  // of joining a queue whose calls have not advanced for kMaxServerWait.
  Task<Result<Permit>> acquire_permit(TrafficClass traffic_class, uint64_t size,
                                      std::string_view member_name = {});
  // Measures the queue of the device with small reads that need no permit.
  Task<void> run_probes();

  // Both fail with kIoError beyond the end of the file, which never grows.
  // `destination` must be aligned to kBlockSize. A read of a LUN with a fence
  // method fails with kUnavailable if the whole path to the storage has failed.
  Task<Result<void>> read(uint64_t offset, MutableByteSpan destination);
  Task<Result<void>> write(uint64_t offset, ByteSpan source);

  // As File::pin(). Returns null where a copy is cheaper or required.
  Task<std::unique_ptr<PinnedBytes>> pin(uint64_t offset, uint64_t length);

  // Counts as a write.
  Task<Result<void>> discard(uint64_t offset, uint64_t length);
  // Reads the medium, and neither uses nor fills the page cache. Acquires its
  // own permit. `destination` must be aligned to kBlockSize. Fails with
  // kUnavailable if the whole path has failed, which is no damage of the
  // medium.
  Task<Result<void>> read_uncached(uint64_t offset,
                                   MutableByteSpan destination);
  // As the method of File. Acquires its own permit.
  Task<Result<RangeSet>> list_written_ranges(uint64_t offset, size_t max_count);
  Task<std::optional<uint64_t>> find_space_shortage() {
    return file_->find_space_shortage();
  }

  // Makes durable every write that completed before the call, those of earlier
  // processes included. Concurrent callers share one sync. Returns kUnavailable
  // if another caller's sync is still running at `deadline`. After one failed
  // sync, every write and flush fails.
  Task<Result<void>> flush(TimePoint deadline);
  // A flush() covers the writes that this count includes at its start.
  uint64_t get_completed_write_count() const { return completed_write_count_; }
  // As flush(), but also succeeds for writes that a failed sync has lost, once
  // a later one shows that none of them is left to reach the medium.
  Task<Result<void>> settle_writes(TimePoint deadline);
  // Accepts writes again after a failed sync. Requires that no write is
  // running, and a new incarnation, so that no member can flush the writes that
  // were lost.
  Task<void> clear_write_errors();

 private:
  bool is_within_bounds(uint64_t offset, uint64_t length) const;
  Task<void> refresh_size();
  // Queries the size again before it refuses, because a LUN can be repaired.
  Task<Result<void>> check_bounds(uint64_t offset, uint64_t length);
  Task<Result<void>> write_range(uint64_t offset, ByteSpan source);
  // Replaces the `error` of a read with kUnavailable unless others succeed.
  Task<Error> classify_read_error(Error error);
  File& get_uncached_file() { return direct_file_ ? *direct_file_ : *file_; }
  bool is_queue_stalled() const;
  Task<void> sync_file();
  Task<void> follow_writeback();
  // Holds writes in the queue for permits while the page cache has as much as
  // the device takes in a short time, and starts the sync that ends this.
  void limit_dirty_size();
  Task<void> sync_dirty_ranges();

  Runtime& runtime_;
  CallTracker& calls_;
  const LunConfig config_;
  std::unique_ptr<File> file_;
  // Null on a file system without O_DIRECT, such as tmpfs before Linux 6.6.
  std::unique_ptr<File> direct_file_;
  uint64_t size_ = 0;

  // Empty if the last write has succeeded.
  std::string write_problem_;
  TimePoint write_problem_expiry_;
  bool has_last_write_failed_ = false;

  ConcurrencyLimit permits_;
  uint64_t queued_count_ = 0;
  // When the queue for permits formed, and when it last advanced.
  TimePoint queue_start_time_;
  TimePoint queue_progress_time_;

  // Starts at 1, for the unsynced writes of earlier processes.
  uint64_t completed_write_count_ = 1;
  uint64_t durable_write_count_ = 0;
  std::optional<CallTracker::Call> running_sync_;
  // Written since the last sync started.
  RangeSet dirty_ranges_;
  uint64_t dirty_size_ = 0;
  BacklogLimit dirty_limit_{runtime_, 2 * kMiB};
  bool is_syncing_dirty_ranges_ = false;
  // What the running sync covers and follow_writeback() has not yet awaited.
  RangeSet syncing_ranges_;
  bool is_following_writeback_ = false;
  Condition sync_completed_;
  std::optional<Error> sync_error_;
  uint64_t cleared_sync_error_count_ = 0;
  // Held during a sync after `sync_error_`, and to clear it.
  Semaphore settlement_mutex_;
};

}  // namespace arenafs::block
