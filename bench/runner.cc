#include "bench/runner.h"

#include <fmt/format.h>

#include <atomic>
#include <cmath>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <thread>

namespace arenafs::bench {
namespace {

using namespace std::chrono_literals;

constexpr auto kPollInterval = 50ms;
// Keeps a closed loop on a dead mount from spinning.
constexpr auto kErrorBackoff = 20ms;

Clock::time_point add_seconds(Clock::time_point time, Seconds seconds) {
  return time + std::chrono::duration_cast<Clock::duration>(seconds);
}

}  // namespace

// One call of run_groups.
class Runner::Execution {
 public:
  Execution(Runner& runner, const std::vector<ThreadGroup>& groups)
      : runner_(runner),
        end_time_(add_seconds(start_time_,
                              Seconds(runner.options_.duration_seconds))) {
    for (const ThreadGroup& group : groups) {
      GroupState& state =
          groups_.emplace_back(group, runner.get_phase(group.phase_name));
      for (size_t index = 0; index < group.thread_count; ++index) {
        state.phase.start_activity(group.mount_index,
                                   add_seconds(start_time_, group.start_delay));
      }
    }
  }

  void run_threads() {
    std::vector<std::jthread> threads;
    for (GroupState& state : groups_) {
      for (size_t index = 0; index < state.group.thread_count; ++index) {
        threads.emplace_back(&Execution::run_thread, this, std::ref(state),
                             index, threads.size());
      }
    }
    if (!groups_.front().group.operation_count) {
      for (size_t index = 0; index < runner_.options_.busy_thread_count;
           ++index) {
        threads.emplace_back([](const std::stop_token& token) {
          while (!token.stop_requested()) {
          }
        });
      }
    }
    wait_for_threads();
  }

 private:
  struct GroupState {
    GroupState(const ThreadGroup& group, Phase& phase)
        : group(group),
          phase(phase),
          running_thread_count(group.thread_count) {}

    const ThreadGroup& group;
    Phase& phase;
    std::atomic<uint64_t> next_operation_index = 0;
    size_t running_thread_count;  // Guarded by mutex_.
  };

  // Waits for the scheduled time of an operation and returns it. Returns
  // nullopt if the group has finished.
  std::optional<Clock::time_point> wait_for_schedule(const ThreadGroup& group,
                                                     uint64_t operation_index) {
    const Clock::time_point now = Clock::now();
    if (group.operation_count) {
      if (operation_index >= *group.operation_count) return std::nullopt;
      return now;
    }
    if (group.operations_per_second == 0) {
      if (is_stopping_ || now >= end_time_) return std::nullopt;
      return now;
    }
    const Seconds offset(static_cast<double>(operation_index) /
                         group.operations_per_second);
    if (offset.count() >= runner_.options_.duration_seconds) {
      return std::nullopt;
    }
    const auto time = add_seconds(start_time_, group.start_delay + offset);
    std::unique_lock lock(mutex_);
    if (stop_condition_.wait_until(lock, time,
                                   [&] { return is_stopping_.load(); })) {
      return std::nullopt;
    }
    return time;
  }

  void run_operation(GroupState& state, const OperationContext& context) {
    const ThreadGroup& group = state.group;
    try {
      const Outcome outcome = group.run_operation(context);
      const TrafficCounters traffic = context.client.take_counters();
      if (outcome == Outcome::kCompleted) {
        state.phase.record_completion(group.mount_index, context.scheduled_time,
                                      Clock::now(), traffic);
      } else {
        state.phase.record_drop(group.mount_index, Clock::now(), traffic);
      }
    } catch (const OperationError& error) {
      // The traffic of a failed operation is not throughput.
      context.client.take_counters();
      state.phase.record_error(error, Clock::now());
      if (!group.operation_count && group.operations_per_second == 0) {
        std::this_thread::sleep_for(kErrorBackoff);
      }
    }
  }

  void run_thread(GroupState& state, size_t thread_index, size_t seed_index) {
    const uint64_t seed = runner_.options_.seed;
    std::seed_seq seed_sequence{seed, seed >> 32, uint64_t{seed_index}};
    Client client(runner_.options_, state.group.mount_index, seed_sequence);
    while (true) {
      const uint64_t operation_index = state.next_operation_index++;
      const auto time = wait_for_schedule(state.group, operation_index);
      if (!time) break;
      run_operation(state, {client, thread_index, operation_index, *time});
      last_progress_time_ = Clock::now();
    }
    const std::lock_guard lock(mutex_);
    state.phase.end_activity(state.group.mount_index, Clock::now());
    --state.running_thread_count;
    exit_condition_.notify_one();
  }

