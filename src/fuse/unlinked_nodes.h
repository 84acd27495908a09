#pragma once

#include <absl/container/btree_map.h>

#include "fuse/file_system.h"

namespace arenafs::fuse {

// Delays the reclaim of an unlinked file while the kernel uses it without an
// OPEN, as for an O_PATH descriptor or a bind mount.
//
// The kernel also keeps unused inodes in its cache. FUSE_NOTIFY_PRUNE evicts
// those, so nothing is delayed before Linux 6.18. See journal/estale-races.md.
class UnlinkedNodes : public ReclaimObserver {
 public:
  explicit UnlinkedNodes(FileSystem& file_system);

  bool retain_inode(InodeId inode_id,
                    std::shared_ptr<const void> reference) override;
  // Releases every inode. Requests must still be served.
  Task<void> stop();

 private:
  friend class StateTransfer;

  struct Node {
    std::shared_ptr<const void> reference;
    // The checks that have found it in use.
    uint64_t check_count = 0;
    TimePoint check_time;
  };

  Task<void> run_checks();
  // Releases those of `nodes` that the kernel can evict.
  Task<void> check_nodes(std::vector<fuse_ino_t> nodes);
  Task<void> refresh_link_count(fuse_ino_t node);

  FileSystem& file_system_;
  absl::btree_map<fuse_ino_t, Node> nodes_;
  bool is_enabled_;
  bool is_running_ = false;
  Condition state_changed_{file_system_.runtime};
};

}  // namespace arenafs::fuse
