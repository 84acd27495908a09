#include "block_server/records/lun_watermark_store.h"

#include "base/counter.h"
#include "base/store_epoch.h"
#include "protocol/limits.h"

namespace arenafs::block {
namespace {

// An acknowledged watermark survives the loss of any one of several LUNs.
constexpr size_t kCopyCount = 2;
// Each commit raises the watermark, so most raises go to kCopyCount LUNs only.
// The others follow at this interval, or at once if those exceed this latency.
constexpr Duration kFullWriteInterval = 100ms;
constexpr Duration kMaxPartialWriteLatency = 20ms;
constexpr Duration kFullWriteDuration = 1s;
// An array that takes longer is slow.
constexpr Duration kMaxPendingRaiseWait = 100ms;

}  // namespace

LunWatermarkStore::LunWatermarkStore(Runtime& runtime, std::string server_name,
                                     std::map<LunId, Lun>& luns,
                                     Condition& write_completed)
    : runtime_(runtime),
      server_name_(std::move(server_name)),
      luns_(luns),
      write_completed_(write_completed) {}

uint64_t LunWatermarkStore::get_reserved_epoch() const {
  uint64_t store_epoch = 0;
  for (auto& [lun_id, lun] : luns_) {
    store_epoch =
        std::max(store_epoch, lun.get_reserved_area().get_reserved_epoch());
  }
  return store_epoch;
}

Watermark LunWatermarkStore::get_watermark() const {
  Watermark highest =
      merge_watermarks(received_watermark_,
                       {.claimed_term = get_epoch_base(get_reserved_epoch())});
  for (auto& [lun_id, lun] : luns_) {
    highest = merge_watermarks(highest,
                               lun.get_reserved_area().get_durable_watermark());
  }
  return highest;
}

Task<Result<Watermark>> LunWatermarkStore::raise_watermark(
    Watermark watermark, bool allows_pending) {
  if (get_store_epoch(watermark.claimed_term) < get_reserved_epoch()) {
    COUNT_EVENT("block.ended_epoch_refused");
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "a restore has ended store epoch {}",
                         get_store_epoch(watermark.claimed_term));
  }
  const TimePoint now = runtime_.get_time();
  const bool is_array_slow = !is_durable(overdue_watermark_);
  const bool is_full_write =
      !allows_pending || now >= next_full_write_time_ ||
      now < full_write_end_time_ ||
      watermark.claimed_term > received_watermark_.claimed_term;
  received_watermark_ = merge_watermarks(received_watermark_, watermark);
  if (!is_full_write && start_writes(kCopyCount) == kCopyCount) {
    const bool is_stored =
        co_await wait_until_durable(watermark, now + kMaxPartialWriteLatency);
    if (is_stored) co_return watermark;
    full_write_end_time_ = now + kFullWriteDuration;
  }
  next_full_write_time_ = now + kFullWriteInterval;
  start_writes(SIZE_MAX);
  const Duration timeout = !allows_pending ? kMaxServerWait
                           : is_array_slow ? Duration(0)
                                           : kMaxPendingRaiseWait;
  const bool is_stored = co_await wait_until_durable(watermark, now + timeout);
  if (is_stored) co_return watermark;
  full_write_end_time_ = now + kFullWriteDuration;
  if (!is_array_slow) overdue_watermark_ = watermark;
  if (allows_pending && start_writes(SIZE_MAX) > 0) {
    COUNT_EVENT("block.watermark_pending");
    co_return get_durable_watermark();
  }
  COUNT_EVENT("block.watermark_timed_out");
  co_return make_error(
      ErrorCode::kUnavailable, "{} could not store watermark term={} index={}",
      server_name_, watermark.position.term, watermark.position.index);
}

size_t LunWatermarkStore::start_writes(size_t max_lun_count) {
  size_t lun_count = 0;
  for (auto& [lun_id, lun] : luns_) {
    if (lun_count == max_lun_count) break;
    ReservedArea& area = lun.get_reserved_area();
    area.raise_watermark(received_watermark_);
    if (!area.get_ownership().is_owned_elsewhere() && !area.has_write_error()) {
      ++lun_count;
    }
  }
  return lun_count;
}

Task<bool> LunWatermarkStore::wait_until_durable(Watermark watermark,
                                                 TimePoint deadline) {
  while (!is_durable(watermark)) {
    if (runtime_.get_time() >= deadline) co_return false;
    co_await write_completed_.wait(deadline);
  }
  co_return true;
}

// A LUN whose writes fail counts as already lost. So does one of another
// server, or the store could come to depend on a server that cannot write.
bool LunWatermarkStore::is_durable(const Watermark& watermark) const {
  size_t copy_count = 0;
  bool has_pending_copy = false;
  for (auto& [lun_id, lun] : luns_) {
    ReservedArea& area = lun.get_reserved_area();
    if (area.get_ownership().is_owned_elsewhere()) continue;
    if (covers_watermark(area.get_durable_watermark(), watermark)) {
      ++copy_count;
    } else if (!area.has_write_error()) {
      has_pending_copy = true;
    }
  }
  return copy_count >= (has_pending_copy ? kCopyCount : 1);
}

Watermark LunWatermarkStore::get_durable_watermark() const {
  Watermark highest;
  for (auto& [lun_id, lun] : luns_) {
    const Watermark copy = lun.get_reserved_area().get_durable_watermark();
    if (!covers_watermark(highest, copy) && is_durable(copy)) {
      highest = merge_watermarks(highest, copy);
    }
  }
  return highest;
}

}  // namespace arenafs::block
