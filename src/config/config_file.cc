#include "config/config_file.h"

#include <absl/time/time.h>

#include <set>
#include <sstream>

#include "config/fence_config.h"
#include "config/local_file.h"
#include "config/table_reader.h"
#include "config/values.h"

namespace arenafs {
namespace {

constexpr uint64_t kMaxVolumeIdLength = 128;
constexpr uint64_t kMinMemoryLimit = 32 * kMiB;

// Reads the server tables, and rejects values that two of them share.
class ServerReader {
 public:
  explicit ServerReader(Config& config) : config_(config) {}

  void read_metadata_server(TableReader& reader) {
    MetadataServerConfig& server = config_.metadata_servers.emplace_back();
    reader.require_keys({"name", "address", "directory"});
    const std::string host = read_identity(reader, server.name, server.address);
    read_storage_path(reader, "directory", host, server.directory);
  }

  void read_block_server(TableReader& reader) {
    BlockServerConfig& server = config_.block_servers.emplace_back();
    reader.require_keys({"name", "address", "luns"});
    const std::string host = read_identity(reader, server.name, server.address);
    read_fence_agent(reader, server.fence_agent);
    for (TableReader& lun_reader : reader.read_tables(
             "luns", {"id", "path", "size", "direct_io", "fence"})) {
      server.luns.push_back(read_lun(lun_reader, host));
      read_fence_method(lun_reader, server.fence_agent, server.luns.back());
    }
  }

  // Requires that every block server has been read.
  void read_standby_luns(TableReader& reader, BlockServerConfig& server) {
    if (!reader.has_key("standby_luns")) return;
    for (TableReader& lun_reader :
         reader.read_tables("standby_luns", {"id", "path"})) {
      lun_reader.require_keys({"id"});
      uint64_t id = 0;
      lun_reader.read_integer("id", kMaxLunCount - 1, id);
      require_unique(lun_reader, "id",
                     fmt::format("standby LUN id {} of {}", id, server.name));
      const LunConfig* lun = find_other_lun(server, static_cast<LunId>(id));
      if (lun == nullptr || lun->fence == FenceMethod::kNone) {
        lun_reader.report_error(
            "id", fmt::format("LUN {} must be in the luns of another block "
                              "server, with a fence method",
                              id));
        continue;
      }
      lun_reader.read_path("path", server.standby_luns.emplace_back(*lun).path);
    }
  }

 private:
  const LunConfig* find_other_lun(const BlockServerConfig& standby,
                                  LunId lun_id) const {
    for (const BlockServerConfig& server : config_.block_servers) {
      for (const LunConfig& lun : server.luns) {
        if (lun.id == lun_id && &server != &standby) return &lun;
      }
    }
    return nullptr;
  }

  // Returns the host of the server.
  std::string read_identity(TableReader& reader, std::string& name,
                            std::string& address) {
    reader.read_string("name", name);
    reader.check_result("name", validate_name(name));
    require_unique(reader, "name", "name " + name);

    reader.read_string("address", address);
    const Result<Endpoint> endpoint = parse_address(address);
    if (!reader.check_result("address", endpoint)) return {};
    const Endpoint& value = endpoint.get_value();
    require_unique(reader, "address",
                   fmt::format("address {}:{}", value.host, value.port));
    return value.host;
  }

  // Servers on different hosts may use the same path.
  void read_storage_path(TableReader& reader, const std::string& key,
                         const std::string& host, std::string& path) {
    reader.read_path(key, path);
    require_unique(reader, key, fmt::format("path {} on host {}", path, host));
  }

  LunConfig read_lun(TableReader& reader, const std::string& host) {
    LunConfig lun;
    reader.require_keys({"id", "path"});
    uint64_t id = 0;
    reader.read_integer("id", kMaxLunCount - 1, id);
    lun.id = static_cast<LunId>(id);
    require_unique(reader, "id", fmt::format("LUN id {}", id));
    read_storage_path(reader, "path", host, lun.path);
    reader.read_boolean("direct_io", lun.direct_io);

    reader.read_size("size", lun.size);
    constexpr uint64_t kMaxLunSize = uint64_t{1} << kLunOffsetBits;
    if (lun.size != 0 &&
        (lun.size <= config_.arena_size || lun.size > kMaxLunSize)) {
      reader.report_error(
          "size",
          fmt::format("{} must exceed arena_size={} and be at most {}",
                      format_size(lun.size), format_size(config_.arena_size),
                      format_size(kMaxLunSize)));
    }
    lun.size = round_down(lun.size, kBlockSize);
    return lun;
  }

