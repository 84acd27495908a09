#include "metadata_server/array/epoch_lease.h"

#include "base/counter.h"
#include "metadata_server/array/array_watermark_store.h"
#include "metadata_server/leader_term.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {

bool needs_epoch_lease(const proto::Mutation& mutation) {
  switch (mutation.operation_case()) {
    case proto::Mutation::kAcquireGrant:
    case proto::Mutation::kReleaseGrant:
    case proto::Mutation::kBarrier:
    case proto::Mutation::kReportFailedClose:
    case proto::Mutation::kReportDamage:
    case proto::Mutation::kReportDataLoss:
    case proto::Mutation::kLeave:
    case proto::Mutation::kScrub:
      return false;
    default:
      return true;
  }
}

TimePoint get_epoch_expiry(const LeaderTerm& term) {
  return term.watermark_store.get_epoch_expiry();
}

bool has_epoch_lease(const LeaderTerm& term) {
  return term.runtime.get_time() < get_epoch_expiry(term);
}

Task<Result<void>> wait_for_epoch_lease(LeaderTerm& term) {
  constexpr Duration kPollInterval = 50ms;
  const TimePoint deadline = term.runtime.get_time() + kMaxServerWait;
  while (term.is_active()) {
    if (has_epoch_lease(term)) co_return {};
    if (term.runtime.get_time() >= deadline) {
      COUNT_EVENT("metadata_server.epoch_unconfirmed");
      co_return Error{ErrorCode::kSuspended,
                      "no block server confirms the store epoch to the leader"};
    }
    co_await term.runtime.sleep_for(kPollInterval);
  }
  co_return make_not_leader_error();
}

}  // namespace arenafs::metadata_server
