#include "monitoring/state_mailbox.h"

#include <gmock/gmock.h>

#include <future>

namespace arenafs {
namespace {

Task<void> wait_for_future(Runtime& runtime, std::future<void>& future) {
  while (future.wait_for(0s) != std::future_status::ready) {
    co_await runtime.sleep_for(1ms);
  }
}

TEST(StateMailboxTest, ReportsARuntimeThatRunsNoTask) {
  SystemRuntime runtime;
  StateMailbox mailbox(runtime,
                       [] { return RoleState{.problem = "described"}; });
  EXPECT_THAT(mailbox.fetch_state().problem, testing::StartsWith("stalled"));

  std::future<void> reader = std::async(std::launch::async, [&] {
    while (mailbox.fetch_state().problem != "described")
      std::this_thread::yield();
  });
  runtime.run(wait_for_future(runtime, reader));

  mailbox.close_mailbox();
  EXPECT_EQ(mailbox.fetch_state().problem, "the process is exiting");
}

}  // namespace
}  // namespace arenafs
