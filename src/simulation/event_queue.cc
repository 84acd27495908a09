#include "simulation/event_queue.h"

#include <algorithm>

namespace arenafs {

void EventQueue::schedule_at(Duration time, std::function<void()> callback) {
  heap_.push_back(
      {std::max(time, time_), next_sequence_++, std::move(callback)});
  std::push_heap(heap_.begin(), heap_.end(), std::greater<>());
}

bool EventQueue::run_next_event(Duration deadline) {
  if (heap_.empty() || heap_.front().time > deadline) {
    time_ = std::max(time_, deadline);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end(), std::greater<>());
  const Event event = std::move(heap_.back());
  heap_.pop_back();
  time_ = event.time;
  add_to_trace(time_.count());
  event.callback();
  return true;
}

}  // namespace arenafs