  void wait_for_threads() {
    const auto is_running = [](const GroupState& state) {
      return state.running_thread_count > 0;
    };
    std::unique_lock lock(mutex_);
    while (std::any_of(groups_.begin(), groups_.end(), is_running)) {
      exit_condition_.wait_for(lock, kPollInterval);
      if (is_interrupted() && !is_stopping_.exchange(true)) {
        stop_condition_.notify_all();
      }
      if (Clock::now() > get_timeout_time()) report_timeout();
    }
  }

  // A timed run always lasts for --duration, so that mounts can recover.
  Clock::time_point get_timeout_time() const {
    Clock::time_point time = last_progress_time_;
    if (!is_stopping_ && !groups_.front().group.operation_count) {
      time = std::max(time, end_time_);
    }
    return add_seconds(time, Seconds(runner_.options_.timeout_seconds));
  }

  void report_timeout() {
    for (GroupState& state : groups_) {
      const size_t mount_index = state.group.mount_index;
      const OperationError error(
          fmt::format("a thread of {} is blocked: timeout={}s",
                      runner_.options_.mount_points[mount_index],
                      runner_.options_.timeout_seconds),
          mount_index, ETIMEDOUT);
      for (size_t index = 0; index < state.running_thread_count; ++index) {
        state.phase.record_error(error, Clock::now());
        state.phase.end_activity(mount_index, Clock::now());
      }
    }
    runner_.timeout_handler_(runner_);
  }

  Runner& runner_;
  const Clock::time_point start_time_ = Clock::now();
  const Clock::time_point end_time_;
  std::deque<GroupState> groups_;
  std::atomic<Clock::time_point> last_progress_time_ = start_time_;
  std::atomic<bool> is_stopping_ = false;
  std::mutex mutex_;
  std::condition_variable stop_condition_;
  std::condition_variable exit_condition_;
};

Runner::Runner(const Options& options, TimeoutHandler timeout_handler)
    : options_(options), timeout_handler_(std::move(timeout_handler)) {
  std::random_device device;
  run_id_ = fmt::format("{:08x}{:08x}", device(), device());

  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

bool Runner::is_interrupted() {
  sigset_t signals;
  sigpending(&signals);
  return sigismember(&signals, SIGINT) || sigismember(&signals, SIGTERM);
}

void Runner::run_groups(const std::vector<ThreadGroup>& groups) {
  Execution(*this, groups).run_threads();
}

bool Runner::run_setup(uint64_t task_count,
                       const std::function<void(Client&, uint64_t)>& run_task) {
  const uint64_t mount_count = options_.mount_points.size();
  std::atomic<bool> has_failed = false;
  std::vector<ThreadGroup> groups;
  for (size_t index = 0; index < std::min(mount_count, task_count); ++index) {
    const auto run_operation = [&, index](const OperationContext& context) {
      if (is_interrupted()) has_failed = true;
      if (has_failed) return Outcome::kDropped;
      try {
        run_task(context.client, context.operation_index * mount_count + index);
      } catch (const OperationError&) {
        has_failed = true;
        throw;
      }
      return Outcome::kCompleted;
    };
    groups.push_back({
        .phase_name = "setup",
        .mount_index = index,
        .thread_count = options_.threads_per_mount,
        .operation_count = (task_count - index + mount_count - 1) / mount_count,
        .run_operation = run_operation,
    });
  }
  run_groups(groups);
  return !has_failed;
}

std::vector<PhaseMeasurements> Runner::get_measurements() const {
  std::vector<PhaseMeasurements> measurements;
  for (const Phase& phase : phases_) {
    measurements.push_back(phase.get_measurements());
  }
  return measurements;
}

Phase& Runner::get_phase(const std::string& name) {
  Phase*& phase = phases_by_name_[name];
  if (phase == nullptr) phase = &phases_.emplace_back(name, start_time_);
  return *phase;
}

std::vector<ThreadGroup> replicate_group(const Options& options,
                                         const ThreadGroup& group) {
  std::vector<ThreadGroup> groups(options.mount_points.size(), group);
  const double rate = options.operations_per_second;
  for (size_t index = 0; index < groups.size(); ++index) {
    groups[index].mount_index = index;
    groups[index].thread_count = options.threads_per_mount;
    if (rate > 0 && !group.operation_count) {
      groups[index].operations_per_second =
          rate / static_cast<double>(groups.size());
      groups[index].start_delay = Seconds(static_cast<double>(index) / rate);
    }
  }
  return groups;
}

ThreadGroup make_cleanup_group(const std::string& path, size_t mount_index) {
  return {.phase_name = "cleanup",
          .mount_index = mount_index,
          .operation_count = 1,
          .run_operation = [path](const OperationContext& context) {
            context.client.remove_tree(path);
            return Outcome::kCompleted;
          }};
}

}  // namespace arenafs::bench
