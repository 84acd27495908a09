#include "block_server/data/call_tracker.h"

#include <gtest/gtest.h>

#include "simulation/simulation.h"

namespace arenafs::block {
namespace {

TEST(CallTrackerTest, CompletionAdvancesOnlyLaterCalls) {
  Simulation simulation;
  Scheduler& scheduler = simulation.start_process("server");
  CallTracker tracker(scheduler);
  const TimePoint start_time = scheduler.get_time();
  const CallTracker::Call overtaken(tracker, LunId{1});
  std::optional<CallTracker::Call> completed(std::in_place, tracker, LunId{2});
  const CallTracker::Call queued(tracker, LunId{3});
  simulation.advance_clock(1s);
  completed.reset();
  EXPECT_EQ(tracker.find_oldest_call(LunId{1})->progress_time, start_time);
  EXPECT_FALSE(tracker.find_oldest_call(LunId{2}).has_value());
  EXPECT_EQ(tracker.find_oldest_call(LunId{3})->progress_time,
            scheduler.get_time());
}

}  // namespace
}  // namespace arenafs::block
