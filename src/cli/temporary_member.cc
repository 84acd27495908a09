#include "cli/temporary_member.h"

#include <spdlog/spdlog.h>

#include "cli/cluster_report.h"
#include "cli/key_file.h"

namespace arenafs {
namespace {

// A join fences a live member of the same name.
Result<std::string> choose_member_name(AdminClient& client,
                                       std::string_view prefix) {
  ASSIGN_OR_RETURN(const proto::ClusterStatus status,
                   fetch_cluster_status(client));
  for (int index = 0;; ++index) {
    std::string name = fmt::format("{}-{}", prefix, index);
    const auto member =
        std::ranges::find(status.members(), name, &proto::MemberStatus::name);
    if (member == status.members().end() ||
        member->state() == proto::MemberStatus::LEFT ||
        member->state() == proto::MemberStatus::FENCED)
      return name;
  }
}

Task<Result<void>> run_membership(SystemRuntime& runtime, Client& member,
                                  const MemberTask& task) {
  CO_RETURN_IF_ERROR(
      co_await member.wait_until_live(member.get_operation_deadline()));
  const Result<void> result = co_await task(runtime, member);
  const Result<void> left = co_await member.leave();
  co_return result.has_error() ? result : left;
}

}  // namespace

Result<void> run_as_member(AdminClient& client, std::string_view name_prefix,
                           const MemberTask& task) {
  const Config& config = client.get_config();
  ASSIGN_OR_RETURN(const Key cluster_key, load_cluster_key(config));
  ASSIGN_OR_RETURN(const std::string name,
                   choose_member_name(client, name_prefix));
  spdlog::set_level(std::max(spdlog::get_level(), spdlog::level::warn));
  SystemRuntime runtime;
  Client member(
      runtime, config,
      derive_credentials(cluster_key, config.volume_id, {Role::kMount, name}));
  return runtime.run(run_membership(runtime, member, task));
}

}  // namespace arenafs
