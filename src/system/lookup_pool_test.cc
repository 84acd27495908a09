#include "system/lookup_pool.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <latch>
#include <mutex>
#include <set>

namespace arenafs {
namespace {

void wait_for_completion(const NameLookup& lookup) {
  pollfd event{.fd = lookup.event.get(), .events = POLLIN};
  while (!lookup.is_complete) poll(&event, 1, /*timeout=*/-1);
}

TEST(LookupPoolTest, MembersShareTheLookupsAndABoundedNumberOfThreads) {
  constexpr int kMemberCount = 32;
  constexpr int kNameCount = 96;
  constexpr size_t kMaxThreadCount = 4;
  std::latch all_started(1);
  std::mutex mutex;
  std::multiset<pid_t> thread_ids;
  LookupPool pool(kMaxThreadCount, [&](const std::string& address) {
    all_started.wait();
    const std::lock_guard lock(mutex);
    thread_ids.insert(gettid());
    return Error{ErrorCode::kUnavailable, address};
  });
  std::vector<std::shared_ptr<NameLookup>> lookups;
  lookups.reserve(size_t{kMemberCount} * kNameCount);
  for (int index = 0; index < kMemberCount * kNameCount; ++index) {
    lookups.push_back(
        pool.start_lookup(std::to_string(index % kNameCount)).get_value());
  }
  all_started.count_down();
  for (size_t index = 0; index < lookups.size(); ++index) {
    wait_for_completion(*lookups[index]);
    EXPECT_EQ(lookups[index]->result.get_error().message,
              std::to_string(index % kNameCount));
  }
  EXPECT_EQ(thread_ids.size(), kNameCount);
  EXPECT_LE(std::set(thread_ids.begin(), thread_ids.end()).size(),
            kMaxThreadCount);

  // The pool caches no result.
  wait_for_completion(*pool.start_lookup("0").get_value());
  EXPECT_EQ(thread_ids.size(), kNameCount + 1);
}

}  // namespace
}  // namespace arenafs
