#include "cli/sync/source_calls.h"

#include <algorithm>
#include <utility>

#include "system/event_loop.h"

namespace arenafs::tree_sync {
namespace {

// Enough to hide the latency of a network file system.
constexpr size_t kMaxRunningBatchCount = 64;
constexpr size_t kMaxBatchSize = 64;
// A batch returns its remaining calls to the queue after this time.
constexpr Duration kMaxBatchDuration = 200us;

}  // namespace

Task<void> SourceCalls::run_call(absl::FunctionRef<void()> function) {
  Call call{function, Condition(runtime_)};
  queue_.push_back(&call);
  schedule_batches();
  co_await call.completed.wait();
}

// The tasks that are ready add their calls first.
void SourceCalls::schedule_batches() {
  if (!queue_.empty() && !std::exchange(is_start_scheduled_, true))
    runtime_.spawn(start_batches());
}

Task<void> SourceCalls::start_batches() {
  is_start_scheduled_ = false;
  while (!queue_.empty() && running_batch_count_ < kMaxRunningBatchCount) {
    const auto end = queue_.begin() + std::min(batch_size_, queue_.size());
    ++running_batch_count_;
    runtime_.spawn(run_batch({queue_.begin(), end}));
    queue_.erase(queue_.begin(), end);
  }
  co_return;
}

Task<void> SourceCalls::run_batch(std::vector<Call*> calls) {
  size_t completed_count = 0;
  bool has_time_left = true;
  const auto run_calls = [&] {
    const TimePoint deadline = runtime_.get_time() + kMaxBatchDuration;
    while (completed_count < calls.size() && has_time_left) {
      calls[completed_count++]->function();
      has_time_left = runtime_.get_time() < deadline;
    }
    return 0;
  };
  co_await runtime_.get_event_loop().submit_call(CallDuration::kPooled,
                                                 run_calls);
  --running_batch_count_;
  batch_size_ = has_time_left
                    ? std::min(batch_size_ + completed_count, kMaxBatchSize)
                    : completed_count;
  const auto first_remaining = calls.begin() + completed_count;
  queue_.insert(queue_.begin(), first_remaining, calls.end());
  schedule_batches();
  calls.erase(first_remaining, calls.end());
  for (Call* call : calls) call->completed.notify_one();
}

}  // namespace arenafs::tree_sync
