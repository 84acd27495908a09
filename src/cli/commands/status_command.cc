#include <fmt/format.h>

#include "cli/cluster_report.h"
#include "cli/commands.h"
#include "cli/text_output.h"

namespace arenafs {
namespace {

std::set<uint32_t> list_luns_without_standby(const Json& report) {
  std::set<uint32_t> lun_ids;
  for (const Json& lun : report.value("luns", Json::array())) {
    lun_ids.insert(lun.at("id").get<uint32_t>());
  }
  for (const Json& server : report.at("block_servers")) {
    for (const Json& lun_id : server.value("standby_lun_ids", Json::array())) {
      lun_ids.erase(lun_id.get<uint32_t>());
    }
  }
  return lun_ids;
}

void print_report(const Json& report) {
  const auto get_gibibytes = [&](const char* key) {
    return report.at(key).get<double>() / kGiB;
  };
  fmt::print("Leader:           {}\n", report.at("leader").get<std::string>());
  fmt::print("Free:             {:.2f} of {:.2f} GiB\n",
             get_gibibytes("free_bytes"), get_gibibytes("capacity_bytes"));
  if (report.at("withheld_bytes") != 0) {
    fmt::print(
        "Withheld:         {:.2f} GiB, see `arenafs lun move --reuse-space`, "
        "or take a backup after `lun remove --cancel`\n",
        get_gibibytes("withheld_bytes"));
  }
  if (report.at("trash_entry_count") != 0) {
    fmt::print(
        "Trash:            {} entries in {:.2f} GiB, which count as free\n",
        report.at("trash_entry_count").dump(), get_gibibytes("trash_bytes"));
  }
  if (report.at("snapshot_count") != 0) {
    fmt::print("Snapshots:        {}, which alone hold {:.2f} GiB\n",
               report.at("snapshot_count").dump(),
               get_gibibytes("snapshot_bytes"));
  }
  for (const Json& lun : report.at("luns")) {
    for (const Json& name : lun.at("unfenced_servers")) {
      fmt::print("Not fenced yet:   {} on LUN {}\n", name.get<std::string>(),
                 lun.at("id").dump());
    }
  }
  const std::set<uint32_t> unprotected_ids = list_luns_without_standby(report);
  if (!unprotected_ids.empty()) {
    fmt::print("No standby:       LUN {}\n", fmt::join(unprotected_ids, ", "));
  }
  fmt::print("Inodes:           {}\n", report.at("inode_count").dump());
  fmt::print("Fences:           {}\n", report.at("fence_count").dump());
  fmt::print("Failed closes:    {}\n", report.at("failed_close_count").dump());
  fmt::print("Rejected writes:  {}\n",
             report.at("rejected_write_count").dump());
  Json servers = report.at("metadata_servers");
  for (Json server : report.at("block_servers")) {
    const std::string lun_problems = server.value("lun_problems", "");
    if (!lun_problems.empty()) server["problem"] = lun_problems;
    const std::string load = server.value("load", "normal");
    if (load != "normal") {
      const std::string problem = server.at("problem");
      server["problem"] =
          problem.empty() ? load : fmt::format("{}; {}", load, problem);
    }
    servers.push_back(std::move(server));
  }
  // An unreachable server has none.
  for (Json& server : servers) server.emplace("version", nullptr);
  fmt::print(
      "\n{}\n{}",
      format_table(servers, {"name", "address", "state", "version", "problem"}),
      format_table(report.at("members"),
                   {"name", "state", "generation", "arena_count", "version",
                    "metrics_address"}));
}

Result<void> run_status(AdminClient& client, bool is_json) {
  Result<proto::ClusterStatus> status = fetch_cluster_status(client);
  if (!status.has_error()) {
    const Result<void> updated = client.update_known_servers();
    if (updated.has_error()) status = updated.get_error();
  }
  if (status.has_error() && !is_json) return status.get_error();

  Json report = status.has_error() ? Json{{"leader", nullptr}}
                                   : describe_store(status.get_value());
  report.update(describe_servers(client));
  if (is_json) {
    report["lun_ids_without_standby"] = list_luns_without_standby(report);
    fmt::print("{}\n", format_json(report));
  } else {
    print_report(report);
  }
  if (status.has_error()) return status.get_error();
  return {};
}

}  // namespace

void add_status_command(CLI::App& app) {
  set_report_action(
      *app.add_subcommand("status",
                          "Show the servers, the members and the free space"),
      run_status);
}

}  // namespace arenafs
