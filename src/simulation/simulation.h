#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "simulation/simulated_disk.h"
#include "simulation/simulated_network.h"
#include "simulation/simulated_process.h"

namespace arenafs {

struct SimulationOptions {
  uint64_t seed = 1;
  // The initial options of the network and of each process and disk.
  ProcessOptions process;
  NetworkOptions network;
  DiskOptions disk;
};

// A deterministic, single-threaded world of machines, each with a disk and any
// number of processes. A machine exists once its name is used. Time advances
// only inside run_task(), wait_until() and advance_clock(), which a task must
// not call.
//
//   Simulation simulation({.seed = seed});
//   SimulatedProcess& process = simulation.start_process("block1");
//   auto& server = process.create_object<BlockServer>(process, config, ...);
//   ASSERT_FALSE(simulation.run_task(process, server.start()).has_error());
//   simulation.get_network().partition("block1", "meta1");
//   simulation.advance_clock(5s);
//   simulation.lose_power("block1");
//
// The destructor crashes every process, so declare the objects that tasks use
// before the simulation, or create them with create_object().
//
// Logging is off while a simulation exists, unless ARENAFS_LOG_LEVEL names a
// spdlog level. Each line then has the simulated time and the machine's name.
class Simulation {
 public:
  explicit Simulation(SimulationOptions options = {});
  Simulation(const Simulation&) = delete;
  Simulation& operator=(const Simulation&) = delete;
  ~Simulation();

  SimulatedProcess& start_process(const std::string& machine_name);
  SimulatedDisk& get_disk(const std::string& machine_name);
  SimulatedNetwork& get_network() { return network_; }
  // Crashes the machine's processes, drops its connections silently and loses
  // unsynced writes. The machine can start processes again at once.
  void lose_power(const std::string& machine_name);

  // Returns the true time since the start. No process's clock shows it.
  Duration get_time() const { return events_.get_time(); }
  Random& get_random() { return random_; }
  // Calls `callback` outside every process, so it may crash any of them.
  void schedule_after(Duration delay, std::function<void()> callback);

  void advance_clock(Duration duration);
  // Evaluates `predicate` after every event. Returns false on a timeout.
  [[nodiscard]] bool wait_until(absl::FunctionRef<bool()> predicate,
                                Duration timeout);

  // Spawns `task`. The returned slot receives its result, and stays empty if
  // the process crashes first. Task<void> yields std::monostate.
  template <typename T>
  auto start_task(SimulatedProcess& process, Task<T> task) {
    auto slot = std::make_shared<std::optional<typename Result<T>::Value>>();
    process.spawn(store_task_result(std::move(task), slot));
    return slot;
  }
  // Runs `task` to completion and returns its result. Aborts on a timeout.
  template <typename T>
  T run_task(SimulatedProcess& process, Task<T> task, Duration timeout = 600s) {
    const auto slot = start_task(process, std::move(task));
    CHECK(wait_until([&] { return slot->has_value(); }, timeout),
          "task on machine={} exceeded its timeout with seed={}",
          process.get_machine_name(), options_.seed);
    if constexpr (!std::is_void_v<T>) return std::move(**slot);
  }

  // Covers the time of every event and every byte sent or written. Two runs
  // with one seed have equal hashes unless some code is not deterministic.
  uint64_t get_trace_hash() const { return events_.get_trace_hash(); }

 private:
  class LogScope;

  template <typename T, typename Slot>
  static Task<void> store_task_result(Task<T> task, Slot slot) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      slot->emplace();
    } else {
      slot->emplace(co_await task);
    }
  }

  void update_schedules();

  SimulationOptions options_;
  Random random_;
  EventQueue events_;
  std::unique_ptr<LogScope> log_scope_;
  SimulatedNetwork network_;
  std::map<std::string, SimulatedDisk> disks_;
  std::vector<std::unique_ptr<SimulatedProcess>> processes_;
  std::vector<SimulatedProcess*> live_processes_;
};

// Returns ARENAFS_SEED alone if it is set. Otherwise returns ARENAFS_SEED_COUNT
// (or `default_seed_count`) consecutive seeds from ARENAFS_FIRST_SEED (or 1).
std::vector<uint64_t> get_test_seeds(uint64_t default_seed_count);

}  // namespace arenafs
