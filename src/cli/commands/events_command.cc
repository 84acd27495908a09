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

Result<void> run_events(AdminClient& client, bool is_json) {
  ASSIGN_OR_RETURN(const EventReport report, fetch_events(client));
  if (report.discarded_count > 0) {
    fmt::print(stderr, "arenafs: {} older events are no longer stored\n",
               report.discarded_count);
  }
  const Json& events = report.events;
  if (is_json) {
    fmt::print("{}\n", format_json(events));
  } else {
    std::for_each(events.begin(), events.end(), print_event);
  }
  return {};
}

}  // namespace

void add_events_command(CLI::App& app) {
  set_report_action(
      *app.add_subcommand("events",
                          "List recent fences, failed closes and failed reads"),
      run_events);
}

}  // namespace arenafs
