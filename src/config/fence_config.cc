#include "config/fence_config.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "config/table_reader.h"

namespace arenafs {
namespace {

// Indexed by FenceMethod.
constexpr std::array<std::string_view, 5> kFenceMethodNames{
    "none", "process", "scsi", "nvme", "agent"};

}  // namespace

std::string_view get_fence_method_name(FenceMethod method) {
  return kFenceMethodNames.at(static_cast<size_t>(method));
}

void read_fence_agent(TableReader& server_reader, FenceAgentConfig& agent) {
  if (!server_reader.has_key("fence_agent")) return;
  TableReader reader = server_reader.read_table(
      "fence_agent", {"program", "options_file", "timeout"});
  reader.require_keys({"program", "options_file"});
  reader.read_path("program", agent.program);
  reader.read_path("options_file", agent.options_file);
  reader.read_duration("timeout", agent.timeout);
}

void read_fence_method(TableReader& lun_reader, const FenceAgentConfig& agent,
                       LunConfig& lun) {
  std::string name = "none";
  lun_reader.read_string("fence", name);
  const auto* const match = std::ranges::find(kFenceMethodNames, name);
  if (match == kFenceMethodNames.end()) {
    lun_reader.report_error(
        "fence", fmt::format("'{}' is not a method: expected one of {}", name,
                             fmt::join(kFenceMethodNames, ", ")));
    return;
  }
  lun.fence = static_cast<FenceMethod>(match - kFenceMethodNames.begin());
  if (lun.fence == FenceMethod::kNone || lun.fence == FenceMethod::kProcess) {
    return;
  }
  if (!lun.direct_io) {
    lun_reader.report_error(
        "fence", fmt::format("'{}' requires direct_io = true, because hosts do "
                             "not share a page cache",
                             name));
  }
  if (lun.fence == FenceMethod::kAgent && agent.program.empty()) {
    lun_reader.report_error("fence",
                            "'agent' requires the server's fence_agent");
  }
}

}  // namespace arenafs
