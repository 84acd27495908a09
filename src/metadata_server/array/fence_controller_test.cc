#include "metadata_server/array/fence_controller.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

namespace arenafs::metadata_server {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Duration kStep = 25ms;
constexpr uint64_t kMemberCount = 120;

// Members 1 to kMemberCount renew every 2 s, with evenly spread phases.
class FenceControllerTest : public testing::Test {
 protected:
  FenceControllerTest() {
    for (uint64_t id = 1; id <= kMemberCount; ++id) {
      controller_.add_member(Generation{id}, now_);
    }
    run_for(4s);
  }

  void run_for(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end;) {
      now_ += kStep;
      if (has_quorum_) {
        health_.record_confirmation(now_);
        renew_due_members();
      }
      for (const FenceDecision& fence : controller_.collect_fences(now_)) {
        fence_times_[to_integer(fence.generation)] = now_;
      }
    }
  }

  void renew_due_members() {
    const uint64_t step_count = timers_.membership_renewal / kStep;
    const uint64_t phase = now_.time_since_epoch() / kStep % step_count;
    for (uint64_t id = 1; id <= kMemberCount; ++id) {
      if (id * 37 % step_count == phase && !silent_ids_.contains(id)) {
        controller_.renew_lease(Generation{id}, now_);
      }
    }
  }

  void silence_members(uint64_t count) {
    for (uint64_t id = 1; id <= count; ++id) silent_ids_.insert(id);
  }

  TimerConfig timers_;
  TimePoint now_;
  LeaderHealth health_{1s, now_};
  FenceController controller_{timers_, health_};
  bool has_quorum_ = true;
  std::set<uint64_t> silent_ids_;
  std::map<uint64_t, TimePoint> fence_times_;
};

TEST_F(FenceControllerTest, LoneSilentMemberIsFencedAfterLeaseAndMargin) {
  const TimePoint renewal_time = now_;
  ASSERT_TRUE(controller_.renew_lease(Generation{1}, now_));
  silence_members(1);
  run_for(10s);

  ASSERT_EQ(fence_times_.size(), 1U);
  EXPECT_GT(fence_times_[1] - renewal_time, 6100ms);
  EXPECT_LT(fence_times_[1] - renewal_time, 6300ms);
  EXPECT_FALSE(controller_.renew_lease(Generation{1}, now_));
}

TEST_F(FenceControllerTest, DelayOfTheFirstFenceEndsWithARenewal) {
  const TimePoint start_time = now_;
  controller_.delay_first_fences(start_time + 12s);
  ASSERT_TRUE(controller_.renew_lease(Generation{1}, now_));
  silence_members(2);
  run_for(7s);
  EXPECT_TRUE(fence_times_.contains(1));
  EXPECT_TRUE(controller_.is_expired(Generation{2}, now_));
  run_for(7s);
  EXPECT_EQ(fence_times_[2] - start_time, 12s);
}

TEST_F(FenceControllerTest, SilenceBelowTenPercentDelaysNoFence) {
  silence_members(11);
  run_for(7s);
  EXPECT_EQ(fence_times_.size(), 11U);
}

TEST_F(FenceControllerTest, MassExpiryDelayCoversEvenTheFirstMemberToExpire) {
  silence_members(12);
  run_for(30s);
  EXPECT_THAT(fence_times_, IsEmpty());
  EXPECT_TRUE(controller_.is_expired(Generation{1}, now_));
}

TEST_F(FenceControllerTest, MassExpiryDelayCoversTheLastMemberToReturn) {
  silence_members(60);
  run_for(10s);
  silent_ids_ = {1};
  run_for(10s);
  silent_ids_.clear();
  run_for(120s);
  EXPECT_THAT(fence_times_, IsEmpty());
}

TEST_F(FenceControllerTest, DeadMembersAreFencedAtBoundedRateAfterTheHold) {
  const TimePoint death_time = now_;
  silence_members(40);
  run_for(70s);

  std::set<TimePoint> times;
  for (const auto& [id, time] : fence_times_) times.insert(time);
  ASSERT_EQ(times.size(), 40U);
  EXPECT_GE(*times.begin() - death_time, timers_.mass_expiry_delay);
  EXPECT_GE(*times.rbegin() - *times.begin(),
            39 * FenceController::kDelayedFenceInterval);
}

TEST_F(FenceControllerTest, LockWaiterOverridesTheMassExpiryDelay) {
  silence_members(40);
  run_for(10s);
  controller_.record_lock_waiter(Generation{7}, now_);
  run_for(kStep);
  EXPECT_THAT(fence_times_, ElementsAre(testing::Key(7)));
}

TEST_F(FenceControllerTest, LostQuorumRestartsTheTimers) {
  silence_members(1);
  has_quorum_ = false;
  run_for(30s);
  has_quorum_ = true;
  run_for(6s);
  EXPECT_THAT(fence_times_, IsEmpty());
  run_for(1s);
  EXPECT_THAT(fence_times_, ElementsAre(testing::Key(1)));
}

TEST_F(FenceControllerTest, PauseOfTheLeaderExpiresLeasesButFencesNobody) {
  now_ += 30s;
  EXPECT_THAT(controller_.collect_fences(now_), IsEmpty());
  EXPECT_TRUE(controller_.is_expired(Generation{1}, now_));
  run_for(90s);
  EXPECT_THAT(fence_times_, IsEmpty());
}

TEST_F(FenceControllerTest, ReleaseWaitsForTheLeaseOfAFencedMember) {
  ASSERT_TRUE(controller_.renew_lease(Generation{1}, now_));
  controller_.record_committed_fence(Generation{1});
  EXPECT_THAT(controller_.collect_releases(now_ + 6s), IsEmpty());
  EXPECT_THAT(controller_.collect_releases(now_ + 6200ms),
              ElementsAre(Generation{1}));
  EXPECT_THAT(controller_.collect_releases(now_ + 7s), IsEmpty());
}

}  // namespace
}  // namespace arenafs::metadata_server
