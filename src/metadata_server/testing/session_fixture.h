#pragma once

#include <gtest/gtest.h>

#include <vector>

#include "metadata_server/coherence/session_table.h"
#include "metadata_server/testing/manual_scheduler.h"

namespace arenafs::metadata_server {

inline constexpr Generation kFirst{1};
inline constexpr Generation kSecond{2};

// Two members with active sessions and fresh cache leases of 1 s.
class SessionFixture : public testing::Test {
 protected:
  static constexpr SessionLimits kLimits{.max_keys_per_session = 8,
                                         .max_total_keys = 10,
                                         .max_notice_bytes = 1000,
                                         .max_open_inode_count = 20};

  SessionFixture() {
    for (const Generation generation : {kFirst, kSecond}) {
      sessions_.add_member(generation);
      replace_session(generation);
      sessions_.renew_cache_lease(generation);
    }
  }

  void replace_session(Generation generation,
                       const std::vector<uint64_t>& open_inode_ids = {}) {
    ASSERT_FALSE(
        sessions_.start_session(generation, ++last_session_id_, open_inode_ids)
            .has_error());
    ASSERT_TRUE(sessions_.activate_session(generation, last_session_id_));
  }

  // Acknowledges every notice of the member, and returns them.
  NoticeList take_notices(Generation generation) {
    NoticeList notices;
    const NoticeQueue& queue = sessions_.get_notices(generation);
    queue.copy_notices(notices);
    EXPECT_FALSE(
        sessions_.acknowledge_notices(generation, queue.get_last_sequence())
            .has_error());
    return notices;
  }

  ManualScheduler scheduler_;
  SessionTable sessions_{scheduler_, 1s, kLimits};
  uint64_t last_session_id_ = 0;
};

}  // namespace arenafs::metadata_server
