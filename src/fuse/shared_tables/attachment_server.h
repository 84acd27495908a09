#pragma once

#include <absl/container/flat_hash_map.h>
#include <sodium.h>

#include "fuse/file_system.h"
#include "fuse/shared_tables/domain_set.h"
#include "shared_cache/attachment.h"
#include "system/event_loop.h"

namespace arenafs::fuse {

// The daemon's side of shared_cache/attachment.h. It trusts nothing in a
// request, and never waits for a process under the runtime's lock.
class AttachmentServer {
 public:
  explicit AttachmentServer(FileSystem& file_system)
      : file_system_(file_system), domains_(file_system.runtime) {}

  // `device` is the mount's st_dev.
  Result<void> start(dev_t device);
  // Sends every later call of the library to the kernel.
  void stop();

  // Returns the bytes of a Ticket for a user whom the kernel has let reach
  // `inode_id`.
  std::string issue_ticket(InodeId inode_id, uid_t uid) const;

 private:
  uint64_t sign_directory(uint64_t inode_id, uid_t uid) const;
  Task<void> accept_connections();
  Task<void> serve_connection(std::unique_ptr<WatchedDescriptor> socket,
                              ucred peer);
  // Returns the domain whose memory the peer may have.
  Task<Result<std::shared_ptr<Domain>>> serve_request(
      int socket, ucred peer, const shared_cache::FillRequest& request,
      size_t request_size);

  FileSystem& file_system_;
  DomainSet domains_;
  shared_cache::Ticket ticket_template_;
  std::array<uint8_t, crypto_shorthash_KEYBYTES> signing_key_{};
  // Of the daemon. Empty without a security module that labels processes.
  std::string security_label_;
  std::unique_ptr<WatchedDescriptor> listener_;
  size_t connection_count_ = 0;
  absl::flat_hash_map<uid_t, size_t> connection_counts_by_user_;
};

}  // namespace arenafs::fuse
