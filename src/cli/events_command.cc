#include <absl/strings/ascii.h>

#include <memory>

#include "cli/admin_client.h"
#include "cli/commands.h"

namespace arenafs {
namespace {

std::string get_kind_name(const proto::Event& event) {
  return absl::AsciiStrToLower(proto::Event::Kind_Name(event.kind()));
}

Json describe_event(const proto::Event& event) {
  Json json = {{"kind", get_kind_name(event)},
               {"time", format_timestamp(event.time())},
               {"member", event.member_name()},
               {"generation", event.generation()},
               {"cause", event.cause()}};
  if (event.kind() != proto::Event::FENCE) {
    json["path"] = event.path();
  } else if (event.has_confirmation_time()) {
    json["confirmation_time"] = format_timestamp(event.confirmation_time());
  } else {
    json["confirmation_time"] = nullptr;
  }
  return json;
}

// Members supply the cause and the path, so control characters are escaped.
void print_event(const proto::Event& event) {
  std::string detail = "path=" + format_json(event.path());
  if (event.kind() == proto::Event::FENCE) {
    detail = "confirmed=" + (event.has_confirmation_time()
                                 ? format_timestamp(event.confirmation_time())
                                 : "no");
  }
  fmt::print("{} {} {} generation={} cause={} {}\n",
             format_timestamp(event.time()), get_kind_name(event),
             event.member_name(), event.generation(),
             format_json(event.cause()), detail);
}

Result<void> run_events(AdminClient& client, bool is_json) {
  proto::MetadataRequest request;
  request.mutable_list_events();
  ASSIGN_OR_RETURN(const proto::MetadataResponse response,
                   client.call_leader(request));
  const auto& events = response.events().events();
  if (!is_json) {
    std::for_each(events.begin(), events.end(), print_event);
    return {};
  }
  Json list = Json::array();
  std::transform(events.begin(), events.end(), std::back_inserter(list),
                 describe_event);
  fmt::print("{}\n", format_json(list));
  return {};
}

}  // namespace

void add_events_command(CLI::App& app) {
  const auto is_json = std::make_shared<bool>();
  CLI::App& command =
      *app.add_subcommand("events", "List recent fences and failed closes");
  set_admin_action(command, [is_json](AdminClient& client) {
    return run_events(client, *is_json);
  });
  command.add_flag("--json", *is_json, "Print JSON");
}

}  // namespace arenafs
