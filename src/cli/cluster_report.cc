#include "cli/cluster_report.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "cli/text_output.h"
#include "monitoring/activity.h"
#include "monitoring/role_state.h"
#include "protocol/member_name.h"

namespace arenafs {
namespace {

Json describe_counters(
    const google::protobuf::Map<std::string, uint64_t>& counters) {
  return std::map<std::string, uint64_t>(counters.begin(), counters.end());
}

Json describe_optional(const std::string& text) {
  return text.empty() ? Json() : Json(text);
}

Json describe_replica(const MetadataServerConfig& server,
                      const Result<proto::ReplicaStatus>& status) {
  Json json = {{"name", server.name},
               {"address", server.address},
               {"state", get_replica_state(status)},
               {"problem", get_replica_problem(status)}};
  if (status.has_error()) return json;
  json["metrics_address"] =
      describe_optional(status.get_value().metrics_address());
  json["version"] = describe_optional(status.get_value().version());
  json["term"] = status.get_value().term();
  json["applied_index"] = status.get_value().applied_index();
  json["counters"] = describe_counters(status.get_value().counters());
  return json;
}

std::string get_load_name(const proto::BlockServerStatus& status) {
  bool is_saturated = false;
  for (const auto& lun : status.lun_healths()) {
    if (lun.avoiding_mount_count() > 0 || lun.has_slow_storage()) return "slow";
    is_saturated |= lun.is_saturated();
  }
  return is_saturated ? "saturated" : "normal";
}

Json describe_block_server(const BlockServerConfig& server,
                           const Result<proto::BlockServerStatus>& result) {
  Json json = {{"name", server.name}, {"address", server.address}};
  if (result.has_error()) {
    json["state"] = "unreachable";
    json["problem"] = result.get_error().message;
    return json;
  }
  const proto::BlockServerStatus& status = result.get_value();
  const std::set<uint32_t> open_lun_ids(status.open_lun_ids().begin(),
                                        status.open_lun_ids().end());
  std::vector<uint32_t> closed_lun_ids;
  std::set<uint32_t> standby_lun_ids;
  for (const auto& health : status.lun_healths()) {
    if (health.problem().empty() && !open_lun_ids.contains(health.lun_id())) {
      standby_lun_ids.insert(health.lun_id());
    }
  }
  for (const auto* luns : {&server.luns, &server.standby_luns}) {
    for (const LunConfig& lun : *luns) {
      if (!open_lun_ids.contains(to_integer(lun.id)) &&
          !standby_lun_ids.contains(to_integer(lun.id))) {
        closed_lun_ids.push_back(to_integer(lun.id));
      }
    }
  }
  json["standby_lun_ids"] = standby_lun_ids;
  json["state"] = closed_lun_ids.empty() ? "open" : "closed";
  json["problem"] =
      closed_lun_ids.empty()
          ? ""
          : fmt::format("closed LUNs: {}", fmt::join(closed_lun_ids, ", "));
  json["load"] = get_load_name(status);
  json["lun_problems"] = describe_lun_problems(status);
  json["metrics_address"] = describe_optional(status.metrics_address());
  json["version"] = describe_optional(status.version());
  json["open_lun_ids"] = open_lun_ids;
  json["rejected_write_count"] = status.rejected_write_count();
  json["counters"] = describe_counters(status.counters());
  return json;
}

// A malformed report counts as an empty one.
proto::MemberActivity parse_activity(const proto::MemberStatus& member) {
  proto::MemberActivity activity;
  if (!activity.ParseFromString(member.activity()) ||
      !std::ranges::all_of(activity.metrics_address() + activity.version(),
                           absl::ascii_isgraph)) {
    activity.Clear();
  }
  return activity;
}

// A responsive member renews at least twice per lease.
bool has_recent_report(const proto::ClusterStatus& status,
                       const proto::MemberStatus& member) {
  return member.renewal_age_ns() < status.membership_lease_ns() / 3 * 2;
}

Json describe_member(const proto::ClusterStatus& status,
                     const proto::MemberStatus& member) {
  const uint64_t lease_ns = status.membership_lease_ns();
  const uint64_t remaining_ns =
      member.state() == proto::MemberStatus::LIVE
          ? lease_ns - std::min(lease_ns, member.renewal_age_ns())
          : 0;
  const proto::MemberActivity activity = parse_activity(member);
  return {{"name", member.name()},
          {"role", get_role_name(Role{member.role()})},
          {"state", get_member_state_name(member.state())},
          {"generation", member.generation()},
          {"lease_remaining_seconds", std::round(remaining_ns / 1e6) / 1e3},
          {"arena_count", member.arena_count()},
          {"write_lease_count", member.write_lease_count()},
          {"locked_inode_count", member.locked_inode_count()},
          {"version", describe_optional(activity.version())},
          {"metrics_address", describe_optional(activity.metrics_address())}};
}

Json describe_quantile(const ActivityRates::Latencies& latencies,
                       double fraction) {
  const std::optional<double> seconds = estimate_quantile(latencies, fraction);
  return seconds ? Json(std::round(*seconds * 1e6) / 1e6) : Json();
}

Json describe_rates(const ActivityRates& rates) {
  const auto round_rate = [](double rate) {
    return std::round(rate * 10) / 10;
  };
  return {{"read_bytes_per_second", round_rate(rates.read_bytes)},
          {"written_bytes_per_second", round_rate(rates.written_bytes)},
          {"operations_per_second", round_rate(rates.operation_count)},
          {"cache_hits_per_second", round_rate(rates.cache_hit_count)},
          {"queries_per_second", round_rate(rates.query_count)},
          {"mutations_per_second", round_rate(rates.mutation_count)},
          {"metadata_p50_seconds",
           describe_quantile(rates.metadata_latencies, 0.5)},
          {"metadata_p99_seconds",
           describe_quantile(rates.metadata_latencies, 0.99)},
          {"data_p50_seconds", describe_quantile(rates.data_latencies, 0.5)},
          {"data_p99_seconds", describe_quantile(rates.data_latencies, 0.99)}};
}

Json describe_event(const proto::Event& event) {
  Json json = {
      {"kind", absl::AsciiStrToLower(proto::Event::Kind_Name(event.kind()))},
      {"time", format_timestamp(event.time())},
      {"member", event.member_name()},
      {"generation", event.generation()},
      {"cause", event.cause()}};
  if (event.kind() != proto::Event::FENCE) {
    set_path_field(json, "path", event.path());
  } else if (event.has_confirmation_time()) {
    json["confirmation_time"] = format_timestamp(event.confirmation_time());
  } else {
    json["confirmation_time"] = nullptr;
  }
  return json;
}

}  // namespace

Result<proto::ClusterStatus> fetch_cluster_status(AdminClient& client) {
  proto::MetadataRequest request;
  request.mutable_get_status();
  ASSIGN_OR_RETURN(proto::MetadataResponse response,
                   client.call_leader(request));
  // Such a name never joins again.
  const auto has_ended = [](const proto::MemberStatus& member) {
    return (member.state() == proto::MemberStatus::LEFT ||
            member.state() == proto::MemberStatus::FENCED) &&
           is_temporary_member_name(member.name());
  };
  auto& members = *response.mutable_status()->mutable_members();
  members.erase(std::remove_if(members.begin(), members.end(), has_ended),
                members.end());
  return std::move(*response.mutable_status());
}

Json describe_store(const proto::ClusterStatus& status) {
  Json json = {{"leader", status.leader()},
               {"term", status.term()},
               {"capacity_bytes", status.usage().capacity_bytes()},
               {"free_bytes", status.usage().free_bytes()},
               {"withheld_bytes", status.usage().withheld_bytes()},
               {"trash_bytes", status.usage().trash_bytes()},
               {"trash_entry_count", status.usage().trash_entry_count()},
               {"snapshot_bytes", status.usage().snapshot_bytes()},
               {"snapshot_count", status.usage().snapshot_count()},
               {"inode_count", status.usage().inode_count()},
               {"fence_count", status.fence_count()},
               {"failed_close_count", status.failed_close_count()},
               {"members", Json::array()},
               {"luns", Json::array()}};
  for (const proto::MemberStatus& member : status.members()) {
    json["members"].push_back(describe_member(status, member));
  }
  for (const proto::Lun& lun : status.luns()) {
    std::set<std::string> unfenced_names;
    for (const proto::UnfencedWriter& writer : lun.unfenced_writers()) {
      const std::string& name = writer.path().server_name();
      unfenced_names.insert(name.empty() ? "earlier servers" : name);
    }
    json["luns"].push_back({{"id", lun.lun_id()},
                            {"unfenced_servers", unfenced_names},
                            {"server", lun.server_name()},
                            {"arena_size", lun.arena_size()},
                            {"arena_count", lun.arena_count()},
                            {"incarnation", lun.incarnation()}});
  }
  return json;
}

Json describe_servers(AdminClient& client) {
  const ServerStatuses statuses = client.probe_servers();
  const Config& config = client.get_known_servers();
  Json report;
  for (size_t index = 0; index < statuses.replicas.size(); ++index) {
    report["metadata_servers"].push_back(describe_replica(
        config.metadata_servers[index], statuses.replicas[index]));
  }
  uint64_t rejected_write_count = 0;
  for (size_t index = 0; index < statuses.block_servers.size(); ++index) {
    const Json server = describe_block_server(config.block_servers[index],
                                              statuses.block_servers[index]);
    rejected_write_count += server.value("rejected_write_count", uint64_t{0});
    report["block_servers"].push_back(server);
  }
  report["rejected_write_count"] = rejected_write_count;
  return report;
}

Json describe_activity(const proto::ClusterStatus& status) {
  ActivityRates mount_rates;
  ActivityRates scrubber_rates;
  Json members = Json::array();
  for (const proto::MemberStatus& member : status.members()) {
    const proto::MemberActivity activity = parse_activity(member);
    ActivityRates rates;
    if (has_recent_report(status, member)) {
      rates.add_activity(activity);
      (Role{member.role()} == Role::kScrubber ? scrubber_rates : mount_rates)
          .add_activity(activity);
    }
    Json json = describe_member(status, member);
    json.update(describe_rates(rates));
    json["total_read_bytes"] = activity.total_read_bytes();
    json["total_written_bytes"] = activity.total_written_bytes();
    members.push_back(std::move(json));
  }
  Json totals = describe_rates(mount_rates);
  totals["scrubbed_bytes_per_second"] = std::round(scrubber_rates.read_bytes);
  return {{"totals", std::move(totals)}, {"members", std::move(members)}};
}

Json describe_callers(const proto::ClusterStatus& status, bool is_by_process) {
  Json callers = Json::array();
  std::map<uint32_t, size_t> user_indexes;
  for (const proto::MemberStatus& member : status.members()) {
    const proto::MemberActivity activity = parse_activity(member);
    if (!has_recent_report(status, member) || activity.interval_ns() == 0)
      continue;
    for (const proto::CallerActivity& caller :
         is_by_process ? activity.processes() : activity.users()) {
      const size_t index =
          is_by_process ? callers.size()
                        : user_indexes.emplace(caller.uid(), callers.size())
                              .first->second;
      Json& json = callers[index];
      json["user"] = get_user_name(caller.uid());
      json["uid"] = caller.uid();
      if (is_by_process) {
        json["member"] = member.name();
        json["pid"] = caller.pid() == 0 ? Json() : Json(caller.pid());
        json["command"] = caller.command();
      } else {
        json["member_count"] = json.value("member_count", 0) + 1;
      }
      const auto add_rate = [&](const char* key, uint64_t count) {
        json[key] = json.value(key, 0.0) +
                    std::round(1e9 * static_cast<double>(count) /
                               static_cast<double>(activity.interval_ns()));
      };
      add_rate("read_bytes_per_second", caller.read_bytes());
      add_rate("written_bytes_per_second", caller.written_bytes());
      add_rate("operations_per_second", caller.operation_count());
    }
  }
  return callers;
}

Result<EventReport> fetch_events(AdminClient& client,
                                 uint32_t max_count_per_class) {
  proto::MetadataRequest request;
  proto::ListEvents& listing = *request.mutable_list_events();
  listing.set_max_count_per_class(max_count_per_class);
  EventReport report;
  do {
    ASSIGN_OR_RETURN(const proto::MetadataResponse response,
                     client.call_leader(request));
    for (const proto::Event& event : response.events().events()) {
      report.events.push_back(describe_event(event));
    }
    report.discarded_count = response.events().discarded_count();
    listing.set_first_event_id(response.events().next_event_id());
  } while (listing.first_event_id() != 0);
  return report;
}

}  // namespace arenafs
