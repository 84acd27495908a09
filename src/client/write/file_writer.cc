#include "client/write/file_writer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "client/write/quota_allowance.h"
#include "client/write/quota_reclaim.h"
#include "client/write/write_times.h"
#include "protocol/limits.h"
#include "protocol/timestamp.h"

namespace arenafs {
namespace {

// Enough for one extent to commit while the next two are sent.
constexpr uint64_t kMaxPendingSize = 3 * kMaxExtentDataLength;
// Leaves room in one commit for the slices that extent boundaries add.
constexpr size_t kMaxPendingSegmentCount = kMaxCommitSliceCount / 2;
constexpr Duration kLeaseRetryDelay = 1ms;
// After a crash, the store must take each leased file for incomplete.
constexpr Duration kIdleLeaseTimeout = 5s;
constexpr Duration kStallPollInterval = 50ms;
// Allows an upload to leave a full LUN and a silent one.
constexpr Duration kBlockedUploadTimeout = 5s;
// In membership leases: how long a handover waits for a commit while no upload
// advances.
constexpr int kMaxRecoveryLeaseCount = 6;

// Returns a commit that only proves that the sender holds the lease.
proto::Mutation make_empty_commit(InodeId inode_id, LeaseEpoch epoch) {
  proto::Mutation mutation;
  mutation.mutable_commit()->set_inode_id(to_integer(inode_id));
  mutation.mutable_commit()->set_lease_epoch(to_integer(epoch));
  return mutation;
}

}  // namespace

// One tenure of the write lease.
struct FileWriter::Lease {
  Lease(WriterContext& context, const proto::MutationResult& result,
        std::shared_ptr<Condition> changed)
      : operation(context.membership.begin_background_operation()),
        epoch{result.lease_epoch()},
        size(result.attributes().size()),
        quota(result),
        log(context.budget),
        uploader(context.runtime, context.membership, context.allocator,
                 context.array, log, std::move(changed)) {}

  // Whether the quotas allow the uncommitted writes and one more.
  bool has_quota_for(uint64_t offset, uint64_t length) const {
    return quota.has_room(log.get_end() - log.get_start() + length,
                          std::max(size, offset + length));
  }

  bool must_clear_privileges() const {
    return log.get_start() < unprivileged_end;
  }
  // The caller of a close or an unlock can have abandoned the write.
  void limit_retry_wait(TimePoint now) {
    constexpr Duration kRetryTimeout = 100ms;
    if (awaits_retry)
      release_deadline = std::min(release_deadline, now + kRetryTimeout);
  }

