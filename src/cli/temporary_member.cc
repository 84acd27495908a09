#include "cli/temporary_member.h"

#include <spdlog/spdlog.h>

#include "cli/key_file.h"

namespace arenafs {
namespace {

// A join fences a live member of the same name, and commands can start together
// on several machines, so the suffix is random.
std::string make_member_name(Runtime& runtime, std::string_view prefix) {
  thread_local const uint64_t kSuffix = runtime.get_random() >> 24;
  return fmt::format("{}-{:010x}", prefix, kSuffix);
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
  spdlog::set_level(std::max(spdlog::get_level(), spdlog::level::warn));
  SystemRuntime runtime;
  const std::string name = make_member_name(runtime, name_prefix);
  Client member(
      runtime, config,
      derive_credentials(cluster_key, config.volume_id, {Role::kMount, name}));
  return runtime.run(run_membership(runtime, member, task));
}

}  // namespace arenafs
