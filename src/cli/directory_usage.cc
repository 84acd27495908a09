#include "cli/directory_usage.h"

#include "cli/text_output.h"

namespace arenafs {
namespace {

Json describe_usage(const proto::DirectoryUsage& usage) {
  Json json;
  set_path_field(json, "path", usage.path());
  json.update({{"used_bytes", usage.used_bytes()},
               {"byte_limit",
                usage.has_byte_limit() ? Json(usage.byte_limit()) : Json()},
               {"inode_count", usage.file_count() + usage.directory_count()},
               {"inode_limit",
                usage.has_inode_limit() ? Json(usage.inode_limit()) : Json()},
               {"file_count", usage.file_count()},
               {"directory_count", usage.directory_count()},
               {"snapshot_count", usage.snapshot_count()},
               {"snapshot_bytes", usage.snapshot_bytes()}});
  return json;
}

}  // namespace

void print_usage(const UsageList& usages, bool is_json,
                 const std::map<std::string, uint64_t>& trash_bytes) {
  Json rows = Json::array();
  for (const proto::DirectoryUsage& usage : usages) {
    Json& row = rows.emplace_back(describe_usage(usage));
    if (!trash_bytes.empty()) {
      row["trash_bytes"] = trash_bytes.at(usage.path());
      if (!is_json)
        row["in_trash"] = format_byte_count(trash_bytes.at(usage.path()));
    }
    if (is_json) continue;
    row["path"] = format_json(usage.path());
    row["used"] = format_byte_count(usage.used_bytes());
    row["in_snapshots"] = format_byte_count(usage.snapshot_bytes());
    if (usage.has_byte_limit()) {
      row["byte_limit"] = format_byte_count(usage.byte_limit());
    }
  }
  if (is_json) return fmt::print("{}\n", format_json(rows));
  std::vector<std::string> keys = {"path", "used", "byte_limit", "inode_count",
                                   "inode_limit"};
  if (std::ranges::any_of(usages, &proto::DirectoryUsage::snapshot_count))
    keys.emplace_back("in_snapshots");
  if (!trash_bytes.empty()) keys.emplace_back("in_trash");
  fmt::print("{}", format_table(rows, keys, /*first_numeric_index=*/1));
}

Result<UsageList> fetch_usages(AdminClient& client,
                               proto::QuotaRequest request) {
  proto::MetadataRequest envelope;
  *envelope.mutable_quota() = std::move(request);
  ASSIGN_OR_RETURN(const proto::MetadataResponse response,
                   client.call_leader(envelope));
  const auto& directories = response.quotas().directories();
  return UsageList(directories.begin(), directories.end());
}

}  // namespace arenafs
