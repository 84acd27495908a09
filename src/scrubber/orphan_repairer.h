#pragma once

#include "scrubber/member.h"
#include "scrubber/metadata_check.h"
#include "scrubber/rate_limiter.h"

namespace arenafs::scrubber {

// Reclaims the orphans of a complete check. It asks the state machine for a
// grant on exactly those ranges, and discards only under that grant. The idle
// time of an arena decides whether a discard is worthwhile, never whether it is
// safe.
class OrphanRepairer {
 public:
  // The references must outlive the repairer. `plan` may change at any time.
  OrphanRepairer(Member& member, RateLimiter& limiter,
                 const proto::ScrubPlan& plan)
      : member_(member), limiter_(limiter), plan_(plan) {}

  // Adds to `reclaimed_bytes` after each arena. Stops early once `is_needed`
  // returns false.
  Task<Result<void>> repair_orphans(const CheckReport& report,
                                    const RateLimiter::Predicate& is_needed,
                                    uint64_t& reclaimed_bytes);

 private:
  Task<bool> wait_until_worthwhile(GrantEpoch epoch, TimePoint deadline);
  Task<Result<uint64_t>> reclaim_ranges(GrantEpoch epoch,
                                        const RangeSet& ranges,
                                        bool should_discard);
  Task<Result<void>> discard_ranges(const proto::Grant& grant);

  Member& member_;
  RateLimiter& limiter_;
  const proto::ScrubPlan& plan_;
};

}  // namespace arenafs::scrubber
