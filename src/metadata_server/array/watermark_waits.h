#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>

#include "base/result.h"
#include "metadata/command.pb.h"
#include "metadata_server/array/recent_changes.h"
#include "metadata_server/coherence/barrier.h"
#include "raft/log_position.h"

namespace arenafs::metadata_server {

class ArrayWatermarkStore;
class LeaderTerm;

// Whether an application relies on the effect of `command`.
bool is_visible_to_applications(const proto::Command& command);

// Holds the replies to members that are true only if a block server confirms
// them. Membership and administration go on without the array.
//
// An entry that every replica holds can commit before the watermark has durably
// reached it, and a rollback of a majority can then lose it. And only a block
// server can tell that a restore has replaced this store.
class WatermarkWaits {
 public:
  WatermarkWaits(LeaderTerm& term, const ArrayWatermarkStore& store)
      : term_(term), store_(store) {}

  // Returns what must settle before any reply reveals `command`, or null. It
  // also settles if the array fails every write of the watermark, so that files
  // stay readable, and deleted ones free their space.
  BarrierPointer make_barrier(uint64_t log_index,
                              const proto::Command& command);
  // Returns what must settle before the command of the last make_barrier() is
  // acknowledged: `barrier`, and the durable watermark in every case.
  BarrierPointer extend_barrier(uint64_t log_index, BarrierPointer barrier);
  // Whether a reply has waited for kMaxServerWait.
  bool has_overdue_wait() const;

  // `recent_changes` describes the commands of earlier terms.
  void inherit_commands(const RecentChanges& recent_changes);
  // The equivalent of make_barrier() for those commands: whether a reply that
  // depends on `read_keys` may be sent.
  bool are_inherited_keys_visible(std::span<const KeyDigest> read_keys) const;
  // Waits for that, with the errors of wait_for_epoch_confirmation(). A lock
  // has no key, so a reply that `reads_locks` depends on all of those commands.
  Task<Result<void>> wait_for_inherited_keys(KeyDigestList read_keys,
                                             bool reads_locks);

  // Returns the time before which no restored store can start.
  TimePoint get_epoch_expiry() const;
  // Waits until that time is in the future. After kMaxServerWait it fails with
  // kSuspended, which members retry. Success implies that the term is active.
  Task<Result<void>> wait_for_epoch_confirmation();

 private:
  struct Wait {
    uint64_t log_index = 0;
    // Null once it is settled.
    BarrierPointer visibility_barrier;
    BarrierPointer acknowledgement_barrier;
    TimePoint start_time;

    void settle_visibility();
  };

  bool is_inherited_command_visible(raft::LogPosition position) const;
  // Sleeps for one interval of a wait that began at `start_time`. Once that has
  // lasted kMaxServerWait, fails with kSuspended and `timeout_message`.
  Task<Result<void>> sleep_before_poll(TimePoint start_time,
                                       const char* timeout_message);
  Task<void> run_waits(std::shared_ptr<LeaderTerm> term);
  void settle_waits(uint64_t last_index);
  void reveal_unwritable_commands();

  LeaderTerm& term_;
  const ArrayWatermarkStore& store_;
  // See RecentChanges.
  raft::LogPosition last_inherited_position_;
  raft::LogPosition unlisted_position_;
  // The last change of each key, unless the watermark covered it at the start.
  absl::flat_hash_map<KeyDigest, raft::LogPosition> inherited_positions_;
  TimePoint inheritance_time_;
  // In log order. run_waits() runs while it is not empty.
  std::deque<Wait> waits_;
};

}  // namespace arenafs::metadata_server
