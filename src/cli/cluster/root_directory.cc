#include "cli/cluster/root_directory.h"

#include <unistd.h>

#include "cli/key_file.h"
#include "client/client.h"
#include "system/system_runtime.h"

namespace arenafs {
namespace {

constexpr Duration kJoinTimeout = 60s;

Task<Result<void>> change_root_owner(Runtime& runtime, Client& client) {
  CO_RETURN_IF_ERROR(
      co_await client.wait_until_live(runtime.get_time() + kJoinTimeout));
  proto::SetAttributes request;
  request.set_inode_id(to_integer(kRootInodeId));
  request.set_uid(geteuid());
  request.set_gid(getegid());
  CO_RETURN_IF_ERROR(co_await client.set_attributes(request, nullptr));
  co_return co_await client.leave();
}

}  // namespace

Result<void> take_root_directory(const Config& config) {
  ASSIGN_OR_RETURN(const Key cluster_key, load_cluster_key(config));
  SystemRuntime runtime;
  // The first mount replaces this member in `status`.
  Client client(runtime, config,
                derive_credentials(cluster_key, config.volume_id,
                                   {Role::kMount, "mount-0"}));
  return runtime.run(change_root_owner(runtime, client));
}

}  // namespace arenafs
