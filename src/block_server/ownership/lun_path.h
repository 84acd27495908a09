#pragma once

#include <memory>
#include <set>

#include "lun_fence/lun_fence.h"
#include "net/leader_channel.h"
#include "protocol/lun.pb.h"
#include "runtime/synchronization.h"

namespace arenafs::block {

// States that no write of `incarnation` can land any more. See ReleaseLun for
// `extends_quarantine`.
Task<Result<void>> send_lun_release(LeaderChannel& leader, LunId lun_id,
                                    uint64_t incarnation, TimePoint deadline,
                                    bool extends_quarantine = false);

// This server's path to a LUN that has a fence method: its registration at the
// storage, the committed route, and the fences that the leader orders.
class LunPath {
 public:
  LunPath(Runtime& runtime, LeaderChannel& leader,
          const BlockServerConfig& server, const LunConfig& lun,
          bool is_preferred, std::unique_ptr<LunFence> fence);

  // Obtains a new identity. Every earlier write must have returned.
  Task<Result<void>> register_writer();
  Task<void> run_registration_checker();
  bool is_registration_lost() const { return is_registration_lost_; }
  const proto::LunPath& get_description() const { return description_; }
  void set_preferred(bool is_preferred) {
    description_.set_is_preferred(is_preferred);
  }
  LunFence& get_fence() { return *fence_; }

  // That writer has recorded its drain on the LUN, so it needs no fence.
  void set_released_identity(const std::string& identity) {
    released_identity_ = identity;
  }

  void apply_route(const proto::LunRoute& route);
  // Returns after the next route, or after a second.
  Task<void> wait_for_route();
  // Whether the route has this path with its current identity.
  bool is_committed() const;
  // Whether an earlier route had it.
  bool was_committed() const { return was_committed_; }
  // Whether it is committed, and the route names another owner.
  bool is_standby() const;
  // For a closed LUN: whether the route calls for a RegisterLun.
  bool needs_registration() const;

  // Between these two calls, this process can write under `incarnation`.
  void begin_incarnation(uint64_t incarnation) {
    undrained_.insert(incarnation);
  }
  void end_incarnation(uint64_t incarnation) { undrained_.erase(incarnation); }

 private:
  Task<void> fence_writer(proto::UnfencedWriter writer);

  Runtime& runtime_;
  LeaderChannel& leader_;
  const LunId lun_id_;
  const std::unique_ptr<LunFence> fence_;
  // Only for a reservation. A new leader repeats the fence of an extended
  // quarantine, which with `agent` could power off a host that has restarted.
  const bool relies_on_storage_;
  proto::LunPath description_;
  std::string released_identity_;
  proto::Lun route_;
  Condition route_received_;
  std::set<uint64_t> undrained_;
  bool is_registration_lost_ = false;
  bool was_committed_ = false;
  bool is_fencing_ = false;
};

}  // namespace arenafs::block
