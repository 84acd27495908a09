#pragma once

#include "fuse/file_system.h"
#include "fuse/request.h"
#include "fuse/shared_tables/domain_set.h"
#include "shared_cache/attachment.h"

namespace arenafs::fuse {

// The daemon's side of shared_cache/attachment.h. It trusts nothing in a
// request, and never waits for a process.
class AttachmentServer {
 public:
  explicit AttachmentServer(FileSystem& file_system)
      : file_system_(file_system), domains_(file_system.runtime) {}

  // `device` is the mount's st_dev.
  void start(dev_t device);
  // Sends every later call of the library to the kernel.
  void stop();

  static bool is_request_name(std::string_view name) {
    return name.starts_with(shared_cache::kAttachPrefix) ||
           name.starts_with(shared_cache::kFillPrefix);
  }
  // Returns the value of the extended attribute `name`.
  Task<Result<std::string>> serve_request(Request request, InodeId inode_id,
                                          std::string name);

 private:
  Result<std::string> attach_caller(const fuse_ctx& caller, InodeId root_id,
                                    shared_cache::RequestArguments socket_id);
  Task<Result<void>> fill_table(uid_t uid, InodeId start_id, uint64_t token,
                                uint64_t request_index);

  FileSystem& file_system_;
  DomainSet domains_;
  dev_t device_ = 0;
};

}  // namespace arenafs::fuse
