#include "simulation/simulation.h"

#include <absl/strings/numbers.h>
#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <numeric>

namespace arenafs {
namespace {

// Prints the simulated time and the machine of the running process.
class ContextFlag : public spdlog::custom_flag_formatter {
 public:
  explicit ContextFlag(const EventQueue& events) : events_(events) {}

  void format(const spdlog::details::log_msg& /*message*/,
              const std::tm& /*time*/,
              spdlog::memory_buf_t& destination) override {
    const SimulatedProcess* process = get_running_process();
    fmt::format_to(std::back_inserter(destination), "{:11.6f} {:<9}",
                   std::chrono::duration<double>(events_.get_time()).count(),
                   process == nullptr ? "-" : process->get_machine_name());
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<ContextFlag>(events_);
  }

 private:
  const EventQueue& events_;
};

std::optional<uint64_t> get_integer_variable(const char* name) {
  const char* text = std::getenv(name);
  if (text == nullptr) return std::nullopt;
  uint64_t value = 0;
  CHECK(absl::SimpleAtoi(text, &value), "{}={} is not an integer", name, text);
  return value;
}

}  // namespace

// Configures the default logger for the lifetime of one simulation.
class Simulation::LogScope {
 public:
  explicit LogScope(const EventQueue& events)
      : previous_level_(spdlog::get_level()) {
    const char* level = std::getenv("ARENAFS_LOG_LEVEL");
    spdlog::set_level(level == nullptr ? spdlog::level::off
                                       : spdlog::level::from_str(level));
    auto formatter = std::make_unique<spdlog::pattern_formatter>();
    formatter->add_flag<ContextFlag>('*', events).set_pattern("%* %L %v");
    spdlog::set_formatter(std::move(formatter));
  }
  ~LogScope() {
    spdlog::set_pattern("%+");
    spdlog::set_level(previous_level_);
  }

 private:
  spdlog::level::level_enum previous_level_;
};

Simulation::Simulation(SimulationOptions options)
    : options_(options),
      random_(Random(options.seed).get_next()),
      log_scope_(std::make_unique<LogScope>(events_)),
      network_(options.network, random_.get_next(), events_) {}

Simulation::~Simulation() {
  while (!live_processes_.empty()) {
    live_processes_.back()->crash();
    live_processes_.pop_back();
  }
}

SimulatedProcess& Simulation::start_process(const std::string& machine_name) {
  SimulatedDisk& disk = get_disk(machine_name);
  processes_.push_back(std::make_unique<SimulatedProcess>(
      machine_name, options_.process, random_.get_next(), events_, network_,
      disk));
  std::erase_if(live_processes_, [](const SimulatedProcess* process) {
    return !process->is_alive();
  });
  live_processes_.push_back(processes_.back().get());
  return *processes_.back();
}

SimulatedDisk& Simulation::get_disk(const std::string& machine_name) {
  const auto iterator = disks_.find(machine_name);
  if (iterator != disks_.end()) return iterator->second;
  return disks_
      .try_emplace(machine_name, options_.disk, random_.get_next(), events_)
      .first->second;
}

void Simulation::lose_power(const std::string& machine_name) {
  network_.drop_connections(machine_name);
  for (SimulatedProcess* process : live_processes_) {
    if (process->get_machine_name() == machine_name) process->crash();
  }
  get_disk(machine_name).lose_power();
}

void Simulation::schedule_after(Duration delay,
                                std::function<void()> callback) {
  events_.schedule_after(delay, std::move(callback));
}

void Simulation::update_schedules() {
  for (SimulatedProcess* process : live_processes_) process->update_schedule();
}

void Simulation::advance_clock(Duration duration) {
  std::ignore = wait_until([] { return false; }, duration);
}

bool Simulation::wait_until(absl::FunctionRef<bool()> predicate,
                            Duration timeout) {
  CHECK(get_running_process() == nullptr, "a task advanced the simulation");
  const Duration deadline = get_time() + timeout;
  while (!predicate()) {
    update_schedules();
    if (!events_.run_next_event(deadline)) return predicate();
  }
  return true;
}

std::vector<uint64_t> get_test_seeds(uint64_t default_seed_count) {
  if (const auto seed = get_integer_variable("ARENAFS_SEED")) return {*seed};
  std::vector<uint64_t> seeds(
      get_integer_variable("ARENAFS_SEED_COUNT").value_or(default_seed_count));
  std::iota(seeds.begin(), seeds.end(),
            get_integer_variable("ARENAFS_FIRST_SEED").value_or(1));
  return seeds;
}

}  // namespace arenafs
