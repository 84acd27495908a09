#include "metadata_server/coherence/cache_coherence.h"

#include "metadata_server/testing/session_fixture.h"

namespace arenafs::metadata_server {
namespace {

using metadata::CacheKey;
using Keys = std::vector<CacheKey>;

const CacheKey kInodeKey{InodeId{5}};
const CacheKey kEntryKey{kRootInodeId, "frame"};
const CacheKey kOtherKey{InodeId{6}};

class CacheCoherenceTest : public SessionFixture {
 protected:
  BarrierPointer change_keys(const Keys& changed, const Keys& read = {}) {
    return coherence_.apply_changes(changed, read);
  }
  bool is_key_settled(const CacheKey& key) {
    return is_settled(coherence_.get_barrier(Keys{key}));
  }
  void advance_clock(Duration duration) {
    scheduler_.advance_clock(duration);
    coherence_.expire_leases();
  }
  // Returns the number of keys that were leased before a refusal.
  uint64_t lease_until_refused(Generation generation) {
    uint64_t count = 0;
    while (coherence_.lease_key(generation, {InodeId{100 + count}})) ++count;
    return count;
  }

  CacheCoherence coherence_{scheduler_, sessions_, 1s, {}};
};

TEST_F(CacheCoherenceTest, BarrierWaitsForEveryHolderAndOnlyOnChangedKeys) {
  ASSERT_TRUE(coherence_.lease_key(kFirst, kInodeKey));
  ASSERT_TRUE(coherence_.lease_key(kFirst, kEntryKey));
  ASSERT_TRUE(coherence_.lease_key(kSecond, kEntryKey));
  const BarrierPointer barrier = change_keys({kInodeKey, kEntryKey});

  const NoticeList notices = take_notices(kFirst);
  ASSERT_EQ(notices.size(), 1);
  EXPECT_EQ(notices[0].recall().keys_size(), 2);
  EXPECT_FALSE(is_settled(barrier));
  EXPECT_FALSE(is_key_settled(kInodeKey));
  EXPECT_TRUE(is_key_settled(kOtherKey));
  take_notices(kSecond);
  EXPECT_TRUE(is_settled(barrier));
  EXPECT_TRUE(is_key_settled(kInodeKey));
}

TEST_F(CacheCoherenceTest, EarlyRecallPreventsLeasesUntilItsCommandIsApplied) {
  ASSERT_TRUE(coherence_.lease_key(kFirst, kInodeKey));
  coherence_.recall_early(Keys{kInodeKey, kOtherKey}, /*log_index=*/7);
  EXPECT_EQ(take_notices(kFirst).size(), 1);
  coherence_.end_early_recalls(6);
  EXPECT_FALSE(coherence_.lease_key(kFirst, kInodeKey));
  EXPECT_TRUE(coherence_.lease_key(kFirst, kOtherKey));
  coherence_.end_early_recalls(7);
  EXPECT_TRUE(coherence_.lease_key(kFirst, kInodeKey));
}

TEST_F(CacheCoherenceTest, WildcardKeyWaitsForEveryRecall) {
  ASSERT_TRUE(coherence_.lease_key(kFirst, kInodeKey));
  change_keys({kInodeKey});
  const BarrierPointer barrier =
      change_keys({kOtherKey}, /*read=*/{metadata::make_wildcard_key()});
  EXPECT_FALSE(is_settled(barrier));
  take_notices(kFirst);
  EXPECT_TRUE(is_settled(barrier));
}

TEST_F(CacheCoherenceTest, LaterRenewalDoesNotExtendARecall) {
  ASSERT_TRUE(coherence_.lease_key(kFirst, kInodeKey));
  const BarrierPointer barrier = change_keys({kInodeKey});
  advance_clock(1s);
  sessions_.renew_cache_lease(kFirst);
  EXPECT_FALSE(is_settled(barrier));
  advance_clock(40ms);
  EXPECT_TRUE(is_settled(barrier));
}

TEST_F(CacheCoherenceTest, LapsedHolderGetsTheRecallButDelaysNothing) {
  ASSERT_TRUE(coherence_.lease_key(kFirst, kInodeKey));
  advance_clock(2s);
  EXPECT_TRUE(is_settled(change_keys({kInodeKey})));
  EXPECT_EQ(take_notices(kFirst).size(), 1);
}

TEST_F(CacheCoherenceTest, DependentMutationPassesTheBarrierOn) {
  ASSERT_TRUE(coherence_.lease_key(kFirst, kEntryKey));
  ASSERT_TRUE(coherence_.lease_key(kSecond, kOtherKey));
  change_keys({kEntryKey});
  change_keys({kOtherKey}, /*read=*/{kEntryKey});
  take_notices(kSecond);
  EXPECT_FALSE(is_key_settled(kOtherKey));
  take_notices(kFirst);
  EXPECT_TRUE(is_key_settled(kOtherKey));
}

TEST_F(CacheCoherenceTest, NewSessionSettlesTheRecallsOfTheOldOne) {
  ASSERT_TRUE(coherence_.lease_key(kFirst, kInodeKey));
  ASSERT_TRUE(coherence_.lease_key(kFirst, kOtherKey));
  const BarrierPointer barrier = change_keys({kInodeKey});
  EXPECT_TRUE(sessions_.start_session(kFirst, 1, {})
                  .has_error(ErrorCode::kFailedPrecondition));
  EXPECT_FALSE(is_settled(barrier));
  replace_session(kFirst);
  EXPECT_TRUE(is_settled(barrier));
  change_keys({kOtherKey});
  EXPECT_TRUE(take_notices(kFirst).empty());
}

TEST_F(CacheCoherenceTest, FencedMemberIsCoveredUntilItsLeaseExpires) {
  ASSERT_TRUE(coherence_.lease_key(kFirst, kInodeKey));
  sessions_.fence_member(kFirst);
  advance_clock(500ms);
  const BarrierPointer barrier = change_keys({kInodeKey});
  advance_clock(500ms);
  EXPECT_FALSE(is_settled(barrier));
  advance_clock(40ms);
  EXPECT_TRUE(is_settled(barrier));
}

TEST_F(CacheCoherenceTest, KeyOverflowEndsTheSessionAndKeepsItsKeysCovered) {
  EXPECT_EQ(lease_until_refused(kFirst), kLimits.max_keys_per_session);
  coherence_.expire_leases();
  EXPECT_FALSE(sessions_.has_active_session(kFirst));
  const BarrierPointer barrier = change_keys({{InodeId{100}}});
  EXPECT_FALSE(is_settled(barrier));
  replace_session(kFirst);
  EXPECT_TRUE(is_settled(barrier));
}

TEST_F(CacheCoherenceTest, OverflowedSessionIsRefusedAndCoveredBeforeItEnds) {
  lease_until_refused(kFirst);
  ASSERT_TRUE(sessions_.has_active_session(kFirst));
  EXPECT_FALSE(coherence_.lease_key(kFirst, kOtherKey));
  const BarrierPointer barrier = change_keys({{InodeId{100}}});
  EXPECT_FALSE(is_settled(barrier));
  coherence_.expire_leases();
  EXPECT_FALSE(sessions_.has_active_session(kFirst));
  EXPECT_FALSE(is_settled(barrier));
  replace_session(kFirst);
  EXPECT_TRUE(is_settled(barrier));
}

TEST_F(CacheCoherenceTest, TotalLimitLeavesEachSessionAnEqualShare) {
  lease_until_refused(kFirst);
  EXPECT_EQ(lease_until_refused(kSecond), kLimits.max_total_keys / 2);
}

TEST_F(CacheCoherenceTest, NoticeOverflowEndsTheSessionAndSettlesNothing) {
  BarrierPointer barrier;
  for (uint64_t id = 100; coherence_.lease_key(kFirst, {InodeId{id}}); ++id) {
    ASSERT_LT(id, 120U);
    barrier = change_keys({{InodeId{id}}});
  }
  EXPECT_FALSE(is_settled(barrier));
  EXPECT_FALSE(is_key_settled({InodeId{100}}));
}

TEST_F(CacheCoherenceTest, AcknowledgementOfAnUnsentNoticeIsRefused) {
  EXPECT_TRUE(sessions_.acknowledge_notices(kFirst, 1).has_error(
      ErrorCode::kInvalidArgument));
}

TEST_F(CacheCoherenceTest, HotKeyIsNotLeasedUntilItIsQuiet) {
  for (int index = 0; index < HotKeyDetector::kHotRecallCount; ++index) {
    ASSERT_TRUE(coherence_.lease_key(kFirst, kInodeKey));
    change_keys({kInodeKey});
  }
  for (int index = 0; index < 10; ++index) {
    advance_clock(500ms);
    EXPECT_FALSE(coherence_.lease_key(kFirst, kInodeKey));
    change_keys({kInodeKey});
  }
  advance_clock(HotKeyDetector::kQuietPeriod);
  EXPECT_TRUE(coherence_.lease_key(kFirst, kInodeKey));
}

TEST_F(CacheCoherenceTest, ChangesWithoutRecallsDoNotMakeAKeyHot) {
  for (int index = 0; index < 100; ++index) change_keys({kInodeKey});
  EXPECT_TRUE(coherence_.lease_key(kFirst, kInodeKey));
}

TEST_F(CacheCoherenceTest, NewTermWaitsForAllMembersOrForOneLease) {
  const std::vector<Generation> members = {kFirst, kSecond};
  CacheCoherence synchronized(scheduler_, sessions_, 1s, members);
  CacheCoherence expired(scheduler_, sessions_, 1s, members);

  synchronized.mark_synchronized(kFirst);
  EXPECT_FALSE(is_settled(synchronized.get_barrier({})));
  synchronized.mark_synchronized(kSecond);
  EXPECT_TRUE(is_settled(synchronized.get_barrier({})));

  scheduler_.advance_clock(1s);
  expired.expire_leases();
  EXPECT_FALSE(is_settled(expired.apply_changes(Keys{kInodeKey}, {})));
  scheduler_.advance_clock(40ms);
  expired.expire_leases();
  EXPECT_TRUE(is_settled(expired.get_barrier(Keys{kInodeKey})));
}

TEST(BarrierTest, LongChainSettlesAndIsDestroyedWithoutRecursion) {
  ManualScheduler scheduler;
  for (const bool settles : {true, false}) {
    const auto first = std::make_shared<Barrier>(scheduler);
    first->increment_count();
    BarrierPointer last = first;
    for (int index = 0; index < 300'000; ++index) {
      auto next = std::make_shared<Barrier>(scheduler);
      last->add_dependent(next);
      last = std::move(next);
    }
    if (settles) first->decrement_count();
    EXPECT_EQ(last->is_settled(), settles);
  }
}

}  // namespace
}  // namespace arenafs::metadata_server
