#include "simulation/simulated_process.h"

#include "base/counter.h"
#include "simulation/simulated_disk.h"
#include "simulation/simulated_network.h"

namespace arenafs {
namespace {

// Other processes run, and time advances, after this many resumptions.
constexpr int kMaxTasksPerEvent = 64;
constexpr Duration kWallClockStart = 1'800'000'000s;

thread_local const SimulatedProcess* running_process = nullptr;

}  // namespace

const SimulatedProcess* get_running_process() { return running_process; }

SimulatedProcess::SimulatedProcess(std::string machine_name,
                                   ProcessOptions options, uint64_t seed,
                                   EventQueue& events,
                                   SimulatedNetwork& network,
                                   SimulatedDisk& disk)
    : machine_name_(std::move(machine_name)),
      options_(options),
      random_(seed),
      events_(events),
      clock_origin_(random_.get_between(1h, 1000h)),
      wall_clock_origin_(kWallClockStart + random_.get_between(0ms, 100ms)),
      clock_drift_((2 * random_.get_fraction() - 1) * options.max_clock_drift),
      network_(network.create_endpoint(*this)),
      storage_(disk.create_storage(*this)) {}

SimulatedProcess::~SimulatedProcess() { crash(); }

void SimulatedProcess::crash() {
  CHECK(running_process != this, "a task crashed its own machine={}",
        machine_name_);
  is_alive_ = false;
  destroy_tasks();
  while (!objects_.empty()) objects_.pop_back();
  // A destructor may have spawned a task.
  destroy_tasks();
}

TimePoint SimulatedProcess::get_time() const {
  const Duration time = events_.get_time();
  const auto drift =
      static_cast<int64_t>(static_cast<double>(time.count()) * clock_drift_);
  return TimePoint(clock_origin_ + time + Duration(drift));
}

Duration SimulatedProcess::to_true_time(TimePoint time) const {
  const Duration elapsed =
      std::max(time, get_time()).time_since_epoch() - clock_origin_;
  const double true_time =
      static_cast<double>(std::min<Duration>(elapsed, 1'000'000h).count()) /
      (1 + clock_drift_);
  return Duration(static_cast<int64_t>(true_time));
}

int64_t SimulatedProcess::get_wall_time_ns() const {
  return (wall_clock_origin_ + get_time().time_since_epoch() - clock_origin_)
      .count();
}

void SimulatedProcess::fill_random(MutableByteSpan destination) {
  random_.fill_bytes(destination);
}

Task<void> SimulatedProcess::run_unlocked(uint64_t /*byte_count*/,
                                          absl::FunctionRef<void()> function) {
  const uint64_t choice = random_.get_below(4);
  if (choice == 0) co_await sleep_for(draw_scheduling_delay());
  function();
  if (choice == 1) co_await sleep_for(draw_scheduling_delay());
  if (choice == 2) co_await yield();
}

Duration SimulatedProcess::draw_scheduling_delay() {
  // The minimum exceeds the rounding error of to_true_time().
  return 10ns + random_.get_between(0ns, options_.max_scheduling_delay);
}

void SimulatedProcess::schedule_run(Duration extra_delay) {
  is_run_scheduled_ = true;
  events_.schedule_after(extra_delay + draw_scheduling_delay(), [this] {
    is_run_scheduled_ = false;
    run_ready_tasks();
  });
}

void SimulatedProcess::schedule_timer() {
  const TimePoint deadline = get_next_deadline();
  scheduled_deadline_ = deadline;
  events_.schedule_at(to_true_time(deadline) + draw_scheduling_delay(),
                      [this, deadline] {
                        if (scheduled_deadline_ != deadline) return;
                        scheduled_deadline_ = kNoDeadline;
                        if (is_paused_ || !is_alive_) return;
                        fire_timers(get_time());
                        if (!is_run_scheduled_) run_ready_tasks();
                      });
}

void SimulatedProcess::run_ready_tasks() {
  running_process = this;
  for (int count = 0; count < kMaxTasksPerEvent; ++count) {
    if (!is_alive_ || is_paused_ || !has_ready_task()) break;
    if (random_.get_bool(options_.pause_probability)) {
      COUNT_EVENT("simulation.random_pause");
      schedule_run(random_.get_between(0s, options_.max_pause_duration));
      break;
    }
    run_next_task();
  }
  running_process = nullptr;
}

}  // namespace arenafs