  void require_unique(TableReader& reader, const std::string& key,
                      const std::string& description) {
    if (!descriptions_.insert(description).second) {
      reader.report_error(key, "duplicate " + description);
    }
  }

  Config& config_;
  std::set<std::string> descriptions_;
};

void read_servers(TableReader& root, Config& config) {
  ServerReader server_reader(config);
  for (TableReader& reader :
       root.read_tables("metadata_servers", {"name", "address", "directory"})) {
    server_reader.read_metadata_server(reader);
  }
  root.check_result("metadata_servers",
                    validate_replica_count(config.metadata_servers.size()));
  auto readers = root.read_tables(
      "block_servers",
      {"name", "address", "luns", "standby_luns", "fence_agent"});
  for (TableReader& reader : readers) server_reader.read_block_server(reader);
  for (size_t index = 0; index < readers.size(); ++index) {
    server_reader.read_standby_luns(readers[index],
                                    config.block_servers[index]);
  }
}

std::string format_duration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

void read_timers(TableReader& root, TimerConfig& timers) {
  TableReader reader = root.read_table(
      "timers", {"membership_renewal", "membership_lease", "cache_lease",
                 "brake_hold", "operation_timeout", "commit_interval",
                 "failback_delay", "store_epoch_lease"});
  reader.read_duration("membership_renewal", timers.membership_renewal);
  reader.read_duration("membership_lease", timers.membership_lease);
  reader.read_duration("cache_lease", timers.cache_lease);
  reader.read_duration("brake_hold", timers.mass_expiry_delay);
  reader.read_duration("failback_delay", timers.failback_delay);
  reader.read_duration("operation_timeout", timers.operation_timeout);
  reader.read_duration("commit_interval", timers.commit_interval);
  timers.store_epoch_lease =
      std::max(timers.store_epoch_lease, timers.membership_lease);
  reader.read_duration("store_epoch_lease", timers.store_epoch_lease);

  if (timers.membership_lease < 2 * timers.membership_renewal) {
    reader.report_error(
        "membership_lease",
        fmt::format("{} must be at least twice membership_renewal={}",
                    format_duration(timers.membership_lease),
                    format_duration(timers.membership_renewal)));
  }
  if (timers.store_epoch_lease < timers.membership_lease) {
    reader.report_error("store_epoch_lease",
                        fmt::format("{} must be at least membership_lease={}",
                                    format_duration(timers.store_epoch_lease),
                                    format_duration(timers.membership_lease)));
  }
  if (timers.cache_lease > timers.membership_lease) {
    reader.report_error("cache_lease",
                        fmt::format("{} must not exceed membership_lease={}",
                                    format_duration(timers.cache_lease),
                                    format_duration(timers.membership_lease)));
  }
}

void read_kernel_cache_mode(TableReader& reader, KernelCacheMode& mode) {
  std::string name = "directories";
  reader.read_string("kernel_cache", name);
  // "all" is a former mode, which now means the default.
  if (name == "none") {
    mode = KernelCacheMode::kNone;
  } else if (name != "directories" && name != "all") {
    reader.report_error("kernel_cache",
                        R"(expected "none", "directories" or "all")");
  }
}

void read_mount_options(TableReader& root, MountConfig& mount) {
  TableReader reader = root.read_table(
      "mount", {"memory_limit", "kernel_cache", "shared_mmap", "priority"});
  reader.read_boolean("priority", mount.has_priority);
  reader.read_boolean("shared_mmap", mount.shared_mmap);
  read_kernel_cache_mode(reader, mount.kernel_cache);
  reader.read_size("memory_limit", mount.memory_limit);
  mount.is_memory_limit_set = reader.has_key("memory_limit");
  if (mount.memory_limit < kMinMemoryLimit) {
    reader.report_error("memory_limit",
                        fmt::format("{} is below the minimum of {}",
                                    format_size(mount.memory_limit),
                                    format_size(kMinMemoryLimit)));
  }
}

void read_monitoring_options(TableReader& root, MonitoringConfig& monitoring) {
  TableReader reader = root.read_table(
      "monitoring", {"enabled", "host", "metadata_server_port",
                     "block_server_port", "mount_port", "scrubber_port"});
  reader.read_boolean("enabled", monitoring.is_enabled);
  reader.read_string("host", monitoring.host);
  reader.check_result("host", validate_host(monitoring.host));
  const auto read_port = [&](const std::string& key, uint16_t& port) {
    uint64_t value = port;
    reader.read_integer(key, UINT16_MAX, value);
    port = value;
  };
  read_port("metadata_server_port", monitoring.metadata_server_port);
  read_port("block_server_port", monitoring.block_server_port);
  read_port("mount_port", monitoring.mount_port);
  read_port("scrubber_port", monitoring.scrubber_port);
}

std::string quote_string(const std::string& text) {
  std::ostringstream stream;
  stream << toml::toml_formatter(toml::value(text),
                                 toml::format_flags::allow_unicode_strings);
  return stream.str();
}

std::string format_lun_entry(const LunConfig& lun) {
  std::string text = fmt::format("id = {}, path = {}, size = \"{}\"", lun.id,
                                 quote_string(lun.path), format_size(lun.size));
  if (lun.direct_io) text += ", direct_io = true";
  if (lun.fence != FenceMethod::kNone) {
    text += fmt::format(", fence = \"{}\"", get_fence_method_name(lun.fence));
  }
  return fmt::format("  {{ {} }},\n", text);
}

// An empty path stands for that of the LUN's preferred server.
std::string format_standby_luns(const BlockServerConfig& server) {
  if (server.standby_luns.empty()) return "";
  std::string text = "standby_luns = [\n";
  for (const LunConfig& lun : server.standby_luns) {
    text += fmt::format(
        "  {{ id = {}{} }},\n", lun.id,
        lun.path.empty() ? "" : ", path = " + quote_string(lun.path));
  }
  return text + "]\n";
}

std::string format_fence_agent(const FenceAgentConfig& agent) {
  if (agent.program.empty()) return "";
  return fmt::format(
      "fence_agent = {{ program = {}, options_file = {}, timeout = \"{}\" }}\n",
      quote_string(agent.program), quote_string(agent.options_file),
      format_duration(agent.timeout));
}

}  // namespace

Result<Config> parse_config(std::string_view text,
                            const std::filesystem::path& path) {
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path.string(),
                      error.source().begin.line, error.description());
  }

  TableReader::Source source{.path = path};
  TableReader root(
      source, table, "",
      {"volume_id", "key_directory", "arena_size", "metadata_servers",
       "block_servers", "timers", "mount", "monitoring"});
  root.require_keys({"volume_id", "metadata_servers", "block_servers"});

  Config config;
  config.path = path;
  root.read_string("volume_id", config.volume_id);
  if (config.volume_id.size() > kMaxVolumeIdLength) {
    root.report_error("volume_id",
                      fmt::format("longer than {} bytes", kMaxVolumeIdLength));
  }
  config.key_directory = path.parent_path();
  root.read_path("key_directory", config.key_directory);
  root.read_size("arena_size", config.arena_size);
  root.check_result("arena_size", validate_arena_size(config.arena_size));
  read_servers(root, config);
  read_timers(root, config.timers);
  read_mount_options(root, config.mount);
  read_monitoring_options(root, config.monitoring);

  if (source.error.has_value()) return *source.error;
  return config;
}

