#include "block_server/data/disk.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "block_server/records/locked_file.h"
#include "block_server/records/records.h"
#include "protocol/limits.h"

namespace arenafs::block {
namespace {

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kMinBacklogAge = 250ms;
// A repaired LUN may get no write that would end the report.
constexpr Duration kWriteProblemDuration = 30s;

}  // namespace

Disk::Disk(Runtime& runtime, CallTracker& calls, LunConfig config,
           uint64_t max_call_count)
    : runtime_(runtime),
      calls_(calls),
      config_(std::move(config)),
      permits_(runtime, max_call_count),
      sync_completed_(runtime),
      settlement_mutex_(runtime, 1) {
  limit_dirty_size();
}

Task<Result<void>> Disk::open() {
  const OpenOptions options{
      .shared_lock = config_.fence == FenceMethod::kProcess,
      .direct = config_.direct_io,
      .bulk_writes = true};
  CO_ASSIGN_OR_RETURN(
      file_, co_await open_locked_file(runtime_, config_.path, options));
  CO_ASSIGN_OR_RETURN(size_, co_await file_->get_size());
  const OpenOptions direct_options{.direct = true};
  Result<std::unique_ptr<File>> direct_file =
      co_await runtime_.get_storage().open_file(config_.path, direct_options);
  if (direct_file.has_error()) {
    spdlog::warn("scrubbing of LUN {} cannot bypass the page cache: {}",
                 config_.id, direct_file.get_error().message);
  } else {
    direct_file_ = std::move(direct_file).get_value();
  }
  co_return {};
}

std::string Disk::get_health_error() const {
  if (sync_error_) return "a sync has failed: " + sync_error_->message;
  const bool is_stalled = (queued_count_ > 0 || running_sync_) &&
                          get_idle_duration() > kMaxServerWait;
  if (is_stalled) return "the disk is stalled";
  return runtime_.get_time() < write_problem_expiry_ ? write_problem_ : "";
}

bool Disk::has_backlog() const {
  const TimePoint limit = runtime_.get_time() - kMinBacklogAge;
  const auto call = calls_.find_oldest_call(config_.id);
  return (call && call->start_time < limit) ||
         (queued_count_ > 0 && queue_start_time_ < limit);
}

Duration Disk::get_idle_duration() const {
  const auto call = calls_.find_oldest_call(config_.id);
  return call ? runtime_.get_time() - call->progress_time : Duration();
}

void Disk::watch_running_sync() {
  if (running_sync_ && direct_file_ &&
      !std::exchange(is_following_writeback_, true)) {
    runtime_.spawn(follow_writeback());
  }
}

// Linux reports a writeback error once per descriptor, so this must not use the
// descriptor of the sync.
Task<void> Disk::follow_writeback() {
  while (!syncing_ranges_.empty()) {
    const auto [start, end] = *syncing_ranges_.get_ranges().begin();
    const uint64_t length = std::min(end - start, kMiB);
    syncing_ranges_.erase(start, length);
    const Result<void> result =
        co_await direct_file_->write_back(start, length);
    if (result.has_error()) break;
    if (running_sync_) running_sync_->record_progress();
  }
  is_following_writeback_ = false;
}

Task<void> Disk::run_probes() {
  const Buffer block = Buffer::allocate(kBlockSize);
  while (true) {
    co_await runtime_.sleep_for(kProbeInterval);
    limit_dirty_size();
    const TimePoint start_time = runtime_.get_time();
    calls_.start_probe(config_.id);
    const Result<void> result =
        co_await get_uncached_file().read(0, block.get_span());
    calls_.end_probe(config_.id);
    if (result.has_error()) continue;
    permits_.record_probe(runtime_.get_time() - start_time,
                          calls_.is_idle_since(start_time));
  }
}

void Disk::limit_dirty_size() {
  if (config_.direct_io) return;
  // After a failed sync, writes must get their error.
  const uint64_t limit = sync_error_ ? UINT64_MAX : dirty_limit_.get_size();
  permits_.set_cache_room(limit - std::min(limit, dirty_size_));
  if (dirty_size_ >= limit && !std::exchange(is_syncing_dirty_ranges_, true)) {
    runtime_.spawn(sync_dirty_ranges());
  }
}

Task<void> Disk::sync_dirty_ranges() {
  while (!sync_error_ && dirty_size_ >= dirty_limit_.get_size()) {
    if (running_sync_) {
      co_await sync_completed_.wait();
    } else {
      COUNT_EVENT("block.dirty_limit_reached");
      co_await sync_file();
    }
  }
  is_syncing_dirty_ranges_ = false;
}

bool Disk::is_queue_stalled() const {
  return runtime_.get_time() - queue_progress_time_ > kMaxServerWait &&
         get_idle_duration() > kMaxServerWait;
}

Task<Result<Disk::Permit>> Disk::acquire_permit(TrafficClass traffic_class,
                                                uint64_t size,
                                                std::string_view member_name) {
  if (queued_count_ == 0)
    queue_start_time_ = queue_progress_time_ = runtime_.get_time();
  if (queued_count_ > 0 && !permits_.can_start(traffic_class) &&
      is_queue_stalled()) {
    COUNT_EVENT("block.stalled_disk_refused");
    co_return make_error(
        ErrorCode::kUnavailable,
        "the disk of LUN {} is stalled with {} queued requests", config_.id,
        queued_count_);
  }
  ++queued_count_;
  const DiskRequest request{traffic_class, size, member_name};
  ConcurrencyLimit::Permit permit = co_await permits_.acquire(request);
  if (--queued_count_ > 0) queue_progress_time_ = runtime_.get_time();
  Permit tracked{std::move(permit),
                 CallTracker::Call(calls_, config_.id,
                                   traffic_class == TrafficClass::kWrite)};
  co_return std::move(tracked);
}

bool Disk::is_within_bounds(uint64_t offset, uint64_t length) const {
  return offset <= size_ && length <= size_ - offset;
}

Task<void> Disk::refresh_size() {
  const Result<uint64_t> size = co_await file_->get_size();
  if (!size.has_error()) size_ = size.get_value();
}

Task<Result<void>> Disk::check_bounds(uint64_t offset, uint64_t length) {
  if (!is_within_bounds(offset, length)) co_await refresh_size();
  if (is_within_bounds(offset, length)) co_return {};
  COUNT_EVENT("block.access_beyond_end");
  co_return make_error(ErrorCode::kIoError,
                       "offset={} length={} is beyond the end of {} (size={})",
                       offset, length, config_.path, size_);
}

Task<Result<void>> Disk::read(uint64_t offset, MutableByteSpan destination) {
  CO_RETURN_IF_ERROR(co_await check_bounds(offset, destination.size()));
  // A slow read does not lower the concurrency: it can be one marginal sector.
  const TimePoint start_time = runtime_.get_time();
  Result<void> result = co_await file_->read(offset, destination);
  if (!result.has_error()) calls_.advance_probes(start_time);
  // One bad sector fails its whole folio of the page cache, of up to 2 MiB.
  if (result.has_error() && direct_file_ && !config_.direct_io) {
    result = co_await direct_file_->read(offset, destination);
  }
  if (result.has_error()) {
    COUNT_EVENT("block.read_failed");
    // The file may have been truncated since open().
    co_await refresh_size();
    if (config_.fence != FenceMethod::kNone)
      result = co_await classify_read_error(result.get_error());
  }
  co_return result;
}

// Two distant blocks, because either can be a bad sector itself.
Task<Error> Disk::classify_read_error(Error error) {
  const Buffer block = Buffer::allocate(kBlockSize);
  for (const uint64_t offset : {uint64_t{0}, kReservedAreaSize - kBlockSize}) {
    const Result<void> result =
        co_await get_uncached_file().read(offset, block.get_span());
    if (!result.has_error()) co_return error;
  }
  co_await refresh_size();
  if (size_ < kReservedAreaSize) co_return error;
  COUNT_EVENT("block.path_failed");
  co_return make_error(ErrorCode::kUnavailable,
                       "no read of LUN {} reaches the storage: {}", config_.id,
                       error.message);
}

Task<std::unique_ptr<PinnedBytes>> Disk::pin(uint64_t offset, uint64_t length) {
  constexpr uint64_t kMinPinnedLength = 32 * kKiB;
  if (config_.direct_io || length < kMinPinnedLength) co_return nullptr;
  const TimePoint start_time = runtime_.get_time();
  std::unique_ptr<PinnedBytes> bytes = co_await file_->pin(offset, length);
  if (bytes) calls_.advance_probes(start_time);
  co_return std::move(bytes);
}

Task<Result<void>> Disk::write(uint64_t offset, ByteSpan source) {
  const Result<void> result = co_await write_range(offset, source);
  write_problem_.clear();
  if (result.has_error()) {
    write_problem_ = "the last write has failed: " + result.get_error().message;
    write_problem_expiry_ = runtime_.get_time() + kWriteProblemDuration;
  }
  co_return result;
}

Task<Result<void>> Disk::write_range(uint64_t offset, ByteSpan source) {
  if (sync_error_) co_return *sync_error_;
  CO_RETURN_IF_ERROR(co_await check_bounds(offset, source.size()));
  const TimePoint start_time = runtime_.get_time();
  const Result<void> result = co_await file_->write(offset, source);
  permits_.record_call(start_time);
  has_last_write_failed_ = result.has_error(ErrorCode::kIoError);
  // A failed write can have changed part of its range.
  ++completed_write_count_;
  dirty_ranges_.insert(offset, source.size());
  dirty_size_ += source.size();
  limit_dirty_size();
  if (result.has_error()) COUNT_EVENT("block.write_failed");
  co_return result;
}

Task<Result<void>> Disk::discard(uint64_t offset, uint64_t length) {
  if (sync_error_) co_return *sync_error_;
  const Result<void> result = co_await file_->discard(offset, length);
  ++completed_write_count_;
  co_return result;
}

Task<Result<void>> Disk::read_uncached(uint64_t offset,
                                       MutableByteSpan destination) {
  CO_ASSIGN_OR_RETURN(
      const auto permit,
      co_await acquire_permit(TrafficClass::kScrub, destination.size()));
  const Result<void> result =
      co_await get_uncached_file().read(offset, destination);
  if (!result.has_error()) co_return {};
  co_return co_await classify_read_error(result.get_error());
}

Task<Result<RangeSet>> Disk::list_written_ranges(uint64_t offset,
                                                 size_t max_count) {
  CO_ASSIGN_OR_RETURN(const auto permit, co_await acquire_permit(
                                             TrafficClass::kScrub, /*size=*/0));
  co_return co_await file_->list_written_ranges(offset, max_count);
}

Task<Result<void>> Disk::flush(TimePoint deadline) {
  const uint64_t required_count = completed_write_count_;
  const uint64_t cleared_count = cleared_sync_error_count_;
  while (durable_write_count_ < required_count) {
    if (sync_error_) co_return *sync_error_;
    if (!running_sync_) {
      co_await sync_file();
      continue;
    }
    const bool is_notified = co_await sync_completed_.wait(deadline);
    if (!is_notified) {
      COUNT_EVENT("block.flush_timed_out");
      co_return make_error(ErrorCode::kUnavailable,
                           "a sync of LUN {} is stalled", config_.id);
    }
  }
  if (cleared_count == cleared_sync_error_count_) co_return {};
  co_return make_error(ErrorCode::kIoError,
                       "a sync of LUN {} has failed during the flush",
                       config_.id);
}

Task<Result<void>> Disk::settle_writes(TimePoint deadline) {
  const Result<void> result = co_await flush(deadline);
  if (!result.has_error() || !sync_error_) co_return result;
  const Semaphore::Permit permit = co_await settlement_mutex_.acquire();
  // This sync would consume the error of a later write.
  if (!sync_error_) co_return co_await flush(deadline);
  COUNT_EVENT("block.sync_after_failure");
  file_->forget_sync_error();
  co_return co_await file_->sync();
}

Task<void> Disk::clear_write_errors() {
  const Semaphore::Permit permit = co_await settlement_mutex_.acquire();
  has_last_write_failed_ = false;
  write_problem_.clear();
  if (!sync_error_) co_return;
  COUNT_EVENT("block.sync_error_cleared");
  file_->forget_sync_error();
  sync_error_.reset();
  ++cleared_sync_error_count_;
}

Task<void> Disk::sync_file() {
  const uint64_t covered_count = completed_write_count_;
  running_sync_.emplace(calls_, config_.id, /*is_write=*/true);
  syncing_ranges_ = std::exchange(dirty_ranges_, {});
  const uint64_t covered_size = std::exchange(dirty_size_, 0);
  const TimePoint start_time = runtime_.get_time();
  limit_dirty_size();
  COUNT_EVENT("block.sync");
  const Result<void> result = co_await file_->sync();
  running_sync_.reset();
  syncing_ranges_ = {};
  sync_completed_.notify_all();
  if (!result.has_error()) {
    durable_write_count_ = covered_count;
    dirty_limit_.record_transfer(covered_size, runtime_.get_time() - start_time,
                                 permits_.get_queue_target());
    limit_dirty_size();
    co_return;
  }
  COUNT_EVENT("block.sync_failed");
  sync_error_ = make_error(
      ErrorCode::kIoError, "LUN {} is read-only until {}: sync failed: {}",
      config_.id,
      config_.fence == FenceMethod::kNone ? "its block server restarts"
                                          : "it has been reopened",
      result.get_error().message);
  spdlog::error("{}", sync_error_->message);
  limit_dirty_size();
}

}  // namespace arenafs::block
