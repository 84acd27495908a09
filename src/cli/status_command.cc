#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <map>
#include <memory>

#include "cli/admin_client.h"
#include "cli/commands.h"

namespace arenafs {
namespace {

Json describe_counters(
    const google::protobuf::Map<std::string, uint64_t>& counters) {
  return std::map<std::string, uint64_t>(counters.begin(), counters.end());
}

Json describe_replica(const MetadataServerConfig& server,
                      const Result<proto::ReplicaStatus>& status) {
  Json json = {{"name", server.name},
               {"address", server.address},
               {"state", get_replica_state(status)},
               {"problem", get_replica_problem(status)}};
  if (status.has_error()) return json;
  json["term"] = status.get_value().term();
  json["applied_index"] = status.get_value().applied_index();
  json["counters"] = describe_counters(status.get_value().counters());
  return json;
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
  for (const LunConfig& lun : server.luns) {
    if (!open_lun_ids.contains(to_integer(lun.id))) {
      closed_lun_ids.push_back(to_integer(lun.id));
    }
  }
  json["state"] = closed_lun_ids.empty() ? "open" : "closed";
  json["problem"] =
      closed_lun_ids.empty()
          ? ""
          : fmt::format("closed LUNs: {}", fmt::join(closed_lun_ids, ", "));
  json["open_lun_ids"] = open_lun_ids;
  json["rejected_write_count"] = status.rejected_write_count();
  json["counters"] = describe_counters(status.counters());
  return json;
}

Json describe_store(const proto::ClusterStatus& status) {
  Json json = {{"leader", status.leader()},
               {"term", status.term()},
               {"capacity_bytes", status.usage().capacity_bytes()},
               {"free_bytes", status.usage().free_bytes()},
               {"inode_count", status.usage().inode_count()},
               {"fence_count", status.fence_count()},
               {"members", Json::array()},
               {"luns", Json::array()}};
  for (const proto::MemberStatus& member : status.members()) {
    json["members"].push_back(
        {{"name", member.name()},
         {"state", absl::AsciiStrToLower(
                       proto::MemberStatus::State_Name(member.state()))},
         {"generation", member.generation()},
         {"arena_count", member.arena_count()}});
  }
  for (const proto::Lun& lun : status.luns()) {
    json["luns"].push_back({{"id", lun.lun_id()},
                            {"server", lun.server_name()},
                            {"arena_size", lun.arena_size()},
                            {"arena_count", lun.arena_count()},
                            {"incarnation", lun.incarnation()}});
  }
  return json;
}

void add_servers(const Config& config, const ServerStatuses& statuses,
                 Json& report) {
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
}

// Prints the fields `keys` of each of `rows` in aligned columns.
void print_table(const Json& rows, const std::vector<std::string>& keys) {
  std::vector<std::string> lines(rows.size() + 1);
  for (const std::string& key : keys) {
    size_t width = 0;
    for (const std::string& line : lines) width = std::max(width, line.size());
    for (std::string& line : lines)
      line.resize(width == 0 ? 0 : width + 2, ' ');
    lines[0] += absl::AsciiStrToUpper(key);
    for (size_t index = 0; index < rows.size(); ++index) {
      const Json& value = rows[index].at(key);
      lines[index + 1] +=
          value.is_string() ? value.get<std::string>() : value.dump();
    }
  }
  fmt::print("\n");
  for (std::string& line : lines) {
    absl::StripTrailingAsciiWhitespace(&line);
    fmt::print("{}\n", line);
  }
}

void print_report(const Json& report) {
  const auto get_gibibytes = [&](const char* key) {
    return report.at(key).get<double>() / kGiB;
  };
  fmt::print("Leader:           {}\n", report.at("leader").get<std::string>());
  fmt::print("Free:             {:.2f} of {:.2f} GiB\n",
             get_gibibytes("free_bytes"), get_gibibytes("capacity_bytes"));
  fmt::print("Inodes:           {}\n", report.at("inode_count").dump());
  fmt::print("Fences:           {}\n", report.at("fence_count").dump());
  fmt::print("Rejected writes:  {}\n",
             report.at("rejected_write_count").dump());
  Json servers = report.at("metadata_servers");
  for (const Json& server : report.at("block_servers"))
    servers.push_back(server);
  print_table(servers, {"name", "address", "state", "problem"});
  print_table(report.at("members"),
              {"name", "state", "generation", "arena_count"});
}

Result<void> run_status(AdminClient& client, bool is_json) {
  proto::MetadataRequest request;
  request.mutable_get_status();
  const Result<proto::MetadataResponse> response = client.call_leader(request);
  if (response.has_error() && !is_json) return response.get_error();

  Json report = response.has_error()
                    ? Json{{"leader", nullptr}}
                    : describe_store(response.get_value().status());
  add_servers(client.get_config(), client.probe_servers(), report);
  if (is_json) {
    fmt::print("{}\n", format_json(report));
  } else {
    print_report(report);
  }
  if (response.has_error()) return response.get_error();
  return {};
}

}  // namespace

void add_status_command(CLI::App& app) {
  const auto is_json = std::make_shared<bool>();
  CLI::App& command = *app.add_subcommand(
      "status", "Show the servers, the members and the free space");
  set_admin_action(command, [is_json](AdminClient& client) {
    return run_status(client, *is_json);
  });
  command.add_flag("--json", *is_json, "Print JSON");
}

}  // namespace arenafs
