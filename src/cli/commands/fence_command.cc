#include <memory>

#include "cli/admin_client.h"
#include "cli/commands.h"

namespace arenafs {
namespace {

Result<void> run_fence(AdminClient& client, const std::string& name,
                       bool is_json) {
  const Duration timeout = client.get_config().timers.operation_timeout;
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  proto::MetadataRequest request;
  proto::FenceMember& fence = *request.mutable_fence_member();
  fence.set_name(name);
  while (std::chrono::steady_clock::now() < deadline) {
    ASSIGN_OR_RETURN(const proto::MetadataResponse response,
                     client.call_leader(request));
    // The member can rejoin meanwhile, and must not be fenced again.
    fence.set_generation(response.fence_progress().generation());
    if (response.fence_progress().is_confirmed()) {
      fmt::print("{}\n", is_json
                             ? format_json({{"member", name},
                                            {"generation", fence.generation()}})
                             : fmt::format("Fenced generation {} of {}",
                                           fence.generation(), name));
      return {};
    }
  }
  return make_error(
      ErrorCode::kTimeout,
      "the fence of generation {} of {} is committed, but a block server has "
      "not confirmed it within {} s: see `arenafs status`",
      fence.generation(), name, timeout / 1s);
}

}  // namespace

void add_fence_command(CLI::App& app) {
  const auto name = std::make_shared<std::string>();
  CLI::App& command = *app.add_subcommand(
      "fence", "Fence a member and wait until every LUN has confirmed it");
  set_report_action(command, [name](AdminClient& client, bool is_json) {
    return run_fence(client, *name, is_json);
  });
  add_name_option(command, "NAME", *name, "The member's name")->type_name("");
}

}  // namespace arenafs
