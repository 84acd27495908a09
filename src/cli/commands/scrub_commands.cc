#include <absl/strings/strip.h>

#include <cmath>
#include <memory>
#include <thread>

#include "cli/admin_client.h"
#include "cli/commands.h"
#include "cli/scrub_status.h"

namespace arenafs {
namespace {

using Clock = std::chrono::steady_clock;

// Distinguishes a pass that could not be awaited from one with findings.
constexpr int kIncompleteExitCode = 2;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kProgressInterval = 1s;
// How long `run --wait` tolerates the absence of a leader or of every scrubber.
constexpr Duration kOutageTimeout = 15s;

Result<proto::ScrubResponse> call_leader(AdminClient& client,
                                         proto::ScrubRequest request) {
  proto::MetadataRequest envelope;
  *envelope.mutable_scrub() = std::move(request);
  ASSIGN_OR_RETURN(proto::MetadataResponse response,
                   client.call_leader(envelope));
  return std::move(*response.mutable_scrub());
}

Result<proto::ScrubStatus> fetch_status(AdminClient& client) {
  proto::ScrubRequest request;
  request.mutable_get_status();
  ASSIGN_OR_RETURN(const auto response, call_leader(client, request));
  return response.status();
}

Result<proto::ScrubStatus> send_control(AdminClient& client,
                                        const proto::ControlScrub& control) {
  proto::ScrubRequest request;
  *request.mutable_control() = control;
  ASSIGN_OR_RETURN(const auto response, call_leader(client, request));
  return response.status();
}

Result<void> print_status(const Result<proto::ScrubStatus>& status,
                          bool is_json) {
  if (status.has_error()) return status.get_error();
  fmt::print("{}",
             is_json
                 ? format_json(describe_scrub_status(status.get_value())) + "\n"
                 : format_scrub_status(status.get_value()));
  return {};
}

Result<void> print_findings(AdminClient& client, bool is_json) {
  proto::FindingPage findings;
  do {
    proto::ScrubRequest request;
    *request.mutable_list_findings() = findings.next_cursor();
    ASSIGN_OR_RETURN(const auto response, call_leader(client, request));
    findings.clear_next_cursor();
    findings.MergeFrom(response.findings());
  } while (findings.has_next_cursor());
  const Json list = describe_findings(std::move(findings));
  if (is_json) {
    fmt::print("{}\n", format_json(list));
    return {};
  }
  for (const Json& finding : list) {
    fmt::print("{} {} ", finding["time"].get<std::string>(),
               finding["kind"].get<std::string>());
    if (finding.contains("detail")) {
      fmt::print("{}\n", format_json(finding["detail"]));
    } else {
      fmt::print("path={} offset={} length={}\n", format_json(finding["path"]),
                 finding["offset"].dump(), finding["length"].dump());
    }
  }
  return {};
}

// Starts a pass, and returns the status after it or a later one has ended.
// Prints the progress on `progress_stream`.
Result<proto::ScrubStatus> run_pass(AdminClient& client,
                                    const proto::ControlScrub& control,
                                    FILE* progress_stream) {
  ASSIGN_OR_RETURN(const auto start_status, send_control(client, control));
  Clock::time_point deadline = Clock::now() + kOutageTimeout;
  Clock::time_point next_print_time = Clock::now();
  while (true) {
    Result<proto::ScrubStatus> status = fetch_status(client);
    if (!status.has_error() &&
        status.get_value().completed_pass_id() >= start_status.pass_id()) {
      return status;
    }
    if (!status.has_error() && status.get_value().scrubber_names().empty()) {
      status = make_error(ErrorCode::kUnavailable,
                          "no scrubber is live: start 'arenafs scrubber'");
    }
    const Clock::time_point now = Clock::now();
    if (!status.has_error()) deadline = now + kOutageTimeout;
    if (now >= deadline) return status;
    if (now >= next_print_time) {
      next_print_time = now + kProgressInterval;
      fmt::print(progress_stream, "{}\n",
                 status.has_error()
                     ? status.get_error().message
                     : format_scrub_progress(status.get_value()));
      std::fflush(progress_stream);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<void> run_scrub(AdminClient& client, bool should_wait, bool is_json) {
  proto::ControlScrub control;
  control.set_start_pass(true);
  if (!should_wait) return print_status(send_control(client, control), is_json);
  const Result<proto::ScrubStatus> status =
      run_pass(client, control, is_json ? stderr : stdout);
  if (status.has_error()) {
    fmt::print(stderr, "arenafs: {}\n", status.get_error().message);
    throw CLI::RuntimeError(kIncompleteExitCode);
  }
  const uint64_t finding_count = status.get_value().finding_count();
  if (is_json) {
    RETURN_IF_ERROR(print_status(status, is_json));
  } else {
    fmt::print("The pass is complete: finding_count={}\n", finding_count);
  }
  if (finding_count == 0) return {};
  return make_error(ErrorCode::kChecksumMismatch,
                    "findings are open: see 'arenafs scrub findings'");
}

void add_scrub_run_command(CLI::App& group) {
  const auto should_wait = std::make_shared<bool>();
  CLI::App& command = *group.add_subcommand("run", "Start a new pass");
  set_report_action(command, [should_wait](AdminClient& client, bool is_json) {
    return run_scrub(client, *should_wait, is_json);
  });
  command.add_flag("--wait", *should_wait,
                   "Wait for its end, and exit with 1 if findings are open");
}

void add_pause_command(CLI::App& group, const std::string& name,
                       const std::string& description, bool is_paused) {
  proto::ControlScrub control;
  control.set_is_paused(is_paused);
  set_report_action(*group.add_subcommand(name, description),
                    [control](AdminClient& client, bool is_json) {
                      return print_status(send_control(client, control),
                                          is_json);
                    });
}

void add_set_command(CLI::App& group) {
  const auto control = std::make_shared<proto::ControlScrub>();
  CLI::App& command =
      *group.add_subcommand("set", "Change the cap or the interval");
  set_report_action(command, [control](AdminClient& client, bool is_json) {
    return print_status(send_control(client, *control), is_json);
  });
  CLI::App& settings = *command.add_option_group("Settings");
  settings.require_option();
  settings
      .add_option_function<uint64_t>(
          "--cap",
          [control](uint64_t rate) { control->set_bytes_per_second(rate); },
          "Bytes per second for all scrubbers, such as 1.5GB. 0 is unlimited")
      ->type_name("SIZE")
      ->transform(make_size_transformer())
      ->transform([](const std::string& text) {
        return std::string(absl::StripSuffix(text, "/s"));
      });
  settings
      .add_option_function<double>(
          "--interval",
          [control](double seconds) {
            control->set_interval_seconds(std::llround(seconds));
          },
          "The time between the end of a pass and the start of the next")
      ->type_name("SECONDS")
      ->transform(make_seconds_transformer(/*min_seconds=*/0,
                                           /*max_seconds=*/UINT32_MAX));
}

}  // namespace

void add_scrub_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("scrub", "Control the scrubbers");
  require_one_subcommand(group);
  set_report_action(
      *group.add_subcommand("status", "Show the progress and the settings"),
      [](AdminClient& client, bool is_json) {
        return print_status(fetch_status(client), is_json);
      });
  add_scrub_run_command(group);
  set_report_action(
      *group.add_subcommand("findings", "List the damaged ranges of files"),
      print_findings);
  add_pause_command(group, "pause", "Stop all scrubbing", /*is_paused=*/true);
  add_pause_command(group, "resume", "Continue after a pause",
                    /*is_paused=*/false);
  add_set_command(group);
}

}  // namespace arenafs
