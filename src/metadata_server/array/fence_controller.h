#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "base/identifiers.h"
#include "base/published_value.h"
#include "config/config.h"
#include "metadata_server/leader_health.h"

namespace arenafs::metadata_server {

struct FenceDecision {
  Generation generation{};
  std::string cause;
};

// Tracks the membership leases of one term, and decides when to fence a member
// and when to release a fenced member's write leases and locks.
class FenceController {
 public:
  // The period between two fences of members that the mass-expiry delay held.
  static constexpr Duration kDelayedFenceInterval = 100ms;

  // `health` must outlive the controller.
  FenceController(const TimerConfig& timers, const LeaderHealth& health)
      : timers_(timers), health_(health) {}

  // Assumes a renewal at `now`, which covers those of earlier leaders. They can
  // have granted `inherited_lease`. Only mounts count towards the mass-expiry
  // delay.
  void add_member(Generation generation, TimePoint now,
                  Duration inherited_lease = {}, bool is_mount = true);
  void remove_member(Generation generation) { members_.erase(generation); }
  // No current member is fenced for its silence before `time`, unless it renews
  // first. Its lease ends as usual.
  void delay_first_fences(TimePoint time);

  // The following methods require a member that was added and not removed.

  // Returns false, and renews nothing, once a fence is proposed.
  bool renew_lease(Generation generation, TimePoint now);
  // Whether the lease has ended on the real clock, or a fence is proposed.
  // Any thread may call it while no member is added or removed.
  bool is_expired(Generation generation, TimePoint now) const;
  TimePoint get_renewal_time(Generation generation) const {
    return members_.at(generation).renewal_time;
  }
  // Exempts `holder` from the mass-expiry delay for a short time.
  void record_lock_waiter(Generation holder, TimePoint now);
  // The same for a member whose grants another has long waited for, but at the
  // rate of braked fences, since the first can end the shortage.
  void record_space_waiter(Generation holder, TimePoint now);
  void record_fence_proposal(Generation generation);
  void record_committed_fence(Generation generation);

  size_t count_live_mounts() const;
  // Those that have not renewed for half a lease.
  size_t count_silent_mounts(TimePoint now) const;

  // Each returns a generation once. The caller must propose the command.
  std::vector<FenceDecision> collect_fences(TimePoint now);
  std::vector<Generation> collect_releases(TimePoint now);

 private:
  enum class State { kLive, kFenceProposed, kFenced, kReleaseProposed };

  struct Member {
    PublishedValue<State> state = State::kLive;
    PublishedValue<TimePoint> renewal_time;
    // The longest lease that can have begun at `renewal_time`.
    PublishedValue<Duration> lease;
    // The member keeps an earlier leader's lease if it misses the later
    // replies.
    TimePoint inherited_expiry;
    bool is_mount = true;
    // From delay_first_fences() until the member's next renewal.
    TimePoint min_fence_time = TimePoint::min();
    // Set from a mass silence until the member's next renewal.
    std::optional<TimePoint> fence_delay_end;
    TimePoint lock_waiter_expiry = TimePoint::min();
    TimePoint space_waiter_expiry = TimePoint::min();
  };

  bool is_silent(const Member& member, TimePoint now) const;
  void delay_mass_expiry(TimePoint now);
  // Returns the cause if an expired member may be fenced now.
  std::optional<std::string> admit_fence(const Member& member, TimePoint now);

  TimerConfig timers_;
  const LeaderHealth& health_;
  absl::flat_hash_map<Generation, Member> members_;
  bool is_mass_silence_ = false;
  TimePoint next_delayed_fence_time_ = TimePoint::min();
};

}  // namespace arenafs::metadata_server
