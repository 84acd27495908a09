#include "client/write/log_uploader.h"

#include <algorithm>

#include "base/counter.h"

namespace arenafs {
namespace {

// The size of one write request. See journal/data-copies.md.
constexpr uint64_t kTransferSize = kMiB;
constexpr size_t kMaxCommitExtentCount = 1024;
// A commit group with this many extents ends with the current write.
constexpr size_t kMaxGroupExtentCount = kMaxCommitExtentCount / 2;
// The timeout doubles after each failure, so that a slow array still works. It
// returns to this value once an extent has needed no more.
constexpr Duration kInitialTimeout = 3s;
constexpr Duration kMaxTimeout = 60s;

}  // namespace

LogUploader::LogUploader(Runtime& runtime, Membership& membership,
                         Allocator& allocator, ArrayClient& array,
                         const WriteLog& log,
                         std::shared_ptr<Condition> changed)
    : runtime_(runtime),
      membership_(membership),
      allocator_(allocator),
      array_(array),
      log_(log),
      changed_(std::move(changed)),
      position_(log.get_start()),
      group_position_(position_),
      attempt_{kInitialTimeout} {}

Task<Result<void>> LogUploader::run(Operation operation) {
  while (!is_cancelled_) {
    if (attempt_.failure_count > 0) count_durable_extents();
    if (rewind()) {
      CO_RETURN_IF_ERROR(co_await membership_.wait_before_retry(operation));
      continue;
    }
    const std::optional<uint64_t> boundary = find_boundary();
    if (boundary == position_ && !open_extent_) {
      pass_boundary();
    } else if (!boundary && log_.get_end() - position_ < kTransferSize) {
      CO_RETURN_IF_ERROR(
          co_await membership_.wait_for_change(*changed_, operation));
    } else if (open_extent_) {
      co_await send_data();
    } else {
      const Result<void> started = co_await start_extent(operation);
      if (!started.has_error()) continue;
      if (uploads_.empty()) co_return started;
      // Committing the earlier extents can free their grants' other ranges.
      end_group();
      CO_RETURN_IF_ERROR(
          co_await membership_.wait_for_change(*changed_, operation));
    }
  }
  co_return {};
}

void LogUploader::request_seal() {
  if (seal_position_ == log_.get_end()) return;
  seal_position_ = log_.get_end();
  changed_->notify_all();
}

void LogUploader::cancel() {
  is_cancelled_ = true;
  for (const Upload& upload : uploads_) upload.extent->cancel();
  cancel_postponed_uploads();
  changed_->notify_all();
}

uint64_t LogUploader::add_durable_extents(proto::Commit& commit) const {
  size_t count = 0;
  for (size_t index = 0; index < uploads_.size(); ++index) {
    const Upload& upload = uploads_[index];
    if (!upload.extent->get_outcome() || upload.has_failed()) break;
    if (upload.ends_group) count = index + 1;
    if (index + 1 < kMaxCommitExtentCount) continue;
    if (count == 0) count = kMaxCommitExtentCount;
    break;
  }
  for (size_t index = 0; index < count; ++index) {
    const Upload& upload = uploads_[index];
    log_.add_slices(upload.position, upload.extent->get_extent(), commit);
  }
  return count == 0 ? log_.get_start() : uploads_[count - 1].end;
}

void LogUploader::pop_extents(uint64_t position) {
  while (!uploads_.empty() && uploads_.front().position < position) {
    if (runtime_.get_time() - uploads_.front().send_time < kInitialTimeout) {
      attempt_.timeout = kInitialTimeout;
    }
    attempt_.failure_count = 0;
    uploads_.pop_front();
  }
  group_position_ = std::max(group_position_, position);
}

uint64_t LogUploader::get_sealed_position() const {
  return std::max(group_position_, seal_position_);
}

std::optional<uint64_t> LogUploader::find_boundary() const {
  if (!postponed_uploads_.empty()) {
    const Upload& next = postponed_uploads_.front();
    return next.extent ? next.position : next.end;
  }
  const bool has_many_extents =
      uploads_.size() >= kMaxGroupExtentCount &&
      uploads_[uploads_.size() - kMaxGroupExtentCount].position >=
          group_position_;
  const uint64_t limit =
      has_many_extents
          ? position_
          : std::max(position_, group_position_ + kMaxExtentDataLength);
  const bool is_sealing = seal_position_ > group_position_;
  if (is_sealing && seal_position_ <= limit) return seal_position_;
  if (log_.get_end() < limit) return std::nullopt;
  const uint64_t end =
      log_.find_write_end(std::max(position_, group_position_ + 1), limit);
  return is_sealing ? std::min(end, seal_position_) : end;
}

void LogUploader::pass_boundary() {
  if (postponed_uploads_.empty()) return end_group();
  Upload upload = std::move(postponed_uploads_.front());
  postponed_uploads_.pop_front();
  const bool ends_group = upload.ends_group;
  if (upload.extent) {
    position_ = upload.end;
    uploads_.push_back(std::move(upload));
  }
  if (ends_group) end_group();
}

void LogUploader::end_group() {
  group_position_ = position_;
  if (uploads_.empty()) return;
  uploads_.back().ends_group = true;
  if (uploads_.back().extent->get_outcome()) changed_->notify_all();
}

void LogUploader::count_durable_extents() {
  for (std::deque<Upload>* uploads : {&uploads_, &postponed_uploads_}) {
    for (Upload& upload : *uploads) {
      if (upload.extent && upload.extent->get_outcome() &&
          !upload.has_failed() && !std::exchange(upload.is_counted, true)) {
        attempt_.failure_count = 0;
      }
    }
  }
}

bool LogUploader::rewind() {
  const auto failed = std::ranges::find_if(uploads_, &Upload::has_failed);
  if (failed == uploads_.end()) return false;
  COUNT_EVENT("client.extent_resent");
  // The extents that were in flight together fail as one attempt.
  const bool is_new_failure = failed->rewind_count == rewind_count_;
  if (is_new_failure) {
    ++rewind_count_;
    ++attempt_.failure_count;
    if (failed->extent->get_outcome()->has_error(ErrorCode::kTimeout))
      attempt_.timeout = std::min(2 * attempt_.timeout, kMaxTimeout);
  }
  position_ = failed->position;
  group_position_ = std::min(group_position_, position_);
  seal_position_ = log_.get_end();
  while (!uploads_.empty() && uploads_.back().position >= position_) {
    Upload upload = std::move(uploads_.back());
    uploads_.pop_back();
    const bool is_open = std::exchange(open_extent_, nullptr) != nullptr;
    if (is_open || upload.has_failed())
      std::exchange(upload.extent, nullptr)->cancel();
    if (!is_open) postponed_uploads_.push_front(std::move(upload));
  }
  return is_new_failure;
}

void LogUploader::cancel_postponed_uploads() {
  for (Upload& upload : postponed_uploads_) {
    if (upload.extent) std::exchange(upload.extent, nullptr)->cancel();
  }
}

// One attempt at a time: the reservation of an upload that fails meanwhile can
// hold the last free space, and only rewind() or the end of run() drops it.
Task<Result<void>> LogUploader::wait_for_space(Operation operation) {
  if (!initial_shortage_count_)
    initial_shortage_count_ = allocator_.get_shortage_count();
  // The uncommitted extents keep their grants from the other members.
  if (allocator_.is_shortage_prolonged()) {
    end_group();
    cancel_postponed_uploads();
  }
  Result<void> result =
      co_await allocator_.request_space(operation, *initial_shortage_count_);
  if (result.has_error()) initial_shortage_count_.reset();
  co_return std::move(result);
}

Task<Result<void>> LogUploader::start_extent(Operation operation) {
  if (!allocator_.has_space()) co_return co_await wait_for_space(operation);
  initial_shortage_count_.reset();
  const std::optional<uint64_t> boundary = find_boundary();
  const uint64_t unsent_length = boundary.value_or(log_.get_end()) - position_;
  if (unsent_length >= kTransferSize && allocator_.is_congested()) {
    co_return co_await allocator_.wait_for_queue_change(operation);
  }
  const uint64_t stripe_size =
      allocator_.get_stripe_size(log_.get_file_offset(position_));
  const uint64_t length =
      boundary ? std::min(unsent_length, stripe_size) : stripe_size;
  Allocator::Reservation reservation =
      allocator_.reserve_extent(get_footprint(length));
  if (unsent_length >= length) {
    reservation.set_queued_size(reservation.get_length());
  }
  reservation.set_unwritten_size(
      std::min(unsent_length, reservation.get_length()));
  open_extent_ = std::make_shared<ExtentUpload>(
      runtime_, array_, operation, std::move(reservation), attempt_, changed_);
  const uint64_t capacity = open_extent_->get_remaining_capacity();
  uploads_.push_back({position_, position_ + std::min(length, capacity),
                      open_extent_, rewind_count_});
  co_return {};
}

Task<void> LogUploader::send_data() {
  const std::shared_ptr<ExtentUpload> extent = open_extent_;
  Upload& upload = uploads_.back();
  const uint64_t end =
      std::min(upload.end, find_boundary().value_or(upload.end));
  const uint64_t length = std::min(end - position_, kTransferSize);
  BufferList data = log_.get_data(position_, length);
  position_ += length;
  upload.send_time = runtime_.get_time();
  const bool is_last = position_ == end;
  if (is_last) {
    upload.end = end;
    open_extent_.reset();
  }
  co_await extent->append(std::move(data), is_last);
}

}  // namespace arenafs
