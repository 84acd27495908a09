#include "cli/cluster/root_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include "cli/key_file.h"
#include "client/client.h"
#include "config/local_file.h"
#include "system/system_runtime.h"

namespace arenafs {
namespace {

constexpr Duration kJoinTimeout = 60s;

Task<Result<void>> change_root_owner(Runtime& runtime, Client& client,
                                     uid_t uid, gid_t gid) {
  CO_RETURN_IF_ERROR(
      co_await client.wait_until_live(runtime.get_time() + kJoinTimeout));
  proto::SetAttributes request;
  request.set_inode_id(to_integer(kRootInodeId));
  request.set_uid(uid);
  request.set_gid(gid);
  CO_RETURN_IF_ERROR(co_await client.set_attributes(request, nullptr));
  co_return co_await client.leave();
}

}  // namespace

Result<void> take_root_directory(const ClusterLayout& layout,
                                 const Config& config) {
  const std::filesystem::path path = layout.get_pending_owner_path();
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return make_errno_error("stat", path);
  ASSIGN_OR_RETURN(const Key cluster_key, load_cluster_key(config));
  SystemRuntime runtime;
  // The first mount replaces this member in `status`.
  Client client(runtime, config,
                derive_credentials(cluster_key, config.volume_id,
                                   {Role::kMount, "mount-0"}));
  RETURN_IF_ERROR(runtime.run(
      change_root_owner(runtime, client, status.st_uid, status.st_gid)));
  if (unlink(path.c_str()) != 0) return make_errno_error("remove", path);
  return sync_local_directory(layout.get_directory());
}

}  // namespace arenafs
