#pragma once

#include <cstdint>
#include <functional>

#include "runtime/synchronization.h"

namespace arenafs::scrubber {

// A token bucket with first-in, first-out admission. A caller waits for its
// tokens before it does the work.
class RateLimiter {
 public:
  using Predicate = std::function<bool()>;

  explicit RateLimiter(Scheduler& scheduler)
      : scheduler_(scheduler), update_time_(scheduler.get_time()) {}

  // A rate of zero is unlimited. While paused, nobody is admitted. Also applies
  // to the callers that are waiting, and evaluates their predicates.
  void set_rate(uint64_t bytes_per_second, bool is_paused);

  // Returns false, and consumes nothing, once `is_needed` returns false.
  Task<bool> acquire_bytes(uint64_t byte_count, const Predicate& is_needed);
  // Consumes tokens without waiting, at the expense of the other callers.
  void consume_bytes(uint64_t byte_count);

 private:
  void refill_tokens();

  Scheduler& scheduler_;
  double bytes_per_second_ = 0;
  bool is_paused_ = false;
  // Negative while a caller waits.
  double token_count_ = 0;
  TimePoint update_time_;
  Semaphore turn_{scheduler_, 1};
  Condition rate_changed_{scheduler_};
};

}  // namespace arenafs::scrubber
