#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/time/clock.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <map>
#include <memory>
#include <thread>

#include "cli/cluster_report.h"
#include "cli/commands.h"
#include "cli/text_output.h"

namespace arenafs {
namespace {

// Each order descends by the sum of these fields.
const std::map<std::string, std::vector<std::string>> kSortFields = {
    {"bytes", {"read_bytes_per_second", "written_bytes_per_second"}},
    {"read", {"read_bytes_per_second"}},
    {"write", {"written_bytes_per_second"}},
    {"operations", {"operations_per_second"}},
    {"store", {"queries_per_second", "mutations_per_second"}},
    {"latency", {"metadata_p99_seconds", "data_p99_seconds"}},
    {"name", {}}};

struct TopOptions {
  bool is_json = false;
  bool is_once = false;
  double interval_seconds = 2;
  std::string order = "bytes";
  std::string grouping = "member";
  uint32_t limit = UINT32_MAX;
};

double sum_fields(const Json& member, const std::vector<std::string>& keys) {
  double sum = 0;
  for (const std::string& key : keys) {
    if (!member.at(key).is_null()) sum += member.at(key).get<double>();
  }
  return sum;
}

// The leader lists the members by name. `members` can also be their callers.
Json select_members(const Json& members, const TopOptions& options) {
  const std::vector<std::string>& keys = kSortFields.at(options.order);
  std::multimap<std::pair<double, double>, const Json*, std::greater<>> sorted;
  for (const Json& member : members) {
    const std::string state = member.value("state", "live");
    if (state != "live" && state != "suspended") continue;
    const double operation_rate =
        keys.empty() ? 0 : sum_fields(member, kSortFields.at("operations"));
    sorted.emplace(std::pair(sum_fields(member, keys), operation_rate),
                   &member);
  }
  Json selected = Json::array();
  for (const auto& [rank, member] : sorted) {
    if (selected.size() < options.limit) selected.push_back(*member);
  }
  return selected;
}

Result<Json> fetch_report(AdminClient& client, const TopOptions& options) {
  ASSIGN_OR_RETURN(const proto::ClusterStatus status,
                   fetch_cluster_status(client));
  if (options.grouping != "member") {
    return select_members(
        describe_callers(status, options.grouping == "process"), options);
  }
  Json report = describe_activity(status);
  report["members"] = select_members(report.at("members"), options);
  return report;
}

Json format_row(const Json& rates, const Json& name, const Json& state) {
  const auto format_bytes = [&](const char* key) {
    return format_byte_count(rates.at(key).get<double>());
  };
  const auto format_count = [&](const char* key) {
    return fmt::format("{:.0f}", rates.at(key).get<double>());
  };
  const auto format_latency = [&](const char* key) {
    if (rates.at(key).is_null()) return Json();
    return Json(fmt::format("{:.1f} ms", 1000 * rates.at(key).get<double>()));
  };
  return {{"name", name},
          {"state", state},
          {"read/s", format_bytes("read_bytes_per_second")},
          {"write/s", format_bytes("written_bytes_per_second")},
          {"ops/s", format_count("operations_per_second")},
          {"hits/s", format_count("cache_hits_per_second")},
          {"queries/s", format_count("queries_per_second")},
          {"mutations/s", format_count("mutations_per_second")},
          {"store_p99", format_latency("metadata_p99_seconds")},
          {"array_p99", format_latency("data_p99_seconds")}};
}

std::string format_callers(Json callers, const TopOptions& options) {
  for (Json& caller : callers) {
    if (caller.contains("command"))
      caller["command"] = format_json(caller["command"]);
    caller["read/s"] =
        format_byte_count(caller["read_bytes_per_second"].get<double>());
    caller["write/s"] =
        format_byte_count(caller["written_bytes_per_second"].get<double>());
    caller["ops/s"] = caller["operations_per_second"].get<uint64_t>();
  }
  if (options.grouping == "user")
    return format_table(callers,
                        {"user", "member_count", "read/s", "write/s", "ops/s"},
                        /*first_numeric_index=*/1);
  return format_table(
      callers,
      {"member", "user", "command", "pid", "read/s", "write/s", "ops/s"},
      /*first_numeric_index=*/3);
}

std::string format_report(const Json& report, const TopOptions& options) {
  if (options.grouping != "member") return format_callers(report, options);
  Json rows =
      Json::array({format_row(report.at("totals"), "(all mounts)", "")});
  for (const Json& member : report.at("members")) {
    rows.push_back(format_row(member, member.at("name"), member.at("state")));
  }
  std::vector<std::string> keys;
  for (const auto& field : rows.front().items()) keys.push_back(field.key());
  return format_table(rows, keys, /*first_numeric_index=*/2);
}

// Replaces the contents of the terminal with as much of `text` as fits.
void draw_screen(const std::string& text) {
  winsize size{};
  ioctl(STDOUT_FILENO, TIOCGWINSZ, &size);
  std::vector<std::string> lines = absl::StrSplit(text, '\n');
  if (size.ws_row > 0 && lines.size() > size.ws_row) lines.resize(size.ws_row);
  for (std::string& line : lines) {
    if (size.ws_col > 0) line = line.substr(0, size.ws_col - 1);
  }
  fmt::print("\x1b[H{}\x1b[J", absl::StrJoin(lines, "\x1b[K\n"));
  std::fflush(stdout);
}

Result<void> run_top(AdminClient& client, const TopOptions& options) {
  if (options.grouping != "member" &&
      (options.order == "store" || options.order == "latency")) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "--sort {} is measured only for members, not with --by {}",
        options.order, options.grouping);
  }
  if (options.is_json || options.is_once || isatty(STDOUT_FILENO) == 0) {
    ASSIGN_OR_RETURN(const Json report, fetch_report(client, options));
    fmt::print("{}", options.is_json ? format_json(report) + "\n"
                                     : format_report(report, options));
    return {};
  }
  while (true) {
    const Result<Json> report = fetch_report(client, options);
    draw_screen(fmt::format(
        "{}  volume {}, sorted by {}. Ctrl-C exits.\n\n{}",
        absl::FormatTime("%H:%M:%S", absl::Now(), absl::LocalTimeZone()),
        format_json(client.get_config().volume_id), options.order,
        report.has_error() ? report.get_error().message + "\n"
                           : format_report(report.get_value(), options)));
    std::this_thread::sleep_for(
        std::chrono::duration<double>(options.interval_seconds));
  }
}

}  // namespace

void add_top_command(CLI::App& app) {
  const auto options = std::make_shared<TopOptions>();
  CLI::App& command = *app.add_subcommand("top", "Show the busiest members");
  set_admin_action(command, [options](AdminClient& client) {
    return run_top(client, *options);
  });
  command.add_flag("--json", options->is_json, "Print JSON once");
  command.add_flag("--once", options->is_once,
                   "Print once, as when the output is not a terminal");
  command
      .add_option("--interval", options->interval_seconds,
                  "The time between two updates (default: 2)")
      ->type_name("SECONDS")
      ->transform(
          make_seconds_transformer(/*min_seconds=*/0.1, /*max_seconds=*/3600));
  command
      .add_option("--by", options->grouping,
                  "What a row shows (default: member)")
      ->type_name("KEY")
      ->check(CLI::IsMember({"member", "user", "process"}));
  command.add_option("--sort", options->order, "The order (default: bytes)")
      ->type_name("KEY")
      ->check(CLI::IsMember(kSortFields));
  command
      .add_option("--limit", options->limit, "Show at most this many members")
      ->type_name("COUNT");
}

}  // namespace arenafs
