#include "system/system_runtime.h"

#include <gtest/gtest.h>

#include <atomic>
#include <csignal>
#include <future>
#include <random>
#include <thread>

#include "base/counter.h"
#include "system/event_loop.h"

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

// Completes only if `party_count` calls are in progress at once.
Task<bool> wait_for_parties(Runtime& runtime, std::atomic<int>& arrival_count,
                            int party_count) {
  const TimePoint deadline = runtime.get_time() + 60s;
  const auto wait = [&] {
    ++arrival_count;
    while (arrival_count < party_count && runtime.get_time() < deadline) {
      std::this_thread::yield();
    }
  };
  co_await runtime.run_in_parallel(/*expected_duration=*/0us, wait);
  co_return runtime.get_time() < deadline;
}

TEST(SystemRuntimeTest, BacklogOfCallsRunsInParallel) {
  SystemRuntime runtime;
  std::atomic<int> arrival_count = 0;
  std::vector<Task<bool>> tasks;
  tasks.reserve(32);
  for (int index = 0; index < 32; ++index) {
    tasks.push_back(wait_for_parties(runtime, arrival_count, 2));
  }
  EXPECT_EQ(runtime.run(collect_all(runtime, std::move(tasks))),
            std::vector<bool>(32, true));
}

// Mixes queued calls, hand-offs and sleeps. Nothing else wakes the loop, so a
// lost wake-up leaves the task suspended.
Task<void> make_mixed_calls(Runtime& runtime, uint64_t seed, int step_count,
                            uint64_t& completed_count) {
  std::minstd_rand random(seed);
  for (int step = 0; step < step_count; ++step) {
    const Duration duration = (random() % 4 == 0 ? random() % 150 : 0) * 1us;
    bool has_run = false;
    const auto compute = [&] {
      const TimePoint deadline = runtime.get_time() + duration;
      while (runtime.get_time() < deadline) {
      }
      has_run = true;
    };
    const uint64_t choice = random() % 8;
    if (choice == 0) co_await runtime.sleep_for(duration);
    Task<void> call = choice == 1 ? runtime.run_unlocked(kMiB, compute)
                                  : runtime.run_in_parallel(duration, compute);
    co_await call;
    completed_count += has_run ? 1 : 0;
  }
}

TEST(SystemRuntimeTest, EveryQueuedCallCompletesOnce) {
  SystemRuntime runtime;
  // The largest count exceeds the capacity of the queue.
  for (const int task_count : {1, 2, 3, 5, 16, 2000}) {
    const int step_count = 6000 / task_count;
    uint64_t completed_count = 0;
    std::vector<Task<void>> tasks;
    tasks.reserve(task_count);
    for (int index = 0; index < task_count; ++index) {
      tasks.push_back(
          make_mixed_calls(runtime, index + 1, step_count, completed_count));
    }
    runtime.run(run_all(runtime, std::move(tasks)));
    EXPECT_EQ(completed_count, task_count * step_count);
  }
}

TEST(SystemRuntimeTest, RunEndsWhileCallsAreQueued) {
  SystemRuntime runtime;
  uint64_t completed_count = 0;
  for (int round = 0; round < 20; ++round) {
    for (int index = 1; index <= 64; ++index) {
      runtime.spawn(make_mixed_calls(runtime, index, 1 << 30, completed_count));
    }
    EXPECT_GE(runtime.run(measure_sleep(runtime, 1ms)), 1ms);
  }
  EXPECT_GT(completed_count, 0U);
}

// Makes blocking calls, each after much parallel work, until `call_count` of
// them have run on another thread.
Task<void> make_blocking_calls_under_load(SystemRuntime& runtime,
                                          int call_count) {
  while (call_count > 0) {
    EXPECT_EQ(runtime.get_event_loop().classify_parallel_call(10ms),
              CallDuration::kPooled);
    const std::thread::id task_thread = std::this_thread::get_id();
    const auto call = [&]() -> int64_t {
      // The loop goes to sleep meanwhile, so the completion must wake it.
      std::this_thread::sleep_for(500us);
      return std::this_thread::get_id() == task_thread ? 0 : 1;
    };
    const int64_t result = co_await runtime.get_event_loop().submit_call(
        CallDuration::kLong, call);
    call_count -= static_cast<int>(result);
  }
}

TEST(SystemRuntimeTest, BusyLoopPassesBlockingCallsToAnotherThread) {
  const auto& passed_count = get_counter("system.blocking_call_passed");
  const uint64_t initial_count = passed_count;
  SystemRuntime runtime;
  runtime.run(make_blocking_calls_under_load(runtime, /*call_count=*/20));
  EXPECT_EQ(passed_count - initial_count, 20U);
}

Task<void> fulfil_after_delay(Runtime& runtime, std::promise<void>& promise) {
  co_await runtime.sleep_for(1ms);
  promise.set_value();
}

Task<void> block_in_usually_short_calls(SystemRuntime& runtime) {
  for (int index = 0; index < 20; ++index) {
    std::promise<void> promise;
    const std::future<void> future = promise.get_future();
    runtime.spawn(fulfil_after_delay(runtime, promise));
    runtime.get_event_loop().call_unlocked(CallDuration::kUsuallyShort, [&] {
      EXPECT_EQ(future.wait_for(10s), std::future_status::ready);
    });
  }
  co_return;
}

TEST(SystemRuntimeTest, TasksRunWhileAUsuallyShortCallBlocks) {
  SystemRuntime runtime;
  runtime.run(block_in_usually_short_calls(runtime));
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
