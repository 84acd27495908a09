#include "scrubber/orphan_repairer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "protocol/limits.h"

namespace arenafs::scrubber {
namespace {

// Punching a hole locks the LUN's file against writes, so each one is short.
constexpr uint64_t kMaxDiscardLength = 4 * kMiB;
// While data is being committed, discards get this fraction of the cap.
constexpr uint64_t kBusyRateDivisor = 8;
// How long one pass waits for a busy volume to become idle.
constexpr Duration kIdleTimeout = 2s;
constexpr Duration kIdlePollInterval = 50ms;

}  // namespace

Task<Result<void>> OrphanRepairer::repair_orphans(
    const CheckReport& report, const RateLimiter::Predicate& is_needed,
    uint64_t& reclaimed_bytes) {
  if (!report.are_digests_equal) co_return {};
  // Inconsistent metadata may have lost references, so no data is destroyed.
  const bool should_discard = report.violations.empty();
  const TimePoint deadline = member_.runtime.get_time() + kIdleTimeout;
  for (const ArenaOrphans& arena : report.orphans) {
    const RangeSet& ranges =
        should_discard ? arena.written_ranges : arena.leaked_ranges;
    if (ranges.empty()) continue;
    if (should_discard) {
      const LunId lun_id = get_lun_id(ranges.get_ranges().begin()->first);
      if (!member_.get_luns().is_reachable(lun_id)) continue;
      const bool is_worthwhile =
          co_await wait_until_worthwhile(arena.epoch, deadline);
      if (!is_worthwhile) break;
    }
    const uint64_t cost = ranges.get_total_length() *
                          (plan_.is_volume_busy() ? kBusyRateDivisor : 1);
    const bool is_admitted = co_await limiter_.acquire_bytes(cost, is_needed);
    if (!is_admitted) break;
    CO_ASSIGN_OR_RETURN(
        const uint64_t byte_count,
        co_await reclaim_ranges(arena.epoch, ranges, should_discard));
    reclaimed_bytes += byte_count;
  }
  co_return {};
}

// A busy volume soon writes a recently granted arena again, and would then pay
// for allocating its blocks.
Task<bool> OrphanRepairer::wait_until_worthwhile(GrantEpoch epoch,
                                                 TimePoint deadline) {
  while (plan_.is_volume_busy() &&
         to_integer(epoch) > plan_.completed_pass_id()) {
    if (member_.runtime.get_time() >= deadline) co_return false;
    co_await member_.runtime.sleep_for(kIdlePollInterval);
  }
  co_return true;
}

// The next pass reclaims the ranges that exceed one grant.
Task<Result<uint64_t>> OrphanRepairer::reclaim_ranges(GrantEpoch epoch,
                                                      const RangeSet& ranges,
                                                      bool should_discard) {
  proto::ScrubMutation mutation;
  auto& claim = *mutation.mutable_claim_orphans();
  claim.set_arena_epoch(to_integer(epoch));
  uint64_t byte_count = 0;
  for (const auto& [start, end] : ranges.get_ranges()) {
    if (claim.ranges_size() == kMaxGrantRangeCount) break;
    proto::Range& range = *claim.add_ranges();
    range.set_address(start);
    range.set_length(end - start);
    byte_count += range.length();
  }
  const Result<proto::MutationResult> claimed =
      co_await member_.run_mutation(mutation);
  if (claimed.has_error(ErrorCode::kFenced)) co_return claimed.get_error();
  if (claimed.has_error()) {
    COUNT_EVENT("scrubber.repair_refused");
    spdlog::debug("a repair was refused: {}", claimed.get_error().message);
    co_return uint64_t{0};
  }

  const proto::Grant& grant = claimed.get_value().grant();
  Result<void> discarded;
  if (should_discard) discarded = co_await discard_ranges(grant);
  CO_RETURN_IF_ERROR(co_await member_.release_grant(grant));
  if (discarded.has_error()) {
    COUNT_EVENT("scrubber.discard_failed");
    spdlog::warn("cannot discard orphans in the arena at address={:#x}: {}",
                 grant.arena_address(), discarded.get_error().message);
    co_return uint64_t{0};
  }
  COUNT_EVENT("scrubber.orphans_reclaimed");
  co_return byte_count;
}

Task<Result<void>> OrphanRepairer::discard_ranges(const proto::Grant& grant) {
  proto::LunScrubRequest request;
  request.set_generation(grant.generation());
  request.set_lun_id(to_integer(get_lun_id(grant.arena_address())));
  request.mutable_discard()->set_grant_epoch(grant.epoch());
  proto::Range& part = *request.mutable_discard()->mutable_range();
  for (const proto::Range& range : grant.ranges()) {
    const uint64_t end = range.address() + range.length();
    for (uint64_t start = range.address(); start < end;
         start += part.length()) {
      // Aligned boundaries split no huge page.
      part.set_address(start);
      part.set_length(std::min(end, round_up(start + 1, kMaxDiscardLength)) -
                      start);
      CO_RETURN_IF_ERROR(co_await member_.call_lun(request));
    }
  }
  co_return {};
}

}  // namespace arenafs::scrubber
