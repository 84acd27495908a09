#include "block_server/reserved_area.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/store_epoch.h"
#include "block_server/records.h"

namespace arenafs::block {
namespace {

constexpr Duration kSeenIndexWriteInterval = 1s;
constexpr Duration kWriteRetryInterval = 1s;
constexpr Duration kOwnershipRetryInterval = 100ms;

}  // namespace

ReservedArea::ReservedArea(Runtime& runtime, const BlockServerConfig& server,
                           LunConfig config, Condition& write_completed)
    : runtime_(runtime),
      config_(std::move(config)),
      write_completed_(write_completed),
      watermark_raised_(runtime),
      ownership_(runtime, server) {}

Task<Result<void>> ReservedArea::open(std::string volume_id) {
  const OpenOptions options{.direct = config_.direct_io, .synchronous = true};
  CO_ASSIGN_OR_RETURN(
      file_, co_await runtime_.get_storage().open_file(config_.path, options));
  CO_RETURN_IF_ERROR(co_await read_label(volume_id));
  CO_RETURN_IF_ERROR(co_await read_progress());
  CO_RETURN_IF_ERROR(co_await ownership_.open(config_.path, label_.uuid()));
  if (ownership_.is_foreign()) co_return {};
  // The previous process may have left this copy in the page cache only. A torn
  // write of identical bytes does no harm.
  co_return co_await write_progress(durable_progress_);
}

Task<Result<void>> ReservedArea::acquire_ownership() {
  needs_reload_ |= ownership_.is_foreign();
  CO_RETURN_IF_ERROR(co_await ownership_.acquire());
  if (needs_reload_) {
    CO_RETURN_IF_ERROR(co_await file_->drop_cached_pages());
    CO_RETURN_IF_ERROR(co_await read_progress());
  }
  needs_reload_ = false;
  co_return {};
}

Task<Result<void>> ReservedArea::read_label(const std::string& volume_id) {
  const Buffer block = Buffer::allocate(kBlockSize);
  const auto read = co_await file_->read(kLabelOffset, block.get_span());
  const Result<proto::LunLabel> label =
      read.has_error() ? read.get_error() : decode_label(block.get_span());
  if (label.has_error()) {
    co_return make_error(label.get_error().code,
                         "no valid label (not formatted, or damaged): {}",
                         label.get_error().message);
  }
  label_ = label.get_value();
  if (label_.volume_id() != volume_id) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        R"(the label names another volume: expected="{}" actual="{}")",
        volume_id, label_.volume_id());
  }
  if (label_.lun_id() != to_integer(config_.id)) {
    co_return make_error(
        ErrorCode::kFailedPrecondition,
        "the label names another LUN id: expected={} actual={}", config_.id,
        label_.lun_id());
  }
  co_return {};
}

Task<Result<proto::LogProgress>> ReservedArea::read_progress_copy(
    uint64_t parity) {
  const Buffer block = Buffer::allocate(kBlockSize);
  CO_RETURN_IF_ERROR(
      co_await file_->read(get_progress_offset(parity), block.get_span()));
  proto::LogProgress progress;
  CO_RETURN_IF_ERROR(decode_record(block.get_span(), progress));
  if (progress.uuid() != label_.uuid() || progress.sequence() % 2 != parity) {
    co_return make_error(ErrorCode::kChecksumMismatch,
                         "misplaced record with uuid={:x} sequence={}",
                         progress.uuid(), progress.sequence());
  }
  co_return progress;
}

Task<Result<void>> ReservedArea::read_progress() {
  const auto even = co_await read_progress_copy(0);
  const auto odd = co_await read_progress_copy(1);
  if (even.has_error() && odd.has_error()) {
    co_return make_error(ErrorCode::kChecksumMismatch,
                         "both copies of the watermark are invalid: {}; {}",
                         even.get_error().message, odd.get_error().message);
  }
  if (even.has_error() || odd.has_error()) {
    COUNT_EVENT("block.progress_copy_invalid");
    spdlog::warn("LUN {}: ignoring one copy of the watermark: {}", config_.id,
                 (even.has_error() ? even : odd).get_error().message);
  }
  for (const auto* copy : {&even, &odd}) {
    if (!copy->has_error() &&
        copy->get_value().sequence() >= durable_progress_.sequence()) {
      durable_progress_ = copy->get_value();
    }
  }
  watermark_ = merge_watermarks(watermark_, get_durable_watermark());
  raise_seen_index(durable_progress_.highest_seen_index());
  co_return {};
}

Task<Result<void>> ReservedArea::write_progress(
    const proto::LogProgress& progress) {
  const Buffer block = encode_record(progress).get_value();
  co_return co_await file_->write(get_progress_offset(progress.sequence()),
                                  block.get_span());
}

Task<void> ReservedArea::run_writer() {
  while (true) {
    if (watermark_ == get_durable_watermark()) {
      co_await watermark_raised_.wait(runtime_.get_time() +
                                      kSeenIndexWriteInterval);
    }
    if (watermark_ == get_durable_watermark() &&
        highest_seen_index_ == durable_progress_.highest_seen_index()) {
      continue;
    }
    const Result<void> ownership = co_await ownership_.wait_until_held();
    if (ownership.has_error() || needs_reload_) {
      has_write_error_ = true;
      write_completed_.notify_all();
      co_await runtime_.sleep_for(kOwnershipRetryInterval);
      continue;
    }
    // A failed write is repeated on the same copy, so the other stays valid.
    proto::LogProgress progress = durable_progress_;
    progress.set_sequence(progress.sequence() + 1);
    progress.set_claimed_term(watermark_.claimed_term);
    progress.set_watermark_term(watermark_.position.term);
    progress.set_watermark_index(watermark_.position.index);
    progress.set_highest_seen_index(highest_seen_index_);
    const Result<void> result = co_await write_progress(progress);
    has_write_error_ = result.has_error();
    if (!has_write_error_) durable_progress_ = progress;
    write_completed_.notify_all();
    if (has_write_error_) {
      COUNT_EVENT("block.progress_write_failed");
      spdlog::error("LUN {}: cannot write the watermark: {}", config_.id,
                    result.get_error().message);
      co_await runtime_.sleep_for(kWriteRetryInterval);
    }
  }
}

void ReservedArea::raise_watermark(const Watermark& watermark) {
  watermark_ = merge_watermarks(watermark_, watermark);
  watermark_raised_.notify_one();
}

Watermark ReservedArea::get_durable_watermark() const {
  return {durable_progress_.claimed_term(),
          {durable_progress_.watermark_term(),
           durable_progress_.watermark_index()}};
}

void ReservedArea::raise_seen_index(uint64_t index) {
  highest_seen_index_ = std::max(highest_seen_index_, index);
}

uint64_t ReservedArea::get_reserved_epoch() const {
  return get_store_epoch(
      std::max(watermark_.claimed_term, highest_seen_index_));
}

Task<Result<void>> ReservedArea::store_seen_index(uint64_t index,
                                                  TimePoint deadline) {
  raise_seen_index(index);
  watermark_raised_.notify_one();
  while (durable_progress_.highest_seen_index() < index) {
    const bool is_notified = co_await write_completed_.wait(deadline);
    if (!is_notified) {
      co_return make_error(ErrorCode::kUnavailable,
                           "LUN {} could not store log_index={}", config_.id,
                           index);
    }
  }
  co_return {};
}

}  // namespace arenafs::block
