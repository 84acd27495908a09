// Runs the seeds of get_test_seeds(). Prints each one that fails, and then
// every counter, for scripts/simulate.sh.
#include <fmt/core.h>
#include <unistd.h>

#include <csignal>
#include <string>

#include "base/counter.h"
#include "simulation/simulation.h"
#include "tests/simulation/random_run.h"

namespace {

std::string& get_abort_message() {
  static std::string message;
  return message;
}

void print_abort_message(int signal_number) {
  const std::string& message = get_abort_message();
  std::ignore = write(STDOUT_FILENO, message.data(), message.size());
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

int main() {
  std::signal(SIGABRT, print_abort_message);
  std::signal(SIGSEGV, print_abort_message);
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  int exit_code = 0;
  for (const uint64_t seed : arenafs::get_test_seeds(100)) {
    get_abort_message() = fmt::format("FAILED seed={} crash\n", seed);
    const arenafs::RunResult result = arenafs::run_random_cluster(seed);
    ++arenafs::get_counter("simulation.seed");
    if (result.violation.empty()) continue;
    fmt::print("FAILED seed={} {}\n", seed, result.violation);
    exit_code = 1;
  }
  for (const auto& [name, value] : arenafs::get_counter_values()) {
    fmt::print("COUNTER {} {}\n", name, value);
  }
  return exit_code;
}
