#include <absl/strings/str_join.h>
#include <sys/stat.h>

#include <memory>
#include <set>

#include "cli/commands.h"
#include "cli/text_output.h"
#include "cli/volume_path.h"
#include "protocol/limits.h"
#include "protocol/page_lease.h"

namespace arenafs {
namespace {

constexpr int kMaxAttemptCount = 5;
constexpr size_t kMaxPrintedExtentCount = 20;

// Adds the remaining pages of slices. False if the file has changed meanwhile.
Result<bool> complete_extent_map(AdminClient& client, proto::InodeInfo& info) {
  while (info.has_extent_map() &&
         info.extent_map().end_offset() < kMaxFileSize) {
    ASSIGN_OR_RETURN(
        const proto::InodeInfo page,
        fetch_inode_info(client, info.path(), info.extent_map().end_offset()));
    if (page.attributes().inode_id() != info.attributes().inode_id() ||
        page.attributes().data_version() != info.attributes().data_version()) {
      return false;
    }
    info.mutable_extent_map()->MergeFrom(page.extent_map());
    info.mutable_damaged_addresses()->MergeFrom(page.damaged_addresses());
  }
  return true;
}

const char* get_type_name(uint32_t mode) {
  if (S_ISREG(mode)) return "file";
  if (S_ISDIR(mode)) return "directory";
  if (S_ISLNK(mode)) return "symlink";
  if (S_ISFIFO(mode)) return "fifo";
  return S_ISSOCK(mode) ? "socket" : "device";
}

Json describe_holder(const proto::InodeInfo::Holder& holder) {
  return {{"member", holder.name()}, {"generation", holder.generation()}};
}

Json describe_lock(const proto::InodeInfo::HeldLock& held) {
  const proto::FileLock& lock = held.lock();
  Json json = describe_holder(held.holder());
  const char* kind = lock.is_flock() ? "flock" : "record";
  json.update(
      {{"kind", is_page_lease_request(lock) ? "page_lease" : kind},
       {"type",
        lock.type() == proto::FileLock::EXCLUSIVE ? "exclusive" : "shared"},
       {"pid", lock.pid()},
       {"first_offset", lock.first_offset()},
       {"last_offset",
        lock.last_offset() >= INT64_MAX ? Json() : Json(lock.last_offset())}});
  return json;
}

Json describe_extents(const proto::InodeInfo& info) {
  const std::set<uint64_t> damaged_addresses(info.damaged_addresses().begin(),
                                             info.damaged_addresses().end());
  Json extents = Json::array();
  for (const proto::Slice& slice : info.extent_map().slices()) {
    const uint64_t address = slice.extent().address();
    extents.push_back(
        {{"offset", slice.file_offset()},
         {"length", slice.length()},
         {"lun_id", to_integer(get_lun_id(address))},
         {"lun_offset", get_lun_offset(address) + slice.extent_offset()},
         {"has_finding", damaged_addresses.contains(address)}});
  }
  return extents;
}

Json describe_inode(const proto::InodeInfo& info) {
  const proto::Attributes& attributes = info.attributes();
  Json json;
  set_path_field(json, "path", info.path());
  json.update({{"inode", attributes.inode_id()},
               {"type", get_type_name(attributes.mode())},
               {"mode", fmt::format("{:04o}", attributes.mode() & ALLPERMS)},
               {"uid", attributes.uid()},
               {"gid", attributes.gid()},
               {"link_count", attributes.link_count()},
               {"size", attributes.size()},
               {"mapped_bytes", attributes.mapped_bytes()},
               {"modification_time",
                format_timestamp(attributes.modification_time())}});
  if (S_ISLNK(attributes.mode()))
    set_path_field(json, "target", info.symlink_target());
  json["write_lease"] = info.has_write_lease_holder()
                            ? describe_holder(info.write_lease_holder())
                            : Json();
  json["cache_leases"] = Json::array();
  for (const proto::InodeInfo::Holder& holder : info.cache_lease_holders()) {
    json["cache_leases"].push_back(describe_holder(holder));
  }
  json["locks"] = Json::array();
  for (const proto::InodeInfo::HeldLock& held : info.locks()) {
    json["locks"].push_back(describe_lock(held));
  }
  json["extents"] = describe_extents(info);
  return json;
}

std::string format_holders(const Json& holders) {
  if (holders.empty()) return "none";
  return absl::StrJoin(holders, " ", [](std::string* text, const Json& holder) {
    *text += holder.at("member").get<std::string>();
  });
}

void print_extents(Json extents) {
  const size_t omitted_count =
      extents.size() - std::min(extents.size(), kMaxPrintedExtentCount);
  extents.erase(extents.end() - omitted_count, extents.end());
  fmt::print("\n{}", format_table(extents,
                                  {"offset", "length", "lun_id", "lun_offset",
                                   "has_finding"},
                                  /*first_numeric_index=*/0));
  if (omitted_count > 0)
    fmt::print("and {} more: --json lists all\n", omitted_count);
}

void print_inode(const Json& inode) {
  const auto get_text = [&](const char* key) {
    return inode.at(key).get<std::string>();
  };
  const auto get_number = [&](const char* key) {
    return inode.at(key).get<uint64_t>();
  };
  fmt::print("Path:          {}\n", format_json(inode.at("path")));
  if (inode.contains("target")) {
    fmt::print("Target:        {}\n", format_json(inode.at("target")));
  }
  fmt::print("Inode:         {}, {}, mode {}, uid {}, gid {}, links {}\n",
             get_number("inode"), get_text("type"), get_text("mode"),
             get_number("uid"), get_number("gid"), get_number("link_count"));
  if (get_text("type") == "file") {
    fmt::print("Size:          {} bytes, {} without holes\n",
               get_number("size"), get_number("mapped_bytes"));
    fmt::print("Extents:       {}\n", inode.at("extents").size());
  }
  fmt::print("Modified:      {}\n", get_text("modification_time"));
  const Json& write_lease = inode.at("write_lease");
  fmt::print("Write lease:   {}\n",
             write_lease.is_null()
                 ? "none"
                 : format_holders(Json::array({write_lease})));
  fmt::print("Cache leases:  {}\n", format_holders(inode.at("cache_leases")));
  fmt::print("Locks:         {}\n", inode.at("locks").size());
  if (!inode.at("locks").empty()) {
    fmt::print("\n{}", format_table(inode.at("locks"),
                                    {"member", "kind", "type", "pid",
                                     "first_offset", "last_offset"},
                                    /*first_numeric_index=*/3));
  }
  if (!inode.at("extents").empty()) print_extents(inode.at("extents"));
}

Result<void> run_info(AdminClient& client, const std::string& path,
                      bool is_json) {
  proto::InodeInfo info;
  bool is_complete = false;
  for (int count = 0; count < kMaxAttemptCount && !is_complete; ++count) {
    ASSIGN_OR_RETURN(info, inspect_any_path(client, path));
    ASSIGN_OR_RETURN(is_complete, complete_extent_map(client, info));
  }
  Json inode = describe_inode(info);
  inode["has_all_extents"] = is_complete;
  if (is_json) {
    fmt::print("{}\n", format_json(inode));
    return {};
  }
  print_inode(inode);
  if (!is_complete)
    fmt::print(
        "The file keeps changing, so only its first extents are counted.\n");
  return {};
}

}  // namespace

void add_info_command(CLI::App& app) {
  const auto path = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand(
      "info", "Show the extents, leases and locks of a file");
  set_report_action(command, [path](AdminClient& client, bool is_json) {
    return run_info(client, *path, is_json);
  });
  command
      .add_option("PATH", *path,
                  "Inside a mount, or from the root of the file system")
      ->type_name("")
      ->required();
}

}  // namespace arenafs
