#include "block_server/records/reserved_area.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "base/store_epoch.h"
#include "block_server/records/records.h"
#include "protocol/limits.h"

namespace arenafs::block {
namespace {

constexpr Duration kSeenIndexWriteInterval = 1s;
constexpr Duration kWriteRetryInterval = 1s;
constexpr Duration kOwnershipRetryInterval = 100ms;
constexpr Duration kVerificationInterval = 5s;
constexpr int kMaxPeerCount = 16;

}  // namespace

ReservedArea::ReservedArea(Runtime& runtime, const BlockServerConfig& server,
                           LunConfig config, Condition& write_completed,
                           std::set<uint64_t>& served_uuids)
    : runtime_(runtime),
      config_(std::move(config)),
      server_address_(server.address),
      write_completed_(write_completed),
      served_uuids_(served_uuids),
      watermark_raised_(runtime),
      label_copies_(record_file_, config_.id),
      ownership_(runtime, server, record_file_) {}

Task<Result<void>> ReservedArea::open(std::string volume_id) {
  const OpenOptions options{.direct = config_.direct_io, .synchronous = true};
  CO_ASSIGN_OR_RETURN(
      file_, co_await runtime_.get_storage().open_file(config_.path, options));
  CO_RETURN_IF_ERROR(
      co_await record_file_.open(runtime_.get_storage(), config_.path));
  CO_RETURN_IF_ERROR(co_await label_copies_.load(volume_id));
  CO_RETURN_IF_ERROR(co_await read_progress());
  CO_ASSIGN_OR_RETURN(
      const HostIdentity host,
      co_await runtime_.identify_host(server_address_, config_.path));
  co_await ownership_.open(get_label().uuid(), host);
  if (ownership_.is_owned_elsewhere()) co_return {};
  // The previous process may have left this copy in the page cache only. A torn
  // write of identical bytes does no harm.
  const Result<void> written = co_await write_progress(durable_progress_);
  if (written.has_error()) {
    // The writer repeats it and logs the error, and the LUN still serves reads.
    has_write_error_ = true;
    durable_progress_.set_sequence(durable_progress_.sequence() + 1);
    required_sequence_ = durable_progress_.sequence() + 1;
  }
  co_return {};
}

Task<Result<void>> ReservedArea::acquire_ownership() {
  needs_reload_ |= ownership_.is_owned_elsewhere();
  const bool has_stale_pages = needs_reload_ || !ownership_.is_recorded();
  CO_RETURN_IF_ERROR(co_await ownership_.acquire());
  if (has_stale_pages) CO_RETURN_IF_ERROR(co_await file_->drop_cached_pages());
  if (needs_reload_) CO_RETURN_IF_ERROR(co_await read_progress());
  needs_reload_ = false;
  co_return {};
}

Task<void> ReservedArea::wait_for_writes() {
  while (write_stall_time_ != kNoDeadline || ownership_.is_writing()) {
    co_await runtime_.sleep_for(kOwnershipRetryInterval);
  }
}

Task<void> ReservedArea::run_foreign_reader() {
  while (true) {
    co_await ownership_.wait_for_read();
    if (ownership_.is_owned_elsewhere()) std::ignore = co_await read_progress();
  }
}

Task<Result<proto::LogProgress>> ReservedArea::read_progress_copy(
    uint64_t parity) {
  proto::LogProgress progress;
  CO_RETURN_IF_ERROR(
      co_await record_file_.read_record(get_progress_offset(parity), progress));
  if (progress.uuid() != get_label().uuid() ||
      progress.sequence() % 2 != parity) {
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
  if ((even.has_error() || odd.has_error()) &&
      !ownership_.is_owned_elsewhere()) {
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
        highest_seen_index_ == durable_progress_.highest_seen_index() &&
        durable_progress_.sequence() >= required_sequence_) {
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
    // An adoption replaces the seen index, which can be the only evidence.
    if (is_only_adopted()) progress.set_served_index(get_served_index());
    if (is_serving_) {
      progress.set_served_index(watermark_.position.index);
      auto& peers = *progress.mutable_peer_uuids();
      peers.Assign(served_uuids_.begin(), served_uuids_.end());
      peers.Truncate(std::min(peers.size(), kMaxPeerCount));
    }
    write_stall_time_ = runtime_.get_time() + kMaxServerWait;
    const Result<void> result = co_await write_progress(progress);
    write_stall_time_ = kNoDeadline;
    has_write_error_ = result.has_error();
    write_problem_.clear();
    if (!has_write_error_) durable_progress_ = progress;
    write_completed_.notify_all();
    if (has_write_error_) {
      COUNT_EVENT("block.progress_write_failed");
      write_problem_ =
          "cannot write the watermark: " + result.get_error().message;
      spdlog::error("LUN {}: {}", config_.id, write_problem_);
      co_await runtime_.sleep_for(kWriteRetryInterval);
    }
  }
}

Task<void> ReservedArea::verify_progress() {
  for (const uint64_t parity : {0, 1}) {
    const uint64_t sequence = durable_progress_.sequence();
    const auto copy = co_await read_progress_copy(parity);
    // A concurrent write replaces a copy, and can tear the read.
    if (copy.has_error() && sequence == durable_progress_.sequence() &&
        sequence >= required_sequence_) {
      COUNT_EVENT("block.progress_copy_invalid");
      required_sequence_ = sequence + 2;
      // The next write must not replace the only valid copy.
      if (sequence % 2 == parity) durable_progress_.set_sequence(sequence + 1);
    }
  }
}

Task<void> ReservedArea::run_verifier() {
  while (true) {
    co_await label_copies_.repair_copies(ownership_);
    co_await verify_progress();
    co_await runtime_.sleep_for(kVerificationInterval);
  }
}

std::string ReservedArea::get_health_error() const {
  const std::string& reason = ownership_.get_abandonment_reason();
  if (!reason.empty()) return reason;
  if (runtime_.get_time() > write_stall_time_) return "the disk is stalled";
  return write_problem_.empty() ? label_copies_.get_health_error()
                                : write_problem_;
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

void ReservedArea::set_serving(bool is_serving) {
  is_serving_ = is_serving;
  if (is_serving) served_uuids_.insert(get_label().uuid());
}

bool ReservedArea::is_superseded_by(const ReservedArea& other) const {
  const auto& peers = durable_progress_.peer_uuids();
  return other.get_highest_seen_index() > 0 &&
         std::ranges::find_first_of(
             peers, other.get_label().replaced_uuids()) != peers.end();
}

bool ReservedArea::is_only_adopted() const {
  const uint64_t store_epoch = get_store_epoch(highest_seen_index_);
  return store_epoch > 0 && highest_seen_index_ == get_epoch_base(store_epoch);
}

uint64_t ReservedArea::get_served_index() const {
  if (durable_progress_.served_index() != 0)
    return durable_progress_.served_index();
  // Zero means that the field is absent, and log index 1 commits no extent.
  return std::max<uint64_t>(durable_progress_.highest_seen_index(), 1);
}

uint64_t ReservedArea::get_complete_index() const {
  if (is_only_adopted()) return get_served_index();
  return std::max(highest_seen_index_, durable_progress_.served_index());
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
