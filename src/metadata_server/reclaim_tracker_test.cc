#include "metadata_server/reclaim_tracker.h"

#include <gmock/gmock.h>

#include "metadata_server/testing/session_fixture.h"

namespace arenafs::metadata_server {
namespace {

using testing::ElementsAre;

constexpr InodeId kInode{7};

class ReclaimTrackerTest : public SessionFixture {
 protected:
  void unlink_inode(bool is_replaced = false, BarrierPointer barrier = {}) {
    tracker_.add_inode({kInode, is_replaced}, std::move(barrier),
                       scheduler_.get_time());
    advance_clock(0s);
  }
  void advance_clock(Duration duration) {
    scheduler_.advance_clock(duration);
    tracker_.advance_time(scheduler_.get_time());
  }
  void request_report_from_first() {
    sessions_.reveal_inode(kFirst, kInode);
    unlink_inode();
    advance_clock(ReclaimTracker::kGracePeriod);
  }
  bool is_reclaimable() { return !tracker_.list_reclaimable(1).empty(); }

  ReclaimTracker tracker_{sessions_};
};

TEST_F(ReclaimTrackerTest, GracePeriodStartsWhenTheBarrierSettles) {
  const auto barrier = std::make_shared<Barrier>(scheduler_);
  barrier->increment_count();
  unlink_inode(/*is_replaced=*/true, barrier);
  advance_clock(5s);
  barrier->decrement_count();
  advance_clock(0s);
  advance_clock(1999ms);
  EXPECT_FALSE(tracker_.is_open_refused(kInode));
  advance_clock(1ms);
  EXPECT_TRUE(tracker_.is_open_refused(kInode));
  EXPECT_THAT(tracker_.list_reclaimable(10), ElementsAre(kInode));
  tracker_.remove_inode(kInode);
  EXPECT_FALSE(is_reclaimable());
}

TEST_F(ReclaimTrackerTest, OnlyMembersThatSawTheInodeAreAsked) {
  request_report_from_first();
  const NoticeList notices = take_notices(kFirst);
  ASSERT_EQ(notices.size(), 1);
  EXPECT_THAT(notices[0].report_when_closed().inode_ids(), ElementsAre(7));
  EXPECT_TRUE(take_notices(kSecond).empty());

  tracker_.record_closed(kSecond, kInode);
  EXPECT_FALSE(is_reclaimable());
  tracker_.record_closed(kFirst, kInode);
  EXPECT_TRUE(is_reclaimable());
}

TEST_F(ReclaimTrackerTest, OneTickAsksABoundedNumberOfMembers) {
  constexpr size_t kMemberCount = ReclaimTracker::kMaxRequestCount + 1;
  for (size_t index = 1; index <= kMemberCount; ++index) {
    const Generation generation{100 + index};
    sessions_.add_member(generation);
    replace_session(generation, {to_integer(kInode)});
  }
  const TimePoint unlink_time = scheduler_.get_time();
  unlink_inode();
  advance_clock(ReclaimTracker::kGracePeriod);
  for (size_t index = 1; index < kMemberCount; ++index) {
    EXPECT_EQ(take_notices(Generation{100 + index}).size(), 1);
    tracker_.record_closed(Generation{100 + index}, kInode);
  }
  constexpr Generation kLast{100 + kMemberCount};
  EXPECT_TRUE(take_notices(kLast).empty());
  EXPECT_TRUE(tracker_.has_pending_inode(unlink_time));
  EXPECT_FALSE(is_reclaimable());

  advance_clock(0s);
  EXPECT_EQ(take_notices(kLast).size(), 1);
  tracker_.record_closed(kLast, kInode);
  EXPECT_TRUE(is_reclaimable());
}

TEST_F(ReclaimTrackerTest, UnansweredRequestIsRepeated) {
  request_report_from_first();
  take_notices(kFirst);
  advance_clock(ReclaimTracker::kRepeatInterval);
  EXPECT_EQ(take_notices(kFirst).size(), 1);
}

TEST_F(ReclaimTrackerTest, MemberWithoutActiveSessionBlocksReclaim) {
  ASSERT_FALSE(sessions_.start_session(kSecond, 50, {}).has_error());
  unlink_inode();
  advance_clock(10s);
  EXPECT_FALSE(is_reclaimable());
  ASSERT_TRUE(sessions_.activate_session(kSecond, 50));
  advance_clock(0s);
  EXPECT_TRUE(is_reclaimable());
}

TEST_F(ReclaimTrackerTest, NewSessionIsAskedOnlyIfItListsTheInode) {
  request_report_from_first();
  replace_session(kFirst, {7});
  tracker_.resume_member(kFirst, scheduler_.get_time());
  EXPECT_EQ(take_notices(kFirst).size(), 1);
  EXPECT_FALSE(is_reclaimable());

  replace_session(kFirst);
  tracker_.resume_member(kFirst, scheduler_.get_time());
  EXPECT_TRUE(is_reclaimable());
}

TEST_F(ReclaimTrackerTest, UnlistedCreatorIsAskedInEverySession) {
  sessions_.begin_unlisted_creates(kFirst);
  unlink_inode();
  advance_clock(ReclaimTracker::kGracePeriod);
  EXPECT_EQ(take_notices(kFirst).size(), 1);
  EXPECT_FALSE(is_reclaimable());

  replace_session(kFirst);
  sessions_.begin_unlisted_creates(kFirst);
  tracker_.resume_member(kFirst, scheduler_.get_time());
  EXPECT_EQ(take_notices(kFirst).size(), 1);
  EXPECT_FALSE(is_reclaimable());
  tracker_.record_closed(kFirst, kInode);
  EXPECT_TRUE(is_reclaimable());
}

TEST_F(ReclaimTrackerTest, UnlistedCreatorThatSawTheInodeReportsOnce) {
  sessions_.begin_unlisted_creates(kFirst);
  request_report_from_first();
  tracker_.record_closed(kFirst, kInode);
  EXPECT_TRUE(is_reclaimable());
}

TEST_F(ReclaimTrackerTest, FencedUnlistedCreatorIsNotAsked) {
  sessions_.begin_unlisted_creates(kFirst);
  sessions_.fence_member(kFirst);
  unlink_inode();
  advance_clock(ReclaimTracker::kGracePeriod);
  EXPECT_TRUE(is_reclaimable());
}

TEST_F(ReclaimTrackerTest, MemberIsNotAskedAfterItsUnlistedCreatesEnd) {
  sessions_.begin_unlisted_creates(kFirst);
  sessions_.end_unlisted_creates(kFirst);
  unlink_inode();
  advance_clock(ReclaimTracker::kGracePeriod);
  EXPECT_TRUE(is_reclaimable());
}

TEST_F(ReclaimTrackerTest, FenceCountsAsAReport) {
  request_report_from_first();
  tracker_.remove_member(kFirst);
  EXPECT_TRUE(is_reclaimable());
}

TEST_F(ReclaimTrackerTest, InodeIsPendingUntilItIsKnownToBeOpen) {
  const TimePoint unlink_time = scheduler_.get_time();
  request_report_from_first();
  advance_clock(1s);
  EXPECT_TRUE(tracker_.has_pending_inode(unlink_time));
  EXPECT_FALSE(tracker_.has_pending_inode(unlink_time - 1ms));

  const uint64_t sequence = take_notices(kFirst).at(0).sequence();
  advance_clock(0s);
  advance_clock(ReclaimTracker::kReportTimeout);
  EXPECT_TRUE(tracker_.has_pending_inode(unlink_time));

  tracker_.record_answer(kFirst, sequence);
  advance_clock(0s);
  advance_clock(ReclaimTracker::kReportTimeout);
  EXPECT_FALSE(tracker_.has_pending_inode(unlink_time));
  tracker_.record_closed(kFirst, kInode);
  EXPECT_TRUE(tracker_.has_pending_inode(unlink_time));
}

TEST_F(ReclaimTrackerTest, ConfirmationNeedsAnAnswerToALaterRequest) {
  request_report_from_first();
  tracker_.record_answer(kFirst, take_notices(kFirst).at(0).sequence());
  advance_clock(1s);
  const TimePoint time = scheduler_.get_time();
  const auto confirm_holders = [&](InodeId inode_id, bool is_exempt = false) {
    return tracker_.confirm_holders(
        {inode_id}, [&](Generation) { return is_exempt; }, time, time);
  };
  EXPECT_TRUE(confirm_holders(InodeId{8}));
  EXPECT_TRUE(confirm_holders(kInode, /*is_exempt=*/true));
  EXPECT_FALSE(confirm_holders(kInode));
  EXPECT_FALSE(confirm_holders(kInode));
  const NoticeList notices = take_notices(kFirst);
  ASSERT_EQ(notices.size(), 1);
  tracker_.record_answer(kFirst, notices[0].sequence());
  EXPECT_TRUE(confirm_holders(kInode));
}

TEST_F(ReclaimTrackerTest, RevealedInodesAreBoundedButOpenOnesAreExempt) {
  replace_session(kFirst, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10});
  sessions_.reveal_inode(kFirst, InodeId{100});
  sessions_.expire_leases();
  EXPECT_TRUE(sessions_.has_active_session(kFirst));
  for (uint64_t id = 101; id < 110; ++id) {
    sessions_.reveal_inode(kFirst, InodeId{id});
  }
  sessions_.expire_leases();
  EXPECT_TRUE(sessions_.has_member_without_session());
}

}  // namespace
}  // namespace arenafs::metadata_server
