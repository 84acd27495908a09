#pragma once

#include <map>
#include <set>
#include <vector>

#include "client/array/array_client.h"

namespace arenafs::scrubber {

// Calls LUNs, and tracks which of them this scrubber can use. It probes each
// LUN that it has called. A probe never waits for the disk, and its timeout
// closes the connection, so a read of slow sectors can have a long deadline.
class LunMonitor {
 public:
  // The references must outlive the monitor.
  LunMonitor(Runtime& runtime, Membership& membership, ArrayClient& array)
      : runtime_(runtime), membership_(membership), array_(array) {}

  // Makes one attempt.
  Task<Result<Reply<proto::BlockResponse>>> call_lun(
      Operation operation, LunId lun_id, const proto::BlockRequest& request,
      Duration timeout);

  // Returns the LUNs whose latest probe has failed, in ascending order.
  std::vector<uint32_t> list_unreachable_luns() const;
  bool is_reachable(LunId lun_id) const;
  // Whether a call to the LUN has been running for kLunCallTimeout.
  bool is_stalled(LunId lun_id) const;

 private:
  struct LunState {
    bool is_reachable = true;
    std::multiset<TimePoint> call_start_times;
  };

  Task<void> run_probes(LunId lun_id);

  Runtime& runtime_;
  Membership& membership_;
  ArrayClient& array_;
  std::map<LunId, LunState> luns_;
};

}  // namespace arenafs::scrubber
