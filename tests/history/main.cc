#include <fmt/core.h>
#include <google/protobuf/text_format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <fstream>
#include <future>
#include <sstream>

#include "history/recorder.h"
#include "history/report.h"

namespace arenafs::history {
namespace {

constexpr int kViolationExitCode = 1;
constexpr int kErrorExitCode = 2;

void add_recorder_options(CLI::App& command, RecorderOptions& options) {
  command
      .add_option("test_directory", options.test_directory,
                  "A directory below the mount point, initially empty")
      ->required();
  command
      .add_option("--output", options.output_directory,
                  "The history's directory, on a local file system")
      ->required()
      ->check(CLI::ExistingDirectory);
  command.add_option("--node", options.node, "The name of the mount")
      ->required();
  command
      .add_option("--id", options.recorder_id,
                  "A number that no other recorder of this history has")
      ->required();
  command.add_flag("--realtime-clock", options.uses_realtime_clock,
                   "Use CLOCK_REALTIME, for recorders on several machines");
}

void add_workload_options(CLI::App& command, RecorderOptions& options) {
  command.add_option("--seed", options.seed)->capture_default_str();
  command.add_option("--threads", options.thread_count)
      ->check(CLI::Range(1, 99))
      ->capture_default_str();
  command
      .add_option("--groups", options.concurrent_group_count,
                  "The number of groups in use at a time")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  command
      .add_option("--group-lifetime", options.group_lifetime,
                  "Seconds for which each group is in use (default 30)")
      ->check(CLI::Range(1, 3600));
  command.add_flag("--no-large-writes", options.skips_large_writes,
                   "Write no chunk that crosses a page");
  command
      .add_option("--max-delay", options.max_delay,
                  "Microseconds between two calls, at most (default 1000)")
      ->check(CLI::Range(0, 1'000'000));
}

void record_until_signal(const RecorderOptions& options) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::stop_source stop_source;
  auto workload = std::async(std::launch::async, record_workload, options,
                             stop_source.get_token());
  const timespec no_wait{};
  while (workload.wait_for(std::chrono::milliseconds(50)) ==
         std::future_status::timeout) {
    if (sigtimedwait(&signals, nullptr, &no_wait) > 0)
      stop_source.request_stop();
  }
  workload.get();
}

int run_checker(CheckOptions options, const std::string& faults_path) {
  if (!faults_path.empty()) {
    std::stringstream text;
    text << std::ifstream(faults_path).rdbuf();
    if (!google::protobuf::TextFormat::ParseFromString(text.str(),
                                                       &options.faults)) {
      throw std::runtime_error("cannot parse " + faults_path);
    }
  }
  const nlohmann::json report = check_history(options);
  for (const auto& violation : report["violations"]) {
    fmt::print(stderr, "{}\n", violation.get<std::string>());
  }
  fmt::print("{}\n", report.dump(2));
  return report["violations"].empty() ? 0 : kViolationExitCode;
}

int run_command(int argument_count, char** arguments) {
  CLI::App application("Records and checks histories of file system calls");
  application.require_subcommand(1);
  RecorderOptions recorder_options;
  CLI::App& record = *application.add_subcommand(
      "record", "Run and record random calls until SIGTERM or SIGINT");
  add_recorder_options(record, recorder_options);
  add_workload_options(record, recorder_options);
  CLI::App& read_final = *application.add_subcommand(
      "read-final", "Record a read of every path, after the last fault");
  add_recorder_options(read_final, recorder_options);

  CheckOptions check_options;
  std::string faults_path;
  CLI::App& check = *application.add_subcommand(
      "check", "Print a JSON report; exit with 1 after a violation");
  check.add_option("directories", check_options.input_directories)
      ->required()
      ->check(CLI::ExistingDirectory);
  check.add_option("--faults", faults_path, "A Faults message in text format")
      ->check(CLI::ExistingFile);
  check
      .add_option("--clock-uncertainty-ns", check_options.clock_uncertainty_ns,
                  "The largest difference between two recorders' clocks")
      ->check(CLI::NonNegativeNumber);

  CLI11_PARSE(application, argument_count, arguments);
  if (check.parsed()) return run_checker(check_options, faults_path);
  if (record.parsed()) record_until_signal(recorder_options);
  if (read_final.parsed()) record_final_reads(recorder_options);
  return 0;
}

}  // namespace
}  // namespace arenafs::history

int main(int argument_count, char** arguments) {
  try {
    return arenafs::history::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "arenafs-history: {}\n", error.what());
    return arenafs::history::kErrorExitCode;
  }
}
