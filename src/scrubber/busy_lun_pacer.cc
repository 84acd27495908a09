#include "scrubber/busy_lun_pacer.h"

#include <algorithm>

namespace arenafs::scrubber {
namespace {

constexpr std::chrono::seconds kMaxPassDuration = std::chrono::days(6);
// One extent per second, so the load of a small LUN is sampled that often.
constexpr uint64_t kMinBytesPerSecond = 16 * kMiB;

}  // namespace

void BusyLunPacer::set_enabled(bool is_enabled) {
  if (std::exchange(is_enabled_, is_enabled) == is_enabled) return;
  for (const auto& [lun_id, limiter] : limiters_) record_load(lun_id, 0);
}

void BusyLunPacer::record_load(LunId lun_id, uint64_t busy_lun_size) {
  const uint64_t busy_rate = std::max<uint64_t>(
      kMinBytesPerSecond, busy_lun_size / kMaxPassDuration.count());
  get_limiter(lun_id).set_rate(is_enabled_ && busy_lun_size > 0 ? busy_rate : 0,
                               /*is_paused=*/false);
}

Task<void> BusyLunPacer::acquire_bytes(LunId lun_id, uint64_t byte_count) {
  const RateLimiter::Predicate is_needed = [] { return true; };
  co_await get_limiter(lun_id).acquire_bytes(byte_count, is_needed);
}

RateLimiter& BusyLunPacer::get_limiter(LunId lun_id) {
  return limiters_.try_emplace(lun_id, scheduler_).first->second;
}

}  // namespace arenafs::scrubber