  Operation operation;
  LeaseEpoch epoch;
  // Includes the uncommitted writes. Nobody else can change it.
  uint64_t size;
  // Does not include them.
  QuotaAllowance quota;
  WriteTimes write_times;
  WriteLog log;
  LogUploader uploader;
  // When the oldest write that no seal covers must start to commit.
  TimePoint seal_deadline = kNoDeadline;
  // The log position up to which changes were sent to the store. A change that
  // is not in the log counts as one more byte.
  uint64_t sent_position = 0;
  // The last slice of the last commit with data, and the log position after it.
  proto::Slice last_sent_slice;
  uint64_t last_sent_slice_end = 0;
  // The log position after the last write with `clear_privileges`.
  uint64_t unprivileged_end = 0;
  // The same for the first append that no commit has covered. See
  // Commit.has_append.
  std::optional<uint64_t> append_end;
  // That option of the last write, and when the release that it defers starts.
  bool has_next_part = false;
  TimePoint release_deadline = kNoDeadline;
  // The next part is the retry of a write that gave kInterrupted.
  bool awaits_retry = false;
  bool is_release_requested = false;
  // When the log last became nonempty, or shorter.
  TimePoint progress_time;
  // When the leader last extended its handover, as far as this member knows.
  std::optional<TimePoint> handover_report_time;
  TimePoint handover_start_time;
  // A write waits for a read or for a quota, until its own deadline.
  bool is_preparing_write = false;
  std::optional<Error> failure;
  // Set while flush_with_update() waits, and once its update is applied.
  const proto::SetAttributes* update = nullptr;
  std::optional<proto::Attributes> updated_attributes;
};

proto::Mutation make_lease_release(InodeId inode_id, LeaseEpoch epoch) {
  proto::Mutation mutation = make_empty_commit(inode_id, epoch);
  mutation.mutable_commit()->set_release_write_lease(true);
  return mutation;
}

FileWriter::FileWriter(WriterContext& context, InodeId inode_id,
                       std::weak_ptr<void> owner)
    : context_(context),
      inode_id_(inode_id),
      owner_(std::move(owner)),
      changed_(std::make_shared<Condition>(context.runtime)) {}

void FileWriter::adopt_lease(const proto::MutationResult& result) {
  CHECK(!lease_);
  write_version_ = result.lease_epoch();
  context_.losses.record_lease(inode_id_, LeaseEpoch{result.lease_epoch()},
                               result.attributes().write_version());
  lease_ = std::make_shared<Lease>(context_, result, changed_);
  context_.failures.cancel_unknown_lease_reports(inode_id_,
                                                 lease_->operation.generation);
  context_.runtime.spawn(run_uploads(owner_.lock(), lease_));
  context_.runtime.spawn(run_commits(owner_.lock(), lease_));
}

Task<Result<uint64_t>> FileWriter::write(Operation operation,
                                         std::optional<uint64_t> offset,
                                         Buffer data, WriteOptions options) {
  const LossCursor cursor = loss_state_.get_cursor();
  std::optional<MemoryBudget::Deduction> deduction;
  if (!can_append() ||
      !lease_->has_quota_for(offset.value_or(lease_->size), data.size())) {
    // Any number of writes can wait, so none keeps a much larger buffer.
    if (!WriteLog::should_adopt(data))
      data = Buffer::copy_from(data.get_span());
    deduction.emplace(context_.budget, data.get_storage_size());
  }
  while (true) {
    CO_RETURN_IF_ERROR(co_await context_.allocator.wait_for_space(operation));
    CO_RETURN_IF_ERROR(co_await lock(operation));
    const absl::Cleanup unlocker = [this] { unlock(); };
    CO_RETURN_IF_ERROR(loss_state_.check_failures(cursor));
    if (!lease_) {
      CO_RETURN_IF_ERROR(co_await acquire_lease_for_write(operation));
      // The grant was recalled meanwhile. Data that waits for the next one
      // would delay every other writer of the file.
      if (!context_.allocator.has_space()) continue;
    }
    co_return co_await append_to_log(operation, offset, std::move(data),
                                     std::move(options));
  }
}

Task<Result<void>> FileWriter::flush(Operation& operation, bool release) {
  const std::shared_ptr<Lease> lease = lease_;
  if (!lease) co_return {};
  const uint64_t end = lease->log.get_end();
  if (release) lease->limit_retry_wait(context_.runtime.get_time());
  request_commit(release);
  while (release ? lease_ == lease : lease->log.get_start() < end) {
    CO_RETURN_IF_ERROR(co_await wait_for_progress(operation, *lease));
  }
  co_return {};
}

Task<Result<std::optional<proto::Attributes>>> FileWriter::flush_with_update(
    Operation& operation, const proto::SetAttributes& update) {
  const std::shared_ptr<Lease> lease = lease_;
  // A requested release can have been sent, and a deferred one would wait.
  if (!lease || lease->is_release_requested || lease->has_next_part ||
      lease->update != nullptr) {
    request_commit(/*release=*/true);
    co_return std::nullopt;
  }
  lease->update = &update;
  const Result<void> flushed = co_await flush(operation, /*release=*/true);
  lease->update = nullptr;
  if (!flushed.has_error()) co_return std::move(lease->updated_attributes);
  // The commit continues, but the update must not follow a later call.
  if (is_committing_)
    context_.metadata.abandon_sent_mutations(operation.generation);
  co_return flushed.get_error();
}

Task<Result<void>> FileWriter::flush_or_drop(Operation operation) {
  const std::shared_ptr<Lease> lease = lease_;
  if (!lease) co_return {};
  lease->limit_retry_wait(context_.runtime.get_time());
  request_commit(/*release=*/true);
  while (lease_ == lease) {
    if (is_stalled()) {
      fail(context_.array.explain_write_error(
          {ErrorCode::kTimeout, "the array took no write before an unlock"}));
    } else {
      co_await changed_->wait(context_.runtime.get_time() + kStallPollInterval);
      CO_RETURN_IF_ERROR(context_.membership.check_operation(operation));
    }
  }
  if (lease->failure) co_return *lease->failure;
  co_return {};
}

Task<Result<void>> FileWriter::settle_writes(
    Operation& operation, std::function<bool()> is_interrupted) {
  const std::shared_ptr<Lease> lease = lease_;
  if (!lease) co_return {};
  const uint64_t end = lease->log.get_end();
  request_commit(/*release=*/false);
  while (lease->log.get_start() < end) {
    const Result<void> result = co_await wait_for_change(
        *changed_, operation,
        is_interrupted ? context_.runtime.get_time() + kKillPollInterval
                       : kNoDeadline);
    if (lease->failure) break;
    if (result.has_error())
      co_return context_.array.explain_write_error(result.get_error());
    if (is_interrupted && is_interrupted())
      co_return make_error(ErrorCode::kInterrupted,
                           "the wait for a commit was interrupted");
  }
  co_return {};
}

void FileWriter::request_commit(bool release) {
  if (!lease_) return;
  lease_->seal_deadline = kNoDeadline;
  lease_->uploader.request_seal();
  if (!release) return;
  if (lease_->has_next_part) {
    COUNT_EVENT("client.release_deferred");
    lease_->release_deadline = std::min(
        lease_->release_deadline,
        context_.runtime.get_time() + context_.timers.membership_lease / 3);
    changed_->notify_all();
  } else if (!std::exchange(lease_->is_release_requested, true)) {
    changed_->notify_all();
  }
}

Task<Result<proto::MutationResult>> FileWriter::run_exclusive_mutation(
    Operation operation, proto::Mutation mutation, bool must_keep_size) {
  const LossCursor cursor = loss_state_.get_cursor();
  CO_RETURN_IF_ERROR(co_await drop_blocked_writes(operation, mutation));
  CO_RETURN_IF_ERROR(co_await lock(operation));
  const absl::Cleanup unlocker = [this] { unlock(); };
  CO_RETURN_IF_ERROR(co_await settle_writes(operation));
  // A truncation clears the store's mark of a loss, so it must follow that
  // mark.
  while (context_.failures.has_loss_reports(inode_id_)) {
    CO_RETURN_IF_ERROR(context_.membership.check_operation(operation));
    co_await context_.failures.wait_for_loss_reports(
        inode_id_, context_.membership.get_wait_deadline(operation));
  }
  const Result<void> settled = loss_state_.check_writes(cursor);
  if (settled.has_error() && !erases_lost_writes(mutation)) {
    co_return settled.get_error();
  }
  while (is_committing_ && !lease_) {
    CO_RETURN_IF_ERROR(
        co_await context_.membership.wait_for_change(*changed_, operation));
  }
  if (must_keep_size) {
    CO_RETURN_IF_ERROR(co_await acquire_lease(operation));
    if (lease_->size != mutation.set_attributes().size()) {
      co_return make_error(ErrorCode::kFailedPrecondition,
                           "inode_id={} now has size={}", inode_id_,
                           lease_->size);
    }
  }
  const bool is_handle_write = !mutation.has_set_attributes() ||
                               mutation.set_attributes().acquire_write_lease();
  if (mutation.has_set_attributes()) {
    if (lease_) mutation.mutable_set_attributes()->clear_acquire_write_lease();
  } else {
    CO_RETURN_IF_ERROR(co_await acquire_lease(operation));
    const uint64_t epoch = to_integer(lease_->epoch);
    mutation.has_commit()
        ? mutation.mutable_commit()->set_lease_epoch(epoch)
        : mutation.mutable_copy_range()->set_lease_epoch(epoch);
  }

  if (lease_) lease_->sent_position = lease_->log.get_end() + 1;
  const LossCursor settled_cursor = loss_state_.get_cursor();
  Result<proto::MutationResult> result =
      co_await context_.metadata.run_blocking_mutation(operation, mutation);
  const bool keeps_lease = mutation.set_attributes().acquire_write_lease();
  while (!result.has_error() && result.get_value().is_partial()) {
    // The first step of a truncation has acquired the lease in any case.
    if (mutation.has_set_attributes() && !lease_) {
      mutation.mutable_set_attributes()->set_acquire_write_lease(true);
    }
    result =
        co_await context_.metadata.run_blocking_mutation(operation, mutation);
  }
  if (!result.has_error()) {
    is_file_open_ |= is_handle_write;
    context_.compactor.record_mutation(inode_id_, mutation, result.get_value());
    write_version_ = std::max(write_version_,
                              result.get_value().attributes().write_version());
    // The caller has erased the damaged part, or has accepted the contents.
    if (mutation.has_set_attributes() &&
        !loss_state_.has_loss_since(settled_cursor)) {
      context_.losses.erase_loss(inode_id_);
    } else if (mutation.has_copy_range()) {
      context_.losses.record_write(
          inode_id_, mutation.copy_range().target_offset(),
          result.get_value().copied_length(), /*is_append=*/false);
    }
  }
  if (result.has_error(ErrorCode::kStaleWriteLease)) {
    fail(result.get_error());
  } else if (result.has_error()) {
    // The size is unknown now. The next acquisition returns it.
    request_commit(/*release=*/true);
  } else if (lease_) {
    lease_->size = result.get_value().attributes().size();
    lease_->quota = QuotaAllowance(result.get_value());
  } else if (mutation.set_attributes().acquire_write_lease() &&
             operation.generation == context_.membership.get_generation()) {
    adopt_lease(result.get_value());
    if (!keeps_lease) request_commit(/*release=*/true);
  }
  // The first step of any truncation can have acquired the lease.
  if (mutation.has_set_attributes()) report_unknown_lease(operation);
  co_return std::move(result);
}

void FileWriter::hand_over(LeaseEpoch epoch, bool erases_data) {
  COUNT_EVENT("client.handover");
  if (lease_ && lease_->epoch == epoch) {
    request_commit(/*release=*/true);
    report_handover_progress(erases_data);
  } else {
    context_.runtime.spawn(release_unknown_lease(owner_.lock(), epoch));
  }
}

// The leader repeats its notice until the lease is released.
void FileWriter::report_handover_progress(bool erases_data) {
  const TimePoint now = context_.runtime.get_time();
  std::optional<TimePoint>& report_time = lease_->handover_report_time;
  if (!report_time) report_time = lease_->handover_start_time = now;
  if (now - *report_time < context_.timers.membership_lease / 6) return;
  // The array can return, or get space, but that wait must have an end.
  const bool is_recovering =
      !erases_data &&
      now - std::max(lease_->handover_start_time, lease_->progress_time) <
          kMaxRecoveryLeaseCount * context_.timers.membership_lease;
  const bool is_preparing_write =
      lease_->is_preparing_write && !lease_->uploader.is_failing();
  if (!is_recovering && !is_preparing_write &&
      get_upload_progress_time() <= *report_time) {
    return;
  }
  COUNT_EVENT("client.handover_extended");
  report_time = now;
  context_.metadata.spawn_mutation(make_empty_commit(inode_id_, lease_->epoch));
}

void FileWriter::fail(const Error& error) {
  loss_state_.record_failure(error, lease_ && !lease_->log.empty());
  if (!lease_) return;
  COUNT_EVENT("client.write_lease_failed");
  spdlog::warn("dropping {} uncommitted bytes of inode_id={}: {}",
               lease_->log.get_end() - lease_->log.get_start(), inode_id_,
               error.message);
  // Either report releases the lease, so that no write precedes it.
  if (lease_->log.empty()) {
    context_.failures.report_intact_file(inode_id_, lease_->epoch);
  } else {
    // The pages can hold the dropped data.
    context_.recall_pages(inode_id_);
    // After a fence, the store no longer repeats the result of a commit.
    const bool can_be_committed =
        error.code == ErrorCode::kFenced &&
        lease_->last_sent_slice_end == lease_->log.get_end();
    context_.losses.record_loss(
        inode_id_,
        {.cause = error,
         .first_offset = lease_->log.get_first_file_offset(),
         .missing_ranges =
             std::make_shared<RangeSet>(lease_->log.get_file_ranges()),
         .write_version = write_version_,
         .lease_epoch = lease_->epoch},
        can_be_committed ? std::optional(lease_->last_sent_slice)
                         : std::nullopt);
    // The handle may never be closed, and a fence lists only leased files.
    if (lease_->operation.generation == context_.membership.get_generation())
      context_.failures.report_failure(inode_id_, error);
  }
  lease_->failure = error;
  // A write that waits for memory keeps the lease alive, so free its log now.
  lease_->log.trim(lease_->log.get_end());
  end_lease();
}

void FileWriter::record_dropped_pages(const Error& error, uint64_t offset,
                                      uint64_t length, uint64_t seen_version) {
  loss_state_.record_dropped_pages();
  auto ranges = std::make_shared<RangeSet>();
  ranges->insert(offset, length);
  context_.losses.record_loss(
      inode_id_, {.cause = error,
                  .first_offset = offset,
                  .missing_ranges = std::move(ranges),
                  .write_version = std::max(write_version_, seen_version)});
}

bool FileWriter::is_release_deferred() const {
  return lease_ && lease_->has_next_part;
}

bool FileWriter::is_stalled() const {
  const Membership& membership = context_.membership;
  if (!lease_ || lease_->log.empty() || is_committing_ || !membership.is_live())
    return false;
  const TimePoint start_time =
      std::max(lease_->progress_time, membership.get_live_start_time());
  return context_.runtime.get_time() - start_time >=
             context_.timers.operation_timeout &&
         get_upload_progress_time() + context_.timers.operation_timeout / 2 <=
             context_.runtime.get_time() &&
         !context_.array.get_suspended_luns().empty();
}

uint64_t FileWriter::get_unsealed_memory() const {
  if (!lease_) return 0;
  return lease_->log.get_memory_after(lease_->uploader.get_sealed_position());
}

std::optional<PendingAttributes> FileWriter::get_pending_attributes() const {
  if (!lease_ || lease_->log.empty()) return std::nullopt;
  return PendingAttributes{lease_->size,
                           lease_->log.get_end() - lease_->log.get_start(),
                           lease_->write_times.get_latest_time_ns(),
                           lease_->epoch,
                           lease_->log.get_end(),
                           lease_->must_clear_privileges()};
}

bool FileWriter::is_superseded(const PendingAttributes& pending,
                               uint64_t write_version) const {
  // The lease can be revoked without notice, and then another member writes.
  if (write_version > write_version_) return true;
  return !lease_ || lease_->epoch != pending.epoch ||
         lease_->sent_position > pending.log_end;
}

std::vector<PendingBytes> FileWriter::find_pending_writes(
    uint64_t offset, uint64_t length) const {
  if (!lease_) return {};
  return lease_->log.find_writes(offset, length);
}

Task<Result<void>> FileWriter::lock(Operation& operation) {
  while (is_locked_ ||
         (lease_ ? lease_->is_release_requested : is_committing_)) {
    CO_RETURN_IF_ERROR(co_await wait_for_change(*changed_, operation));
  }
  is_locked_ = true;
  co_return {};
}

void FileWriter::unlock() {
  is_locked_ = false;
  changed_->notify_all();
}

Task<Result<void>> FileWriter::drop_blocked_writes(
    Operation operation, const proto::Mutation& mutation) {
  const Duration timeout =
      std::min(kBlockedUploadTimeout, context_.timers.operation_timeout / 2);
  const std::shared_ptr<Lease> lease = lease_;
  const uint64_t end = lease ? lease->log.get_end() : 0;
  while (context_.array.lacks_backing_storage() &&
         erases_pending_writes(mutation) && lease_ == lease &&
         lease->log.get_start() < end) {
    request_commit(/*release=*/false);
    const TimePoint now = context_.runtime.get_time();
    if (!is_committing_ &&
        now >= std::max(lease->progress_time, get_upload_progress_time()) +
                   timeout) {
      fail({ErrorCode::kNoSpace, "the storage that backs a LUN is full"});
      break;
    }
    co_await changed_->wait(now + kStallPollInterval);
    CO_RETURN_IF_ERROR(context_.membership.check_operation(operation));
  }
  co_return {};
}

bool FileWriter::erases_pending_writes(const proto::Mutation& mutation) const {
  return lease_ && !lease_->log.empty() && mutation.has_set_attributes() &&
         mutation.set_attributes().size() <=
             lease_->log.get_first_file_offset();
}

bool FileWriter::erases_lost_writes(const proto::Mutation& mutation) {
  const std::optional<WriteLoss> loss = context_.losses.find_loss(inode_id_);
  return loss && mutation.has_set_attributes() &&
         mutation.set_attributes().size() <= loss->first_offset;
}

Task<Result<void>> FileWriter::acquire_lease(Operation& operation) {
  while (!lease_) {
    Result<void> result = co_await request_lease(operation);
    if (!result.has_error(ErrorCode::kWouldBlock)) co_return std::move(result);
    co_await context_.runtime.sleep_for(kLeaseRetryDelay);
  }
  co_return {};
}

Task<Result<void>> FileWriter::acquire_lease_for_write(Operation& operation) {
  TimePoint probe_time = context_.runtime.get_time() + kMaxServerWait / 2;
  while (true) {
    Result<void> result = co_await request_lease(operation);
    if (!result.has_error(ErrorCode::kWouldBlock)) co_return std::move(result);
    co_await context_.runtime.sleep_for(kLeaseRetryDelay);
    if (context_.runtime.get_time() < probe_time) continue;
    CO_RETURN_IF_ERROR(
        co_await context_.allocator.wait_for_reachable_space(operation));
    probe_time = context_.runtime.get_time() + kMaxServerWait / 2;
  }
}

Task<Result<void>> FileWriter::request_lease(Operation& operation) {
  proto::Mutation mutation;
  mutation.mutable_acquire_write_lease()->set_inode_id(to_integer(inode_id_));
  const Result<proto::MutationResult> reply =
      co_await context_.metadata.run_mutation(operation, mutation);
  if (reply.has_error(ErrorCode::kWouldBlock)) {
    context_.membership.extend_lease_wait(operation);
    lease_wait_deadline_ = operation.deadline;
  } else {
    report_unknown_lease(operation);
  }
  if (reply.has_error()) co_return reply.get_error();
  const proto::MutationResult& result = reply.get_value();
  CO_RETURN_IF_ERROR(context_.membership.check_operation(operation));
  if (result.is_partial()) {
    co_return make_error(ErrorCode::kWouldBlock,
                         "inode_id={} still has truncated slices", inode_id_);
  }
  adopt_lease(result);
  co_return {};
}

void FileWriter::report_unknown_lease(const Operation& operation) {
  if (!lease_ && context_.membership.check_operation(operation).has_error())
    report_unknown_lease(operation.generation);
}

void FileWriter::report_unknown_lease(Generation generation) {
  if (!lease_ || lease_->operation.generation != generation)
    context_.failures.report_unknown_lease(inode_id_, generation);
}

bool FileWriter::can_append() const {
  return lease_ && !is_locked_ && !lease_->is_release_requested &&
         lease_->log.get_segment_count() < kMaxPendingSegmentCount &&
         lease_->log.get_end() - lease_->log.get_start() < kMaxPendingSize &&
         !context_.budget.is_exhausted() && context_.allocator.has_space();
}

Task<Result<void>> FileWriter::wait_for_memory(Operation& operation,
                                               Lease& lease) {
  while (true) {
    if (lease.failure) co_return *lease.failure;
    if (lease.log.get_segment_count() >= kMaxPendingSegmentCount) {
      request_commit(/*release=*/false);
    } else if (lease.log.get_end() - lease.log.get_start() < kMaxPendingSize) {
      if (!context_.budget.is_exhausted()) co_return {};
      COUNT_EVENT("client.write_memory_exhausted");
      context_.free_memory();
      CO_RETURN_IF_ERROR(
          co_await wait_for_change(context_.budget.get_condition(), operation));
      continue;
    }
    CO_RETURN_IF_ERROR(co_await wait_for_progress(operation, lease));
  }
}

void FileWriter::lower_quota(uint64_t remaining_bytes) {
  if (lease_) lease_->quota.lower_limit(remaining_bytes);
}

Task<Result<void>> FileWriter::refresh_quota(Operation& operation,
                                             Lease& lease) {
  CO_RETURN_IF_ERROR(co_await flush(operation, /*release=*/false));
  const proto::Mutation mutation = make_empty_commit(inode_id_, lease.epoch);
  const Result<proto::MutationResult> result =
      co_await context_.metadata.run_mutation(operation, mutation);
  if (lease.failure) co_return *lease.failure;
  if (result.has_error(ErrorCode::kStaleWriteLease)) fail(result.get_error());
  if (result.has_error()) co_return result.get_error();
  lease.quota = QuotaAllowance(result.get_value());
  co_return {};
}

Task<Result<uint64_t>> FileWriter::append_to_log(Operation& operation,
                                                 std::optional<uint64_t> offset,
                                                 Buffer data,
                                                 WriteOptions options) {
  const std::shared_ptr<Lease> lease = lease_;
  if (options.is_append && offset != lease->size) {
    const Result<bool> is_append = co_await options.is_append();
    if (is_append.has_error()) {
      // Another member must not change the size before the call is repeated.
      if (!lease->failure) {
        set_next_part(true);
        lease->awaits_retry = true;
      }
      co_return is_append.get_error();
    }
    if (is_append.get_value()) offset.reset();
  }
  if (options.prepare_data) {
    lease->is_preparing_write = true;
    const absl::Cleanup resetter = [&] { lease->is_preparing_write = false; };
    CO_ASSIGN_OR_RETURN(
        data, co_await options.prepare_data(std::move(data), lease->size));
    if (data.empty()) co_return offset.value_or(lease->size);
  }
  const uint64_t file_offset = offset.value_or(lease->size);
  if (file_offset > kMaxFileSize - data.size()) {
    co_return make_error(ErrorCode::kFileTooLarge,
                         "offset={} length={} exceeds the file size limit",
                         file_offset, data.size());
  }
  CO_RETURN_IF_ERROR(co_await wait_for_memory(operation, *lease));
  if (!lease->has_quota_for(file_offset, data.size())) {
    CO_RETURN_IF_ERROR(co_await refresh_quota(operation, *lease));
  }
  if (!lease->has_quota_for(file_offset, data.size())) {
    lease->is_preparing_write = true;
    const absl::Cleanup resetter = [&] { lease->is_preparing_write = false; };
    CO_ASSIGN_OR_RETURN(
        const uint64_t remaining_bytes,
        co_await wait_for_quota_reclaim(context_.runtime, context_.metadata,
                                        operation, inode_id_));
    if (lease->failure) co_return *lease->failure;
    lease->quota.set_limit(remaining_bytes);
    if (!lease->has_quota_for(file_offset, data.size())) {
      COUNT_EVENT("client.quota_exceeded");
      co_return make_error(ErrorCode::kQuotaExceeded,
                           "offset={} length={} exceeds a directory quota",
                           file_offset, data.size());
    }
  }

  if (lease->log.empty()) lease->progress_time = context_.runtime.get_time();
  const bool is_writeback = options.prepare_data != nullptr;
  if (WriteLog::should_adopt(data)) {
    lease->log.adopt(file_offset, data, is_writeback);
  } else {
    const BufferList storage = lease->log.prepare_append(data.size());
    const auto copy_data = [&] { copy_to_buffers(data.get_span(), storage); };
    co_await context_.runtime.run_unlocked(data.size(), copy_data);
    if (lease->failure) co_return *lease->failure;
    lease->log.append(file_offset, data.size(), is_writeback);
  }
  // A writeback has whole pages, of which the program can have changed one
  // byte.
  if (!is_writeback) {
    const bool is_append =
        !offset || (options.has_append_flag && file_offset == lease->size);
    if (is_append && !lease->append_end)
      lease->append_end = lease->log.get_end();
    context_.losses.record_write(inode_id_, file_offset, data.size(),
                                 is_append);
  }
  record_write(file_offset + data.size(), context_.runtime.get_wall_time_ns(),
               options.clear_privileges);
  set_next_part(options.has_next_part);
  if (context_.budget.is_exhausted()) context_.free_memory();
  co_return file_offset;
}

void FileWriter::record_write(uint64_t end_offset, int64_t time_ns,
                              bool clear_privileges) {
  Lease& lease = *lease_;
  lease.size = std::max(lease.size, end_offset);
  is_file_open_ = true;
  if (clear_privileges) lease.unprivileged_end = lease.log.get_end();
  lease.write_times.record_write(lease.log.get_end(), time_ns);
  if (lease.is_release_requested) {
    request_commit(/*release=*/false);
  } else if (lease.seal_deadline == kNoDeadline) {
    lease.seal_deadline =
        context_.runtime.get_time() + context_.timers.commit_interval;
  }
}

void FileWriter::set_next_part(bool has_next_part) {
  lease_->has_next_part = has_next_part;
  lease_->awaits_retry = false;
  // A release that was requested during this write has not started.
  const bool must_release =
      has_next_part ? lease_->release_deadline == kNoDeadline &&
                          std::exchange(lease_->is_release_requested, false)
                    : lease_->release_deadline != kNoDeadline;
  if (must_release) request_commit(/*release=*/true);
}

TimePoint FileWriter::get_upload_progress_time() const {
  if (lease_ && lease_->uploader.is_failing())
    return context_.array.get_durable_extent_time();
  return context_.array.get_upload_progress_time();
}

Task<Result<void>> FileWriter::wait_for_change(Condition& condition,
                                               Operation& operation,
                                               TimePoint wake_time) {
  const Membership& membership = context_.membership;
  CO_RETURN_IF_ERROR(membership.check_operation(operation));
  co_await condition.wait(
      std::min(wake_time, membership.get_wait_deadline(operation)));
  operation.extend_deadline(get_upload_progress_time() +
                            context_.timers.operation_timeout / 2);
  operation.extend_deadline(lease_wait_deadline_);
  co_return membership.check_operation(operation);
}

Task<Result<void>> FileWriter::wait_for_progress(Operation& operation,
                                                 const Lease& lease) {
  Result<void> result = co_await wait_for_change(*changed_, operation);
  if (lease.failure) co_return *lease.failure;
  if (!result.has_error()) co_return {};
  co_return context_.array.explain_write_error(result.get_error());
}

Task<void> FileWriter::run_uploads([[maybe_unused]] std::shared_ptr<void> owner,
                                   std::shared_ptr<Lease> lease) {
  const Result<void> result = co_await lease->uploader.run(lease->operation);
  if (result.has_error() && lease_ == lease) fail(result.get_error());
}

Task<void> FileWriter::run_commits([[maybe_unused]] std::shared_ptr<void> owner,
                                   std::shared_ptr<Lease> lease) {
  while (lease_ == lease) {
    // A mark of a loss must not follow the commit that repairs the file.
    if (context_.failures.has_loss_reports(inode_id_)) {
      co_await context_.failures.wait_for_loss_reports(
          inode_id_, context_.runtime.get_time() + kStallPollInterval);
      continue;
    }
    if (context_.runtime.get_time() >= lease->seal_deadline) {
      request_commit(/*release=*/false);
    }
    const TimePoint release_deadline =
        lease->is_release_requested ? kNoDeadline : lease->release_deadline;
    if (context_.runtime.get_time() >= release_deadline) set_next_part(false);
    proto::Commit commit;
    const uint64_t end = lease->uploader.add_durable_extents(commit);
    const bool release = lease->is_release_requested && !is_locked_ &&
                         end == lease->log.get_end();
    if (commit.slices().empty() && !release) {
      const auto is_idle = [&] {
        return lease_ == lease && lease->log.empty() && !is_locked_;
      };
      const TimePoint idle_deadline =
          is_idle() ? context_.runtime.get_time() + kIdleLeaseTimeout
                    : kNoDeadline;
      const TimePoint deadline =
          std::min({lease->seal_deadline, release_deadline, idle_deadline});
      const bool is_notified = co_await changed_->wait(deadline);
      if (!is_notified && is_idle() &&
          context_.runtime.get_time() >= idle_deadline) {
        COUNT_EVENT("client.idle_lease_released");
        request_commit(/*release=*/true);
      }
      continue;
    }
    lease->sent_position = release ? end + 1 : end;
    commit.set_inode_id(to_integer(inode_id_));
    commit.set_lease_epoch(to_integer(lease->epoch));
    commit.set_release_write_lease(release);
    commit.set_is_file_open(release && is_file_open_);
    if (commit.is_file_open()) open_release_epoch_ = lease->epoch;
    if (!commit.slices().empty()) {
      lease->last_sent_slice = *commit.slices().rbegin();
      lease->last_sent_slice_end = end;
      *commit.mutable_modification_time() =
          make_timestamp(lease->write_times.take_commit_time_ns(end));
      commit.set_clear_privileges(lease->must_clear_privileges());
      commit.set_has_append(lease->append_end && *lease->append_end <= end);
      if (commit.has_append()) lease->append_end.reset();
    }
    proto::Mutation mutation;
    *mutation.mutable_commit() = std::move(commit);
    is_committing_ = true;
    Result<proto::MutationResult> result = proto::MutationResult();
    do {
      mutation.mutable_commit()->clear_attribute_update();
      if (release && lease->update != nullptr)
        *mutation.mutable_commit()->mutable_attribute_update() = *lease->update;
      result =
          co_await context_.metadata.run_mutation(lease->operation, mutation);
      if (result.has_error()) break;
      context_.compactor.record_mutation(inode_id_, mutation,
                                         result.get_value());
      if (!result.get_value().is_partial()) break;
      // A call that waits for this commit must not time out while it advances.
      lease_wait_deadline_ =
          std::max(lease_wait_deadline_, context_.runtime.get_time() +
                                             context_.timers.operation_timeout);
    } while (lease_ == lease);
    is_committing_ = false;
    if (lease_ != lease) {
      changed_->notify_all();
      break;
    }
    if (result.has_error()) {
      fail(result.get_error());
      break;
    }
    lease->quota = QuotaAllowance(result.get_value());
    if (result.get_value().has_applied_update())
      lease->updated_attributes = result.get_value().attributes();
    lease->progress_time = context_.runtime.get_time();
    lease->log.trim(end);
    lease->uploader.pop_extents(end);
    release ? end_lease() : changed_->notify_all();
  }
  report_close_if_due();
}

void FileWriter::set_file_open(bool is_open) {
  is_file_open_ = is_open;
  report_close_if_due();
}

void FileWriter::report_close_if_due() {
  if (is_file_open_ || !open_release_epoch_ || lease_ || is_committing_) return;
  context_.metadata.report_close(inode_id_, *open_release_epoch_);
  open_release_epoch_.reset();
}

Task<void> FileWriter::release_unknown_lease(
    [[maybe_unused]] std::shared_ptr<void> owner, LeaseEpoch epoch) {
  // The reply that assigns `epoch` may still be on its way to the lock's
  // holder.
  while (is_locked_ && !lease_) co_await changed_->wait();
  // Another member's write must not precede the report of a loss.
  if (context_.failures.has_loss_reports(inode_id_)) co_return;
  if (!lease_ || lease_->epoch < epoch) {
    context_.metadata.spawn_mutation(make_lease_release(inode_id_, epoch));
  } else if (lease_->epoch == epoch) {
    request_commit(/*release=*/true);
  }
}

void FileWriter::end_lease() {
  lease_->uploader.cancel();
  lease_.reset();
}

}  // namespace arenafs