Result<Config> load_config(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text,
                   read_local_file(path, kMaxConfigFileSize));
  return parse_config(text, std::filesystem::absolute(path));
}

std::string format_config(const Config& config) {
  std::string text = fmt::format(
      "volume_id = {}\nkey_directory = {}\narena_size = \"{}\"\n",
      quote_string(config.volume_id), quote_string(config.key_directory),
      format_size(config.arena_size));
  for (const MetadataServerConfig& server : config.metadata_servers) {
    text += fmt::format(
        "\n[[metadata_servers]]\nname = {}\naddress = {}\ndirectory = {}\n",
        quote_string(server.name), quote_string(server.address),
        quote_string(server.directory));
  }
  for (const BlockServerConfig& server : config.block_servers) {
    text +=
        fmt::format("\n[[block_servers]]\nname = {}\naddress = {}\n",
                    quote_string(server.name), quote_string(server.address));
    text += format_fence_agent(server.fence_agent) + "luns = [\n";
    for (const LunConfig& lun : server.luns) text += format_lun_entry(lun);
    text += "]\n" + format_standby_luns(server);
  }
  const MonitoringConfig& ports = config.monitoring;
  return text + fmt::format(
                    "\n[monitoring]\nmetadata_server_port = "
                    "{}\nblock_server_port = {}\n"
                    "mount_port = {}\nscrubber_port = {}\n",
                    ports.metadata_server_port, ports.block_server_port,
                    ports.mount_port, ports.scrubber_port);
}

}  // namespace arenafs
