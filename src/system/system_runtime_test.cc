#include "system/system_runtime.h"

#include <gtest/gtest.h>

#include <atomic>
#include <csignal>
#include <future>
#include <thread>

namespace arenafs {
namespace {

Task<void> set_after_delay(Runtime& runtime, Duration delay, bool& flag) {
  co_await runtime.sleep_for(delay);
  flag = true;
}

Task<Duration> measure_sleep(Runtime& runtime, Duration duration) {
  bool is_late_timer_fired = false;
  runtime.spawn(set_after_delay(runtime, 1h, is_late_timer_fired));
  // The timer descriptor is armed for the late timer first.
  co_await runtime.sleep_for(1ms);
  const TimePoint start_time = runtime.get_time();
  co_await runtime.sleep_for(duration);
  co_return runtime.get_time() - start_time;
}

TEST(SystemRuntimeTest, EarlierTimerFiresAndRunIsRepeatable) {
  SystemRuntime runtime;
  EXPECT_GE(runtime.run(measure_sleep(runtime, 20ms)), 20ms);
  EXPECT_GE(runtime.run(measure_sleep(runtime, 5ms)), 5ms);
}

Task<uint64_t> count_iterations_until_timer(Runtime& runtime,
                                            bool is_yielding) {
  bool is_fired = false;
  runtime.spawn(set_after_delay(runtime, 10ms, is_fired));
  uint64_t iteration_count = 0;
  const auto count_iteration = [&] { ++iteration_count; };
  while (!is_fired) {
    if (is_yielding) {
      count_iteration();
      co_await runtime.yield();
    } else {
      co_await runtime.run_unlocked(0, count_iteration);
    }
  }
  co_return iteration_count;
}

TEST(SystemRuntimeTest, BusyTaskDoesNotStarveTimers) {
  SystemRuntime runtime;
  EXPECT_GT(runtime.run(count_iterations_until_timer(runtime, true)), 0U);
  EXPECT_GT(runtime.run(count_iterations_until_timer(runtime, false)), 0U);
}

Task<bool> block_until_released(SystemRuntime& runtime,
                                std::shared_future<void> release) {
  bool is_released = false;
  const auto wait = [&] {
    is_released = release.wait_for(60s) == std::future_status::ready;
  };
  co_await runtime.run_blocking(wait);
  co_return is_released;
}

Task<bool> release_after_delay(Runtime& runtime, std::promise<void>& release) {
  co_await runtime.sleep_for(10ms);
  release.set_value();
  co_return true;
}

TEST(SystemRuntimeTest, BlockedCallsDoNotStopTimers) {
  SystemRuntime runtime;
  std::promise<void> release;
  const std::shared_future<void> future = release.get_future().share();
  std::vector<Task<bool>> tasks;
  tasks.reserve(41);
  for (int index = 0; index < 40; ++index) {
    tasks.push_back(block_until_released(runtime, future));
  }
  tasks.push_back(release_after_delay(runtime, release));
  EXPECT_EQ(runtime.run(collect_all(runtime, std::move(tasks))),
            std::vector<bool>(41, true));
}

Task<void> increment_twice(Runtime& runtime, uint64_t byte_count,
                           uint64_t& counter) {
  ++counter;
  const auto yield_thread = [] { std::this_thread::yield(); };
  co_await runtime.run_unlocked(byte_count, yield_thread);
  co_await runtime.sleep_for(1us);
  ++counter;
}

TEST(SystemRuntimeTest, TasksRunUnderTheLockOnSeveralThreads) {
  SystemRuntime runtime;
  uint64_t counter = 0;
  std::vector<Task<void>> tasks;
  for (uint64_t index = 0; index < 4000; ++index) {
    tasks.push_back(increment_twice(runtime, index % 2 * kMiB, counter));
  }
  runtime.run(run_all(runtime, std::move(tasks)));
  EXPECT_EQ(counter, 8000U);
}

Task<void> raise_after_delay(Runtime& runtime, bool& is_raised) {
  co_await set_after_delay(runtime, 10ms, is_raised);
  raise(SIGTERM);
}

TEST(SystemRuntimeTest, StopSignalWakesTheWaitingTask) {
  SystemRuntime runtime;
  bool is_raised = false;
  runtime.spawn(raise_after_delay(runtime, is_raised));
  runtime.run(runtime.wait_for_stop_signal());
  EXPECT_TRUE(is_raised);
}

}  // namespace
}  // namespace arenafs
