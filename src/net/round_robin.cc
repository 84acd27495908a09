#include "net/round_robin.h"

namespace arenafs {

bool RoundRobin::try_take_turn() {
  if (turn_count_ == kTurnsPerPass) return false;
  if (turn_count_++ == 0) scheduler_.spawn(run_passes());
  return true;
}

Task<void> RoundRobin::run_passes() {
  while (true) {
    ++pass_;
    turn_count_ = 0;
    while (turn_count_ < kTurnsPerPass && turn_started_.notify_one()) {
      ++turn_count_;
    }
    if (turn_count_ == 0) co_return;
    co_await scheduler_.yield();
  }
}

}  // namespace arenafs
