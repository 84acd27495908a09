#include "metadata_server/write_lease_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace arenafs::metadata_server {
namespace {

using Action = WriteLeaseQueue::Action;

constexpr InodeId kInode{7};
constexpr Generation kEarlier{2};
constexpr Generation kLater{3};
constexpr metadata::WriteLease kLease{Generation{1}, LeaseEpoch{10}};

class WriteLeaseQueueTest : public testing::Test {
 protected:
  WriteLeaseQueueTest() {
    queue_.add_request(kInode, kEarlier);
    queue_.add_request(kInode, kLater);
  }

  // Returns how often `action` is due within `duration` of healthy time.
  int count_actions(Action action, Duration duration,
                    metadata::WriteLease lease = kLease) {
    int count = 0;
    for (const TimePoint end = now_ + duration; now_ < end; now_ += 25ms) {
      health_.record_confirmation(now_);
      if (queue_.get_next_action(kInode, lease, now_) == action) ++count;
    }
    return count;
  }

  TimePoint now_;
  LeaderHealth health_{1s, now_};
  WriteLeaseQueue queue_{6s, health_};
};

TEST_F(WriteLeaseQueueTest, ServedMemberMovesToTheEnd) {
  EXPECT_TRUE(queue_.is_first(kInode, kEarlier));
  queue_.remove_request(kInode, kEarlier, /*will_retry=*/false, now_);
  queue_.add_request(kInode, kEarlier);
  EXPECT_TRUE(queue_.is_first(kInode, kLater));
}

TEST_F(WriteLeaseQueueTest, TimelyRetryKeepsThePosition) {
  queue_.remove_request(kInode, kEarlier, /*will_retry=*/true, now_);
  EXPECT_TRUE(queue_.remove_expired(now_ + 100ms).empty());
  queue_.add_request(kInode, kEarlier);
  EXPECT_TRUE(queue_.remove_expired(now_ + 10s).empty());
  EXPECT_TRUE(queue_.is_first(kInode, kEarlier));
}

TEST_F(WriteLeaseQueueTest, OverdueRetryLosesThePosition) {
  queue_.remove_request(kInode, kEarlier, /*will_retry=*/true, now_);
  EXPECT_THAT(queue_.remove_expired(now_ + WriteLeaseQueue::kRetryTimeout),
              testing::ElementsAre(kInode));
  EXPECT_TRUE(queue_.is_first(kInode, kLater));
}

TEST_F(WriteLeaseQueueTest, HandoverIsRepeatedWithBackoff) {
  EXPECT_EQ(count_actions(Action::kSendHandover, 100ms), 3);
  EXPECT_EQ(count_actions(Action::kSendHandover, 1s), 6);
}

TEST_F(WriteLeaseQueueTest, UnansweredHandoverIsRevokedOnce) {
  EXPECT_EQ(count_actions(Action::kRevoke, 6s), 0);
  EXPECT_EQ(count_actions(Action::kRevoke, 20s), 1);
}

TEST_F(WriteLeaseQueueTest, PauseAndNewHolderRestartTheTimeout) {
  EXPECT_EQ(count_actions(Action::kRevoke, 5s), 0);
  now_ += 30s;
  EXPECT_EQ(count_actions(Action::kRevoke, 5s), 0);
  EXPECT_EQ(count_actions(Action::kRevoke, 5s, {kEarlier, LeaseEpoch{11}}), 0);
}

}  // namespace
}  // namespace arenafs::metadata_server
