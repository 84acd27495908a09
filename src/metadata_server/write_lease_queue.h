#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <optional>
#include <vector>

#include "base/identifiers.h"
#include "metadata/state_machine.h"
#include "metadata_server/leader_health.h"

namespace arenafs::metadata_server {

// Orders the members that wait for each inode's write lease, and times the
// handovers. A member has one position per inode, whatever its request count.
class WriteLeaseQueue {
 public:
  enum class Action { kNone, kSendHandover, kRevoke };

  // How long a position outlasts a request that timed out.
  static constexpr Duration kRetryTimeout = 250ms;
  // How long a handover outlasts its last position, for a waiter on a slow
  // link.
  static constexpr Duration kSuspensionTimeout = 6s;
  static constexpr Duration kMinRepeatInterval = 20ms;
  static constexpr Duration kMaxRepeatInterval = 200ms;

  // A shortage of space extends a handover only during this multiple of its
  // timeout.
  static constexpr int kMaxExtensionFactor = 6;

  // `health` must outlive the queue.
  WriteLeaseQueue(Duration handover_timeout, const LeaderHealth& health)
      : handover_timeout_(handover_timeout), health_(health) {}

  // A handover ends in a revocation only if a waiter `may_revoke`.
  void add_request(InodeId inode_id, Generation generation,
                   bool may_revoke = true);
  // Balances add_request(). With `will_retry`, keeps the member's position.
  void remove_request(InodeId inode_id, Generation generation, bool will_retry,
                      TimePoint now);
  // These require a request of the member for the inode.
  bool is_first(InodeId inode_id, Generation generation) const;
  // The member's latest request truncates the file to zero.
  void record_erasure(InodeId inode_id, Generation generation);
  // Once the member's position is `delay` old, it may revoke. Returns whether
  // it is.
  bool escalate_request(InodeId inode_id, Generation generation, Duration delay,
                        TimePoint now);

  bool has_erasure(InodeId inode_id) const;
  // Returns what must be done now about `lease`, the inode's current one.
  Action get_next_action(InodeId inode_id, const metadata::WriteLease& lease,
                         TimePoint now);

  // Counts the timeout of the inode's handover, if it has one, from `now`, as
  // after a commit of the holder, who may have more data to commit.
  void restart_handover(InodeId inode_id, TimePoint now);
  // The same while the holder waits for space.
  void extend_handover(InodeId inode_id, TimePoint now);

  // Drops the positions whose retry is overdue, and returns their inodes.
  std::vector<InodeId> remove_expired(TimePoint now);
  std::vector<InodeId> list_inodes() const;
  size_t get_inode_count() const { return queues_.size(); }

 private:
  struct Position {
    Generation generation{};
    size_t request_count = 0;
    // Applies while `request_count` is zero.
    TimePoint expiry;
    bool may_revoke = false;
    bool erases_data = false;
    std::optional<TimePoint> escalation_time;
  };

  struct Handover {
    LeaseEpoch epoch{};
    TimePoint first_notice_time;
    TimePoint start_time;
    TimePoint next_notice_time;
    bool is_revoked = false;
  };

  struct Queue {
    std::vector<Position> positions;
    std::optional<Handover> handover;
  };

  struct SuspendedHandover {
    Handover handover;
    TimePoint suspension_time;
  };

  Duration handover_timeout_;
  const LeaderHealth& health_;
  absl::btree_map<InodeId, Queue> queues_;
  std::map<InodeId, SuspendedHandover> suspended_handovers_;
};

}  // namespace arenafs::metadata_server
