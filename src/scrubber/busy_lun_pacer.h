#pragma once

#include <map>

#include "base/identifiers.h"
#include "scrubber/rate_limiter.h"

namespace arenafs::scrubber {

// Slows the reads of one job on each LUN that mounts keep busy, to the rate
// that covers the whole LUN in six days.
class BusyLunPacer {
 public:
  explicit BusyLunPacer(Scheduler& scheduler) : scheduler_(scheduler) {}

  // While disabled, every LUN counts as idle.
  void set_enabled(bool is_enabled);
  // `busy_lun_size` is the field of the LUN's latest LunScrubResponse.
  void record_load(LunId lun_id, uint64_t busy_lun_size);

  // Returns the bytes per second for `lun_id`, or zero if they are unlimited.
  uint64_t get_rate(LunId lun_id) { return get_limiter(lun_id).get_rate(); }
  // Waits for the right to read `byte_count` bytes.
  Task<void> acquire_bytes(LunId lun_id, uint64_t byte_count);

 private:
  RateLimiter& get_limiter(LunId lun_id);

  Scheduler& scheduler_;
  bool is_enabled_ = false;
  std::map<LunId, RateLimiter> limiters_;
};

}  // namespace arenafs::scrubber
