#include "client/write/log_uploader.h"

#include <algorithm>

#include "base/counter.h"

namespace arenafs {
namespace {

// The size of one write request. See journal/data-copies.md.
constexpr uint64_t kTransferSize = kMiB;
constexpr size_t kMaxCommitExtentCount = 1024;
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
      attempt_{kInitialTimeout} {}

Task<Result<void>> LogUploader::run(Operation operation) {
  while (!is_cancelled_) {
    if (rewind()) {
      CO_RETURN_IF_ERROR(co_await membership_.wait_before_retry(operation));
    } else if (!is_sealing() && log_.get_end() - position_ < kTransferSize) {
      CO_RETURN_IF_ERROR(
          co_await membership_.wait_for_change(*changed_, operation));
    } else if (open_extent_) {
      co_await send_data();
    } else {
      const Result<void> started = co_await start_extent(operation);
      if (!started.has_error()) continue;
      if (uploads_.empty()) co_return started;
      // Committing the earlier extents can free their grants' other ranges.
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
  changed_->notify_all();
}

uint64_t LogUploader::add_durable_extents(proto::Commit& commit) const {
  uint64_t end = log_.get_start();
  const size_t count = std::min(uploads_.size(), kMaxCommitExtentCount);
  for (size_t index = 0; index < count; ++index) {
    const auto& [position, upload, send_time] = uploads_[index];
    if (!upload->get_outcome() || upload->get_outcome()->has_error()) break;
    log_.add_slices(position, upload->get_extent(), commit);
    end = position + upload->get_extent().data_length();
  }
  return end;
}

void LogUploader::pop_extents(uint64_t position) {
  while (!uploads_.empty() && uploads_.front().position < position) {
    if (runtime_.get_time() - uploads_.front().send_time < kInitialTimeout) {
      attempt_.timeout = kInitialTimeout;
    }
    attempt_.failure_count = 0;
    uploads_.pop_front();
  }
}

uint64_t LogUploader::get_sealed_position() const {
  return std::max(get_open_position(), seal_position_);
}

uint64_t LogUploader::get_open_position() const {
  return open_extent_ ? uploads_.back().position : position_;
}

bool LogUploader::is_sealing() const {
  return get_open_position() < seal_position_;
}

bool LogUploader::rewind() {
  const auto failed =
      std::find_if(uploads_.begin(), uploads_.end(), [](const Upload& upload) {
        const auto& outcome = upload.extent->get_outcome();
        return outcome && outcome->has_error();
      });
  if (failed == uploads_.end()) return false;
  COUNT_EVENT("client.extent_resent");
  if (failed->extent->get_outcome()->has_error(ErrorCode::kTimeout)) {
    attempt_.timeout = std::min(2 * attempt_.timeout, kMaxTimeout);
  }
  ++attempt_.failure_count;
  position_ = failed->position;
  seal_position_ = log_.get_end();
  for (auto upload = failed; upload != uploads_.end(); ++upload)
    upload->extent->cancel();
  uploads_.erase(failed, uploads_.end());
  open_extent_.reset();
  return true;
}

Task<Result<void>> LogUploader::start_extent(Operation operation) {
  // One attempt at a time: the reservation of an upload that fails meanwhile
  // can hold the last free space, and only rewind() or the end of run() drops
  // it.
  if (!allocator_.has_space()) {
    if (!initial_shortage_count_) {
      initial_shortage_count_ = allocator_.get_shortage_count();
    }
    Result<void> result =
        co_await allocator_.request_space(operation, *initial_shortage_count_);
    if (result.has_error()) initial_shortage_count_.reset();
    co_return std::move(result);
  }
  initial_shortage_count_.reset();
  const uint64_t unsent_length = log_.get_end() - position_;
  if (unsent_length >= kTransferSize && allocator_.is_congested()) {
    co_return co_await allocator_.wait_for_queue_change(operation);
  }
  const uint64_t expected_length =
      is_sealing() ? std::min(unsent_length, kMaxExtentDataLength)
                   : kMaxExtentDataLength;
  CO_ASSIGN_OR_RETURN(
      Allocator::Reservation reservation,
      co_await allocator_.reserve(operation, get_footprint(expected_length)));
  if (unsent_length >= expected_length) {
    reservation.set_queued_size(reservation.get_length());
  }
  reservation.set_unwritten_size(
      std::min(unsent_length, reservation.get_length()));
  open_extent_ = std::make_shared<ExtentUpload>(
      runtime_, array_, operation, std::move(reservation), attempt_, changed_);
  uploads_.push_back({position_, open_extent_});
  co_return {};
}

Task<void> LogUploader::send_data() {
  const std::shared_ptr<ExtentUpload> extent = open_extent_;
  const uint64_t capacity = extent->get_remaining_capacity();
  const uint64_t available = std::min(log_.get_end() - position_, capacity);
  uint64_t length = std::min(available, kTransferSize);
  const bool is_last = length == capacity ||
                       (is_sealing() && position_ + length >= seal_position_);
  if (is_last) {
    open_extent_.reset();
  } else {
    length = round_down(length, kChecksumBlockSize);
  }
  BufferList data = log_.get_data(position_, length);
  position_ += length;
  uploads_.back().send_time = runtime_.get_time();
  co_await extent->append(std::move(data), is_last);
}

}  // namespace arenafs
