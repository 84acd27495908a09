#include "metadata_server/coherence/session_table.h"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "metadata_server/testing/session_fixture.h"

namespace arenafs::metadata_server {
namespace {

using SessionTableTest = SessionFixture;

TEST_F(SessionTableTest, ReaderThreadIgnoresUnlistedCreatesOfAnotherMember) {
  constexpr int kQueryCount = 2'000'000;
  sessions_.begin_unlisted_creates(kSecond);
  std::atomic<bool> is_finished = false;
  int revealed_count = 0;
  std::jthread reader([&] {
    for (int index = 0; index < kQueryCount; ++index) {
      if (sessions_.is_revealed(kSecond, InodeId{7})) ++revealed_count;
    }
    is_finished = true;
  });
  while (!is_finished) {
    sessions_.begin_unlisted_creates(kFirst);
    sessions_.end_unlisted_creates(kFirst);
  }
  reader.join();
  EXPECT_EQ(revealed_count, kQueryCount);
}

}  // namespace
}  // namespace arenafs::metadata_server
