#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "simulation/event_queue.h"
#include "simulation/random.h"

namespace arenafs {

class SimulatedDisk;
class SimulatedNetwork;

struct ProcessOptions {
  // The clock's rate differs from the true rate by a random fraction of at most
  // this magnitude. Its origin is always random.
  double max_clock_drift = 0.001;
  // The longest delay between a task's becoming ready and its resumption.
  Duration max_scheduling_delay = 20us;
  // The probability that the process pauses for up to `max_pause_duration`
  // before any one resumption of a task.
  double pause_probability = 0;
  Duration max_pause_duration = 0s;
  // The result of identify_host().
  HostIdentity host;
};

// One process on one machine. The object remains valid after crash(), until the
// simulation ends. A restart is a new process on the same machine.
class SimulatedProcess final : public Runtime {
 public:
  SimulatedProcess(std::string machine_name, ProcessOptions options,
                   uint64_t seed, EventQueue& events, SimulatedNetwork& network,
                   SimulatedDisk& disk);
  ~SimulatedProcess() override;

  // Constructs an object that the process owns, such as a role. crash()
  // destroys the tasks, and then the objects in reverse order.
  template <typename T, typename... Arguments>
  T& create_object(Arguments&&... arguments) {
    auto object = std::make_shared<T>(std::forward<Arguments>(arguments)...);
    objects_.push_back(object);
    return *object;
  }

  // Acts as SIGKILL: connections close, unsynced writes survive, and a disk
  // call in progress can still take effect. Idempotent. A task of this process
  // must not call it.
  void crash();
  // Act as SIGSTOP and SIGCONT. The clock, the disk and the network continue.
  void pause() { is_paused_ = true; }
  void resume() { is_paused_ = false; }

  bool is_alive() const { return is_alive_; }
  bool is_paused() const { return is_paused_; }
  const std::string& get_machine_name() const { return machine_name_; }
  ProcessOptions& get_options() { return options_; }

  // Schedules the process if it has a ready task or a new earliest timer. The
  // simulation calls it whenever either can have changed.
  void update_schedule() {
    if (is_paused_) return;
    if (has_ready_task() && !is_run_scheduled_) schedule_run(0s);
    if (get_next_deadline() < scheduled_deadline_) schedule_timer();
  }

  TimePoint get_time() const override;
  int64_t get_wall_time_ns() const override;
  void fill_random(MutableByteSpan destination) override;
  Network& get_network() override { return *network_; }
  Storage& get_storage() override { return *storage_; }
  Task<Result<HostIdentity>> identify_host(std::string /*address*/,
                                           std::string /*path*/) override {
    co_return options_.host;
  }
  Task<void> run_unlocked(uint64_t byte_count,
                          absl::FunctionRef<void()> function) override;

 private:
  Duration to_true_time(TimePoint time) const;
  Duration draw_scheduling_delay();
  void schedule_run(Duration extra_delay);
  void schedule_timer();
  void run_ready_tasks();

  std::string machine_name_;
  ProcessOptions options_;
  Random random_;
  EventQueue& events_;
  Duration clock_origin_;
  Duration wall_clock_origin_;
  double clock_drift_;
  bool is_alive_ = true;
  bool is_paused_ = false;
  bool is_run_scheduled_ = false;
  // The earliest deadline for which an event is pending.
  TimePoint scheduled_deadline_ = kNoDeadline;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Storage> storage_;
  std::vector<std::shared_ptr<void>> objects_;
};

// Returns the process whose task is running, or null.
const SimulatedProcess* get_running_process();

}  // namespace arenafs
