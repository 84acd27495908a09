#include "block_server/data/call_tracker.h"

#include <algorithm>

namespace arenafs::block {

CallTracker::Call::Call(CallTracker& tracker, LunId lun_id, bool is_write)
    : tracker_(&tracker) {
  const TimePoint now = tracker.scheduler_.get_time();
  position_ =
      tracker.calls_.insert(tracker.calls_.end(), {lun_id, now, now, is_write});
}

CallTracker::Call::~Call() {
  if (tracker_ == nullptr) return;
  record_progress();
  tracker_->completion_time_ = position_->progress_time;
  tracker_->calls_.erase(position_);
}

void CallTracker::Call::record_progress() {
  const TimePoint now = tracker_->scheduler_.get_time();
  for (auto call = position_; call != tracker_->calls_.end(); ++call) {
    call->progress_time = now;
  }
  tracker_->advance_probes(position_->start_time);
}

void CallTracker::advance_probes(TimePoint transfer_start_time) {
  const TimePoint now = scheduler_.get_time();
  for (auto& [lun_id, probe] : probes_) {
    if (transfer_start_time <= probe.start_time) probe.progress_time = now;
  }
}

void CallTracker::start_probe(LunId lun_id) {
  const TimePoint now = scheduler_.get_time();
  probes_[lun_id] = {lun_id, now, now};
}

Duration CallTracker::get_probe_idle_duration(LunId lun_id) const {
  const auto probe = probes_.find(lun_id);
  return probe == probes_.end()
             ? Duration()
             : scheduler_.get_time() - probe->second.progress_time;
}

Duration CallTracker::get_write_idle_duration(LunId lun_id) const {
  for (const CallTimes& call : calls_) {
    if (call.lun_id == lun_id && call.is_write)
      return scheduler_.get_time() - call.progress_time;
  }
  return {};
}

std::optional<CallTracker::CallTimes> CallTracker::find_oldest_call(
    LunId lun_id) const {
  const auto call = std::ranges::find(calls_, lun_id, &CallTimes::lun_id);
  if (call == calls_.end()) return std::nullopt;
  return *call;
}

}  // namespace arenafs::block
