#include "metadata_server/watermark_waits.h"

#include <algorithm>
#include <functional>

#include "base/counter.h"
#include "metadata_server/leader_term.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kPollInterval = 2ms;

}  // namespace

BarrierPointer WatermarkWaits::extend_barrier(uint64_t log_index,
                                              const proto::Command& command,
                                              BarrierPointer barrier) {
  const auto& slices = command.mutation().commit().slices();
  // A hole needs no block server, like any other change of metadata.
  if (std::none_of(slices.begin(), slices.end(),
                   std::mem_fn(&proto::Slice::has_extent)) ||
      log_index <= term_.replica.get_watermark_index()) {
    return barrier;
  }
  COUNT_EVENT("metadata_server.commit_awaited_watermark");
  auto extended = std::make_shared<Barrier>(term_.runtime);
  extended->increment_count();
  if (!is_settled(barrier)) barrier->add_dependent(extended);
  waits_.push_back({log_index, extended});
  if (waits_.size() == 1) {
    term_.runtime.spawn(run_waits(term_.shared_from_this()));
  }
  return extended;
}

Task<void> WatermarkWaits::run_waits(std::shared_ptr<LeaderTerm> term) {
  while (term->is_active() && !waits_.empty()) {
    const uint64_t watermark_index = term->replica.get_watermark_index();
    if (watermark_index >= waits_.front().log_index) {
      // Any later election then reads the watermark after this raise.
      const Result<void> confirmation = co_await term->confirm_leadership();
      if (!confirmation.has_error()) {
        settle_waits(watermark_index);
        continue;
      }
    }
    co_await term->runtime.sleep_for(kPollInterval);
  }
  // The waiters of an abandoned term fail with kNotLeader.
  settle_waits(UINT64_MAX);
}

void WatermarkWaits::settle_waits(uint64_t last_index) {
  for (; !waits_.empty() && waits_.front().log_index <= last_index;
       waits_.pop_front()) {
    waits_.front().barrier->decrement_count();
  }
}

}  // namespace arenafs::metadata_server
