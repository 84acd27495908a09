#include "config/config_file.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace arenafs {
namespace {

constexpr const char* kPath = "/etc/arenafs/arenafs.toml";
constexpr const char* kText = R"(volume_id = "studio"
arena_size = "64M"
[[metadata_servers]]
name = "meta"
address = "host-a:7400"
directory = "state/../meta/"
[[block_servers]]
name = "block-a"
address = "host-a:7401"
luns = [{ id = 0, path = "/dev/sdb", direct_io = true },
        { id = 1, path = "one.lun", size = "1.5G" }]
[[block_servers]]
name = "block-b"
address = "host-b:7401"
luns = [{ id = 2, path = "/dev/sdb" }]
[timers]
cache_lease = "500ms"
[mount]
memory_limit = 1073741824
kernel_cache = "all"
)";

void expect_sample_servers(const Config& config) {
  EXPECT_EQ(config.volume_id, "studio");
  EXPECT_EQ(config.key_directory, "/etc/arenafs");
  EXPECT_EQ(config.arena_size, 64 * kMiB);
  EXPECT_EQ(config.metadata_servers.at(0).directory, "/etc/arenafs/meta");
  const std::vector<LunConfig>& luns = config.block_servers.at(0).luns;
  EXPECT_TRUE(luns.at(0).direct_io);
  EXPECT_EQ(luns.at(0).size, 0U);
  EXPECT_EQ(luns.at(1).path, "/etc/arenafs/one.lun");
  EXPECT_EQ(luns.at(1).size, 1536 * kMiB);
  EXPECT_EQ(config.block_servers.at(1).luns.at(0).id, LunId{2});
}

TEST(ConfigFileTest, ParsesWithByteOrderMarkAndCarriageReturns) {
  const std::string windows_text =
      "\xEF\xBB\xBF" + absl::StrReplaceAll(kText, {{"\n", "\r\n"}});
  for (const std::string& text : {std::string(kText), windows_text}) {
    const Config config = parse_config(text, kPath).get_value();
    expect_sample_servers(config);
    EXPECT_EQ(config.timers.cache_lease, 500ms);
    EXPECT_EQ(config.timers.membership_lease, 6s);
    EXPECT_EQ(config.mount.memory_limit, kGiB);
    EXPECT_EQ(config.mount.kernel_cache, KernelCacheMode::kDirectories);
  }
}

TEST(ConfigFileTest, FormattedConfigParsesToTheSameValues) {
  Config config = parse_config(kText, kPath).get_value();
  expect_sample_servers(parse_config(format_config(config), kPath).get_value());
  config.key_directory = "/a \"b\"\n\\ \xC3\xA9";
  EXPECT_EQ(
      parse_config(format_config(config), kPath).get_value().key_directory,
      config.key_directory);
}

TEST(ConfigFileTest, FenceKeysSurviveFormatting) {
  const std::string text = absl::StrReplaceAll(
      kText, {{"true", "true, fence = 'agent'"},
              {"name = \"block-a\"",
               "name = 'a'\nfence_agent = { program = '/sbin/fence_ipmilan', "
               "options_file = 'a.options', timeout = '90s' }"}});
  const std::string formatted_text =
      format_config(parse_config(text, kPath).get_value());
  const BlockServerConfig server =
      parse_config(formatted_text, kPath).get_value().block_servers.at(0);
  EXPECT_EQ(server.luns.at(0).fence, FenceMethod::kAgent);
  EXPECT_EQ(server.luns.at(1).fence, FenceMethod::kNone);
  EXPECT_EQ(server.fence_agent.program, "/sbin/fence_ipmilan");
  EXPECT_EQ(server.fence_agent.options_file, "/etc/arenafs/a.options");
  EXPECT_EQ(server.fence_agent.timeout, 90s);
}

TEST(ConfigFileTest, ErrorsNameFileLineAndKey) {
  const struct {
    const char* original;
    const char* replacement;
    const char* expected;
  } cases[] = {
      {"\"studio\"", "studio", "1: Error while parsing"},
      {"\"studio\"", "\"\"", "1: volume_id: expected a non-empty"},
      {"volume_id", "#", "1: volume_id: required key is missing"},
      {"arena_size", "arenasize", "2: arenasize: unknown key"},
      {"64M", "64MB", "2: arena_size: arena size 62500KiB is not a multiple"},
      {"64M", "64Q", "2: arena_size: '64Q' is not a size"},
      {"\"64M\"", "1.5", "2: arena_size: expected a byte count"},
      {"[[metadata_servers]]", "[metadata_servers]",
       "3: metadata_servers: expected one or more [[tables]]"},
      {"[timers]",
       "[[metadata_servers]]\nname='m'\naddress='h:1'\ndirectory='m'\n[timers]",
       "3: metadata_servers: expected 1, 3 or 5 metadata servers, got 2"},
      {"directory =", "#", "3: metadata_servers.directory: required key"},
      {"host-a:7400", "host-a", "5: metadata_servers.address: 'host-a' is not"},
      {"state/", "~/", "6: metadata_servers.directory: '~' is not expanded"},
      {"block-a", "meta", "8: block_servers.name: duplicate name meta"},
      {"host-a:7401", "HOST-A:07400", "9: block_servers.address: duplicate"},
      {"true", "\"yes\"", "10: block_servers.luns.direct_io: expected true"},
      {"true", "true, fence = 'ipmi'",
       "10: block_servers.luns.fence: 'ipmi' is not a method"},
      {"true", "false, fence = 'scsi'",
       "10: block_servers.luns.fence: 'scsi' requires direct_io"},
      {"true", "true, fence = 'agent'",
       "10: block_servers.luns.fence: 'agent' requires the server's"},
      {"[timers]", "fence_agent = { program = 'a' }\n[timers]",
       "16: block_servers.fence_agent.options_file: required key"},
      {"1.5G", "1M", "11: block_servers.luns.size: 1MiB must exceed"},
      {"one.lun", "/dev//sdb", "11: block_servers.luns.path: duplicate path"},
      {"id = 2", "id = 1", "15: block_servers.luns.id: duplicate LUN id 1"},
      {"id = 2", "id = 4096", "15: block_servers.luns.id: 4096 is not between"},
      {"{ id = 2, path = \"/dev/sdb\" }", "", "15: block_servers.luns: expect"},
      {"\"500ms\"", "500", "17: timers.cache_lease: expected a quoted"},
      {"500ms", "7s", "17: timers.cache_lease: 7s must not exceed"},
      {"cache_lease", "membership_lease",
       "17: timers.membership_lease: 500ms must be at least twice"},
      {"1073741824", "-1", "19: mount.memory_limit: '-1' is not a size"},
      {"1073741824", "512", "19: mount.memory_limit: 512B is below"},
      {"\"all\"", "\"yes\"", "20: mount.kernel_cache: expected"},
      {"[mount]", "[monitoring]\nhost = 'a:80'\n[mount]",
       "19: monitoring.host: 'a:80' is not a host"},
      {"[mount]", "[monitoring]\nmount_port = 65536\n[mount]",
       "19: monitoring.mount_port: 65536 is not between"},
  };
  for (const auto& [original, replacement, expected] : cases) {
    const Result<Config> config = parse_config(
        absl::StrReplaceAll(kText, {{original, replacement}}), kPath);
    ASSERT_TRUE(config.has_error()) << expected;
    EXPECT_THAT(config.get_error().message,
                testing::StartsWith(fmt::format("{}:{}", kPath, expected)));
  }
}

}  // namespace
}  // namespace arenafs
