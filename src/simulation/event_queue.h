#pragma once

#include <functional>
#include <vector>

#include "base/units.h"

namespace arenafs {

// The true time of a simulation, and the callbacks that are due in the future.
class EventQueue {
 public:
  // Returns the time since the start of the simulation.
  Duration get_time() const { return time_; }

  // Callbacks with equal times run in the order of their scheduling.
  void schedule_at(Duration time, std::function<void()> callback);
  void schedule_after(Duration delay, std::function<void()> callback) {
    schedule_at(time_ + delay, std::move(callback));
  }

  // Runs the earliest callback. If none is due by `deadline`, advances the time
  // to `deadline` and returns false.
  bool run_next_event(Duration deadline);

  void add_to_trace(uint64_t value) {
    trace_hash_ = (trace_hash_ ^ value ^ (trace_hash_ >> 32)) * 0x100000001b3;
  }
  uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  struct Event {
    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : sequence > other.sequence;
    }
    Duration time;
    uint64_t sequence;
    std::function<void()> callback;
  };

  Duration time_{0};
  uint64_t next_sequence_ = 0;
  uint64_t trace_hash_ = 0;
  std::vector<Event> heap_;
};

}  // namespace arenafs
