// `lun list` and `lun remove`.
#include <fmt/ranges.h>
#include <unistd.h>

#include <map>
#include <memory>
#include <thread>

#include "cli/commands.h"
#include "cli/maintenance_client.h"
#include "cli/temporary_member.h"
#include "cli/text_output.h"
#include "client/extent_mover.h"
#include "config/address_overrides.h"
#include "scrubber/rate_limiter.h"

namespace arenafs {
namespace {

constexpr Duration kProgressInterval = 1s;
constexpr Duration kPassInterval = 200ms;

struct RemovalArguments {
  std::vector<uint32_t> lun_ids;
  uint64_t bytes_per_second = 1'000'000'000;
  bool cancels = false;
};

Result<void> list_luns(AdminClient& client, bool is_json) {
  ASSIGN_OR_RETURN(const proto::Topology topology,
                   MaintenanceClient(client, Duration()).get_topology());
  Json rows = Json::array();
  for (const proto::Lun& lun : topology.luns()) {
    const uint64_t capacity = lun.arena_size() * lun.arena_count();
    Json& row = rows.emplace_back(
        Json{{"id", lun.lun_id()},
             {"server", lun.server_name()},
             {"state", lun.is_draining() ? "removing" : "active"},
             {"capacity_bytes", capacity},
             {"used_bytes", lun.used_bytes()}});
    if (is_json) continue;
    row["capacity"] = format_byte_count(capacity);
    row["used"] = format_byte_count(lun.used_bytes());
    row["use%"] = lun.used_bytes() / divide_rounding_up(capacity, 100);
  }
  fmt::print("{}", is_json ? format_json(rows) + "\n"
                           : format_table(rows,
                                          {"id", "server", "state", "capacity",
                                           "used", "use%"},
                                          /*first_numeric_index=*/3));
  return {};
}

proto::MaintenanceRequest make_removal_request(
    const RemovalArguments& arguments, proto::RemoveLuns::Step step) {
  proto::MaintenanceRequest request;
  request.mutable_remove_luns()->set_step(step);
  request.mutable_remove_luns()->mutable_lun_ids()->Add(
      arguments.lun_ids.begin(), arguments.lun_ids.end());
  return request;
}

uint64_t count_used_bytes(const proto::Topology& topology,
                          const RemovalArguments& arguments) {
  uint64_t byte_count = 0;
  for (const proto::Lun& lun : topology.luns()) {
    if (std::ranges::count(arguments.lun_ids, lun.lun_id()) > 0)
      byte_count += lun.used_bytes();
  }
  return byte_count;
}

// On a terminal, each line replaces the previous one.
void print_progress(uint64_t moved_bytes, uint64_t total_bytes) {
  constexpr uint64_t kBarWidth = 30;
  total_bytes = std::max(total_bytes, moved_bytes);
  const std::string bar(kBarWidth * moved_bytes / total_bytes, '#');
  fmt::print(stderr, "[{:{}}] {} of {}{}", bar, kBarWidth,
             format_byte_count(moved_bytes), format_byte_count(total_bytes),
             isatty(STDERR_FILENO) != 0 ? "\x1b[K\r" : "\n");
}

Task<Result<void>> run_pass(const RemovalArguments& arguments,
                            const proto::Topology& topology, Duration timeout,
                            MoveSummary& summary, Runtime& runtime,
                            Client& member) {
  const uint64_t total_bytes = count_used_bytes(topology, arguments);
  scrubber::RateLimiter limiter(runtime);
  limiter.set_rate(arguments.bytes_per_second, /*is_paused=*/false);
  TimePoint report_time = runtime.get_time() + kProgressInterval;
  const scrubber::RateLimiter::Predicate is_needed = [] { return true; };
  const auto wait_for_turn = [&](uint64_t byte_count) -> Task<void> {
    std::ignore = co_await limiter.acquire_bytes(byte_count, is_needed);
    if (runtime.get_time() < report_time) co_return;
    report_time = runtime.get_time() + kProgressInterval;
    print_progress(summary.moved_bytes, total_bytes);
  };
  for (const proto::Lun& lun : topology.luns()) {
    if (std::ranges::count(arguments.lun_ids, lun.lun_id()) == 0) continue;
    const Result<void> moved = co_await move_lun_extents(
        member, LunId{lun.lun_id()}, timeout, std::ref(wait_for_turn), summary);
    if (!moved.has_error()) continue;
    co_return make_error(
        moved.get_error().code, "cannot move the data of LUN {} on {}: {}",
        lun.lun_id(), lun.server_name(), moved.get_error().message);
  }
  co_return {};
}

Result<void> check_all_movable(const MoveSummary& summary) {
  if (summary.damaged_count > 0) {
    return make_error(
        ErrorCode::kIoError,
        "{} extents are damaged, and all others have moved. `arenafs scrub "
        "findings` names their files: delete those, also from the trash and "
        "the snapshots, and repeat the command",
        summary.damaged_count);
  }
  if (summary.unplaced_count == 0) return {};
  return make_error(ErrorCode::kNoSpace,
                    "{} extents are longer than the free ranges of the other "
                    "LUNs: add a LUN, or delete files and purge the trash, and "
                    "repeat the command",
                    summary.unplaced_count);
}

// Returns the LUNs that would have to take the data, and take no writes now.
std::vector<uint32_t> list_unreachable_luns(MaintenanceClient& client,
                                            const proto::Topology& topology,
                                            const RemovalArguments& arguments) {
  std::map<std::string, proto::BlockServerStatus> statuses;
  std::vector<uint32_t> lun_ids;
  AddressOverrides addresses(client.get_config().block_servers);
  for (const proto::Lun& lun : topology.luns()) {
    if (lun.is_draining() ||
        std::ranges::count(arguments.lun_ids, lun.lun_id()) > 0) {
      continue;
    }
    const auto [status, is_new] = statuses.try_emplace(lun.server_name());
    addresses.forget_addresses(lun.server_name(), lun.former_addresses());
    if (is_new) {
      const Result<proto::BlockServerStatus> probed = client.probe_block_server(
          lun.server_name(),
          addresses.resolve_address(lun.server_name(), lun.server_address()));
      if (!probed.has_error()) status->second = probed.get_value();
    }
    const auto is_writable = [&](const auto& health) {
      return health.lun_id() == lun.lun_id() && health.problem().empty();
    };
    if (std::ranges::none_of(status->second.lun_healths(), is_writable))
      lun_ids.push_back(lun.lun_id());
  }
  return lun_ids;
}

Result<void> start_drain(MaintenanceClient& client,
                         const RemovalArguments& arguments) {
  ASSIGN_OR_RETURN(const proto::Topology topology, client.get_topology());
  const std::vector<uint32_t> lun_ids =
      list_unreachable_luns(client, topology, arguments);
  proto::MetadataRequest request;
  *request.mutable_maintenance() =
      make_removal_request(arguments, proto::RemoveLuns::DRAIN);
  request.mutable_maintenance()
      ->mutable_remove_luns()
      ->mutable_unreachable_lun_ids()
      ->Add(lun_ids.begin(), lun_ids.end());
  RETURN_IF_ERROR(client.get_admin_client().call_leader(request));
  return {};
}

Result<void> cancel_removal(MaintenanceClient& client,
                            const RemovalArguments& arguments) {
  RETURN_IF_ERROR(client.repeat_request(
      make_removal_request(arguments, proto::RemoveLuns::CANCEL)));
  fmt::print(
      "LUN {} take new data again. Moved blocks to which a backup refers stay "
      "withheld until the next backup, and while an earlier one has its "
      "snapshot\n",
      fmt::join(arguments.lun_ids, ", "));
  return {};
}

// A writer can still commit to a LUN until it has released its grant, so the
// passes repeat. `timeout` bounds the time without progress.
Result<void> remove_luns(AdminClient& admin, const RemovalArguments& arguments,
                         Duration timeout) {
  MaintenanceClient first_client(admin, timeout);
  if (arguments.cancels) return cancel_removal(first_client, arguments);
  RETURN_IF_ERROR(first_client.repeat_step(
      [&] { return start_drain(first_client, arguments); }));
  proto::MetadataRequest finish;
  *finish.mutable_maintenance() =
      make_removal_request(arguments, proto::RemoveLuns::FINISH);
  for (bool is_removed = false; !is_removed;) {
    MaintenanceClient client(admin, timeout);
    RETURN_IF_ERROR(client.repeat_step([&]() -> Result<void> {
      ASSIGN_OR_RETURN(const proto::Topology topology, client.get_topology());
      if (count_used_bytes(topology, arguments) > 0) {
        MoveSummary summary;
        Result<void> passed = run_as_member(
            admin, "mover",
            std::bind_front(run_pass, std::cref(arguments), std::cref(topology),
                            timeout, std::ref(summary)));
        // Progress restarts `timeout`.
        if (summary.moved_bytes > 0 &&
            (!passed.has_error() || passed.has_error(ErrorCode::kTimeout))) {
          return {};
        }
        if (passed.has_error()) return passed;
        RETURN_IF_ERROR(check_all_movable(summary));
      }
      std::this_thread::sleep_for(kPassInterval);
      RETURN_IF_ERROR(admin.call_leader(finish));
      is_removed = true;
      return {};
    }));
  }
  fmt::print(
      "Removed LUN {}. Take a backup now: earlier ones refer to them. Then "
      "delete them from the configuration, and restart their block servers\n",
      fmt::join(arguments.lun_ids, ", "));
  return {};
}

}  // namespace

void add_lun_removal_commands(CLI::App& group) {
  set_report_action(*group.add_subcommand("list", "Show the usage of each LUN"),
                    list_luns);
  const auto arguments = std::make_shared<RemovalArguments>();
  CLI::App& command = *group.add_subcommand(
      "remove", "Move the data of LUNs to the others, and remove them");
  set_maintenance_action(command, [arguments](MaintenanceClient& client) {
    return remove_luns(client.get_admin_client(), *arguments,
                       client.get_timeout());
  });
  command.add_option("ID", arguments->lun_ids, "The ids of the LUNs")
      ->type_name("")
      ->required();
  command
      .add_option("--rate", arguments->bytes_per_second,
                  "The bytes moved per second, or 0 for no cap (default: 1GB)")
      ->type_name("SIZE")
      ->transform(make_size_transformer());
  command.add_flag("--cancel", arguments->cancels,
                   "Keep LUNs whose removal has not finished");
}

}  // namespace arenafs
