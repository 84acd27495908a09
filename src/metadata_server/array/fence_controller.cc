#include "metadata_server/array/fence_controller.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "metadata_server/clock_drift.h"
#include "protocol/limits.h"

namespace arenafs::metadata_server {
namespace {

constexpr size_t kMinMassExpiryMemberCount = 3;
constexpr size_t kMassExpiryMemberPercent = 10;

}  // namespace

void FenceController::add_member(Generation generation, TimePoint now,
                                 Duration inherited_lease, bool is_mount) {
  members_.try_emplace(
      generation,
      Member{.renewal_time = now,
             .lease = std::max(inherited_lease, timers_.membership_lease),
             .inherited_expiry = now + add_drift_margin(inherited_lease),
             .is_mount = is_mount});
}

void FenceController::delay_first_fences(TimePoint time) {
  for (auto& [generation, member] : members_) member.min_fence_time = time;
}

bool FenceController::renew_lease(Generation generation, TimePoint now) {
  Member& member = members_.at(generation);
  if (member.state != State::kLive) return false;
  member.renewal_time = now;
  member.lease = timers_.membership_lease;
  member.min_fence_time = TimePoint::min();
  member.fence_delay_end.reset();
  return true;
}

bool FenceController::is_expired(Generation generation, TimePoint now) const {
  const Member& member = members_.at(generation);
  return member.state != State::kLive ||
         now - member.renewal_time.get() >= add_drift_margin(member.lease);
}

void FenceController::record_lock_waiter(Generation holder, TimePoint now) {
  // A waiter repeats its request after kMaxServerWait.
  members_.at(holder).lock_waiter_expiry = now + 2 * kMaxServerWait;
}

void FenceController::record_space_waiter(Generation holder, TimePoint now) {
  members_.at(holder).space_waiter_expiry = now + kDelayedFenceInterval;
}

void FenceController::record_fence_proposal(Generation generation) {
  members_.at(generation).state = State::kFenceProposed;
}

void FenceController::record_committed_fence(Generation generation) {
  members_.at(generation).state = State::kFenced;
}

std::vector<FenceDecision> FenceController::collect_fences(TimePoint now) {
  delay_mass_expiry(now);
  std::vector<Generation> expired_generations;
  for (const auto& [generation, member] : members_) {
    if (member.state == State::kLive && now >= member.min_fence_time &&
        health_.get_healthy_duration(member.renewal_time, now) >=
            add_drift_margin(member.lease)) {
      expired_generations.push_back(generation);
    }
  }
  std::ranges::sort(expired_generations);
  std::vector<FenceDecision> decisions;
  for (const Generation generation : expired_generations) {
    Member& member = members_.at(generation);
    if (std::optional<std::string> cause = admit_fence(member, now)) {
      member.state = State::kFenceProposed;
      decisions.push_back({generation, std::move(*cause)});
    }
  }
  return decisions;
}

std::vector<Generation> FenceController::collect_releases(TimePoint now) {
  const Duration longest_lease =
      add_drift_margin(std::max(timers_.membership_lease, timers_.cache_lease));
  std::vector<Generation> generations;
  for (auto& [generation, member] : members_) {
    if (member.state == State::kFenced &&
        now - member.renewal_time.get() >= longest_lease &&
        now >= member.inherited_expiry) {
      member.state = State::kReleaseProposed;
      generations.push_back(generation);
    }
  }
  std::ranges::sort(generations);
  return generations;
}

// Members that stop together expire up to one renewal interval apart. Half a
// lease is longer than that interval and shorter than the rest of the lease, so
// it includes all of them when the first expires, and no member that renews.
bool FenceController::is_silent(const Member& member, TimePoint now) const {
  return member.state == State::kLive &&
         health_.get_healthy_duration(member.renewal_time, now) >=
             member.lease.get() / 2;
}

size_t FenceController::count_live_mounts() const {
  return std::count_if(members_.begin(), members_.end(), [](const auto& entry) {
    return entry.second.is_mount && entry.second.state == State::kLive;
  });
}

size_t FenceController::count_silent_mounts(TimePoint now) const {
  return std::count_if(
      members_.begin(), members_.end(), [&](const auto& entry) {
        return entry.second.is_mount && is_silent(entry.second, now);
      });
}

void FenceController::delay_mass_expiry(TimePoint now) {
  const size_t live_count = count_live_mounts();
  const size_t silent_count = count_silent_mounts(now);
  const bool was_mass_silence = std::exchange(
      is_mass_silence_,
      silent_count >= kMinMassExpiryMemberCount &&
          silent_count * 100 >= live_count * kMassExpiryMemberPercent);
  if (!is_mass_silence_) return;
  if (!was_mass_silence) {
    spdlog::warn("holding back fences: {} of {} mounts are silent",
                 silent_count, live_count);
  }
  for (auto& [generation, member] : members_) {
    if (!is_silent(member, now) || member.fence_delay_end.has_value()) continue;
    COUNT_EVENT("metadata_server.fence_braked");
    member.fence_delay_end = now + timers_.mass_expiry_delay;
  }
}

std::optional<std::string> FenceController::admit_fence(const Member& member,
                                                        TimePoint now) {
  if (!member.fence_delay_end.has_value()) return "lease expired";
  if (now < member.lock_waiter_expiry) {
    COUNT_EVENT("metadata_server.brake_overridden_by_lock");
    return "lease expired while another member waited for its file lock";
  }
  if (now < member.space_waiter_expiry && now >= next_delayed_fence_time_) {
    COUNT_EVENT("metadata_server.brake_overridden_by_shortage");
    next_delayed_fence_time_ = now + kDelayedFenceInterval;
    return "lease expired while another member waited for its free space";
  }
  if (now < *member.fence_delay_end || now < next_delayed_fence_time_) {
    return std::nullopt;
  }
  COUNT_EVENT("metadata_server.brake_expired");
  next_delayed_fence_time_ = now + kDelayedFenceInterval;
  return "lease expired in a mass expiry that outlasted the mass-expiry delay";
}

}  // namespace arenafs::metadata_server
