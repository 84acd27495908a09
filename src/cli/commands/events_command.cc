#include <absl/time/clock.h>

#include "cli/cluster_report.h"
#include "cli/commands.h"

namespace arenafs {
namespace {

// Members supply the cause and the path, so control characters are escaped.
void print_event(const Json& event) {
  const auto get_text = [&](const char* key) {
    return event.at(key).is_null() ? "no" : event.at(key).get<std::string>();
  };
  fmt::print("{} {} {} generation={} cause={} {}\n", get_text("time"),
             get_text("kind"), get_text("member"),
             event.at("generation").dump(), format_json(event.at("cause")),
             event.contains("path")
                 ? "path=" + format_json(event.at("path"))
                 : "confirmed=" + get_text("confirmation_time"));
}

Json select_events(const Json& events, std::optional<double> max_age_seconds) {
  if (!max_age_seconds) return events;
  const absl::Time start_time = absl::Now() - absl::Seconds(*max_age_seconds);
  Json selected = Json::array();
  for (const Json& event : events) {
    absl::Time time;
    if (absl::ParseTime(absl::RFC3339_full, event.at("time").get<std::string>(),
                        &time, nullptr) &&
        time >= start_time)
      selected.push_back(event);
  }
  return selected;
}

Result<void> run_events(AdminClient& client, bool is_json,
                        std::optional<double> max_age_seconds) {
  ASSIGN_OR_RETURN(const EventReport report, fetch_events(client));
  if (report.discarded_count > 0) {
    fmt::print(stderr, "arenafs: {} older events are no longer stored\n",
               report.discarded_count);
  }
  const Json events = select_events(report.events, max_age_seconds);
  if (is_json) {
    fmt::print("{}\n", format_json(events));
  } else {
    std::for_each(events.begin(), events.end(), print_event);
  }
  return {};
}

}  // namespace

void add_events_command(CLI::App& app) {
  const auto max_age_seconds = std::make_shared<std::optional<double>>();
  CLI::App& command = *app.add_subcommand(
      "events", "List recent fences, failed closes and failed reads");
  set_report_action(command,
                    [max_age_seconds](AdminClient& client, bool is_json) {
                      return run_events(client, is_json, *max_age_seconds);
                    });
  command
      .add_option("--since", *max_age_seconds,
                  "Only the events of this last period, such as 10m")
      ->type_name("DURATION")
      ->transform(
          make_seconds_transformer(/*min_seconds=*/0, /*max_seconds=*/1e9));
}

}  // namespace arenafs
