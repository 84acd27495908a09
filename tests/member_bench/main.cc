// A load generator of client-library members. See docs/metadata-rates.md.
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>

#include "protocol/extent_format.h"
#include "tests/member_bench/runner.h"
#include "tests/member_bench/workloads.h"

namespace arenafs::member_bench {
namespace {

void add_options(CLI::App& app, Options& options) {
  app.option_defaults()->always_capture_default();
  app.add_option("WORKLOAD", options.workload)
      ->check(CLI::IsMember(list_workload_names()))
      ->required();
  app.add_option("--members", options.member_count, "Number of members")
      ->check(CLI::Range(1, 100000));
  app.add_option("--runtimes", options.runtime_count,
                 "Number of event loops that share the members")
      ->check(CLI::Range(1, 1024));
  app.add_option("--workers", options.worker_count,
                 "Concurrent calls per member")
      ->check(CLI::Range(1, 4096));
  app.add_option("--rate", options.calls_per_second,
                 "Calls per second in an open loop, or 0 for a closed loop")
      ->check(CLI::Range(0.0, 1e9));
  app.add_option("--hot-share", options.hot_share,
                 "The share of lookups that go to 1% of the files")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--warmup", options.warmup_seconds, "Seconds")
      ->check(CLI::Range(0.0, 1e6));
  app.add_option("--duration", options.duration_seconds, "Seconds")
      ->check(CLI::Range(0.01, 1e6));
  app.add_option("--name-prefix", options.name_prefix,
                 "Concurrent runs need different ones")
      ->check(make_name_validator());
  app.add_option("--file-size", options.file_size)
      ->transform(make_size_transformer())
      ->check(CLI::Range(uint64_t{1}, 16 * kMaxExtentDataLength));
  app.add_option("--files", options.file_count,
                 "populate: the number of files afterwards");
  const std::map<std::string, ExtentMode> modes{
      {"written", ExtentMode::kWritten},
      {"shared", ExtentMode::kShared},
      {"unwritten", ExtentMode::kUnwritten}};
  app.add_option("--extents", options.extent_mode,
                 "populate: with own data, with shared data, or without data")
      ->transform(CLI::CheckedTransformer(modes));
  app.add_option("--writers", options.writer_count, "poll: number of writers")
      ->check(CLI::Range(uint64_t{1}, kMaxWriterCount));
}

Result<void> run_and_report(const Config& config, const Options& options) {
  // Each member has several connections.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);

  ASSIGN_OR_RETURN(const Json report, run_benchmark(config, options));
  fmt::print("{}\n", format_json(report));
  for (const char* key : {"wrong_result_count", "fence_count", "error_count"}) {
    if (report[key] != 0) {
      return make_error(ErrorCode::kIoError, "{}={}", key, report[key].dump());
    }
  }
  return {};
}

int run_main(int argument_count, char** arguments) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("member-bench"));
  spdlog::set_level(spdlog::level::err);
  CLI::App app("Loads an arenafs cluster through the client library");
  Options options;
  set_config_action(app, [&](const Config& config) {
    return run_and_report(config, options);
  });
  add_options(app, options);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitCode;
  }
  return 0;
}

}  // namespace
}  // namespace arenafs::member_bench

int main(int argument_count, char** arguments) {
  return arenafs::member_bench::run_main(argument_count, arguments);
}
