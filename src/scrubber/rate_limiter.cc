#include "scrubber/rate_limiter.h"

#include <algorithm>

namespace arenafs::scrubber {
namespace {

using Seconds = std::chrono::duration<double>;

// Unused tokens of this period compensate for late timers and for the round
// trips between batches.
constexpr Seconds kMaxBurstDuration = 50ms;
// Keeps a deadline within the range of Duration.
constexpr Seconds kMaxWaitDuration = 60s;

}  // namespace

void RateLimiter::set_rate(uint64_t bytes_per_second, bool is_paused) {
  refill_tokens();
  bytes_per_second_ = static_cast<double>(bytes_per_second);
  is_paused_ = is_paused;
  refill_tokens();
  rate_changed_.notify_all();
}

Task<bool> RateLimiter::acquire_bytes(uint64_t byte_count,
                                      const Predicate& is_needed) {
  const Semaphore::Permit permit = co_await turn_.acquire();
  consume_bytes(byte_count);
  while (is_needed()) {
    refill_tokens();
    if (!is_paused_ && token_count_ >= 0) co_return true;
    Seconds delay = kMaxWaitDuration;
    if (!is_paused_) {
      delay = std::min(delay, Seconds(-token_count_ / bytes_per_second_));
    }
    co_await rate_changed_.wait(scheduler_.get_time() +
                                std::chrono::ceil<Duration>(delay));
  }
  token_count_ += static_cast<double>(byte_count);
  co_return false;
}

void RateLimiter::consume_bytes(uint64_t byte_count) {
  refill_tokens();
  token_count_ -= static_cast<double>(byte_count);
}

void RateLimiter::refill_tokens() {
  const TimePoint now = scheduler_.get_time();
  const Seconds elapsed = now - std::exchange(update_time_, now);
  if (!is_paused_) token_count_ += elapsed.count() * bytes_per_second_;
  token_count_ = bytes_per_second_ == 0
                     ? 0
                     : std::min(token_count_,
                                kMaxBurstDuration.count() * bytes_per_second_);
}

}  // namespace arenafs::scrubber
