#pragma once

#include <list>
#include <map>
#include <optional>

#include "base/identifiers.h"
#include "runtime/scheduler.h"

namespace arenafs::block {

// Distinguishes a saturated disk from a stalled one. The LUNs of a server can
// share a device queue, so a running call advances whenever an earlier call of
// any LUN does. A call that only later ones overtake is stalled.
class CallTracker {
 public:
  struct CallTimes {
    LunId lun_id;
    TimePoint start_time;
    TimePoint progress_time;
    // Also true for a sync.
    bool is_write = false;
  };

  // One disk call, which completes on destruction.
  class Call {
   public:
    Call(CallTracker& tracker, LunId lun_id, bool is_write = false);
    Call(Call&& other) noexcept
        : tracker_(std::exchange(other.tracker_, nullptr)),
          position_(other.position_) {}
    ~Call();

    // Records that a part of this call has completed.
    void record_progress();

   private:
    CallTracker* tracker_;
    std::list<CallTimes>::iterator position_;
  };

  explicit CallTracker(Scheduler& scheduler) : scheduler_(scheduler) {}

  // No other running call of `lun_id` has an earlier `progress_time`.
  std::optional<CallTimes> find_oldest_call(LunId lun_id) const;
  // Returns the longest time that a running write of `lun_id` has not advanced.
  Duration get_write_idle_duration(LunId lun_id) const;
  bool has_call_before(TimePoint time) const {
    return !calls_.empty() && calls_.front().start_time < time;
  }
  // Whether no call of any LUN has run since `start_time`.
  bool is_idle_since(TimePoint start_time) const {
    return calls_.empty() && completion_time_ <= start_time;
  }

  // A probe advances like a call, but is no load. Each LUN has at most one.
  void start_probe(LunId lun_id);
  void end_probe(LunId lun_id) { probes_.erase(lun_id); }
  // Records a completed transfer. A call can consist of several, of which only
  // the first precedes a probe in the device's queue.
  void advance_probes(TimePoint transfer_start_time);
  // Returns for how long the running probe, if any, has not advanced.
  Duration get_probe_idle_duration(LunId lun_id) const;

 private:
  Scheduler& scheduler_;
  // In order of `start_time`.
  std::list<CallTimes> calls_;
  std::map<LunId, CallTimes> probes_;
  TimePoint completion_time_ = TimePoint::min();
};

}  // namespace arenafs::block
