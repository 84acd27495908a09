#pragma once

#include "client/components.h"
#include "fuse/file_system.h"
#include "fuse/mount_view.h"
#include "fuse/request.h"

namespace arenafs::fuse {

// The daemon's side of shared_cache/attachment.h. It trusts nothing in a
// request, and never waits for a process.
class AttachmentServer {
 public:
  explicit AttachmentServer(FileSystem& file_system)
      : file_system_(file_system),
        domains_(file_system.runtime,
                 file_system.client.get_components().memory_limit / 16) {}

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
  Task<Result<std::string>> attach_caller(
      fuse_ctx caller, InodeId root_id,
      shared_cache::RequestArguments socket_id);

  FileSystem& file_system_;
  DomainSet domains_;
  MountView view_{file_system_};
  RecordPublisher publisher_{file_system_.runtime, file_system_.client,
                             domains_, view_};
  dev_t device_ = 0;
};

}  // namespace arenafs::fuse
