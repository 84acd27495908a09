#pragma once

#include <absl/container/btree_map.h>
#include <fuse_lowlevel.h>

#include "client/client.h"
#include "fuse/kernel_inodes.h"
#include "runtime/synchronization.h"
#include "system/system_runtime.h"

namespace arenafs::fuse {

// Keeps the kernel's pages of open files coherent with other members. The
// kernel checks them in open(2) and read(2), but never for a mapping.
class PageCache {
 public:
  PageCache(SystemRuntime& runtime, Client& client, KernelInodes& inodes)
      : runtime_(runtime),
        client_(client),
        inodes_(inodes),
        invalidation_mutex_(runtime, 1) {}

  // `session` must stay valid until stop() has completed.
  void set_session(fuse_session* session) { session_ = session; }
  // Writes the dirty pages back and ends all invalidation. Requests must still
  // be served, because an invalidation waits for them.
  Task<void> stop();
  bool is_stopped() const { return session_ == nullptr; }

  // Records that the kernel can have pages of an open inode, none of which is
  // older than `data_version`. They are revalidated periodically.
  void add_inode(InodeId inode_id, uint64_t data_version);
  void remove_inode(InodeId inode_id) { data_versions_.erase(inode_id); }
  bool can_have_pages(InodeId inode_id) const {
    return data_versions_.contains(inode_id);
  }

  // Updates the size and invalidates the pages if another member has changed
  // the data.
  Task<Result<void>> revalidate_pages(InodeId inode_id);
  // Writes the dirty pages that overlap the range to the client, then drops all
  // that overlap it. A `length` of zero extends to the end.
  Task<void> invalidate_pages(InodeId inode_id, uint64_t offset = 0,
                              uint64_t length = 0);
  // Makes the kernel discard the attributes of the replies to its earlier
  // requests, as every invalidation does. Also drops its ACLs. Does not block.
  void invalidate_attributes(fuse_ino_t node);
  void invalidate_attributes(InodeId inode_id) {
    invalidate_attributes(to_integer(inode_id));
  }

 private:
  Task<void> run_revalidation();
  std::vector<InodeId> list_inodes() const;

  SystemRuntime& runtime_;
  Client& client_;
  KernelInodes& inodes_;
  // Null after stop().
  fuse_session* session_ = nullptr;
  // The result of Client::get_remote_data_version() that the pages reflect.
  absl::btree_map<InodeId, uint64_t> data_versions_;
  // Each invalidation blocks a thread.
  Semaphore invalidation_mutex_;
  bool is_revalidation_running_ = false;
};

}  // namespace arenafs::fuse
