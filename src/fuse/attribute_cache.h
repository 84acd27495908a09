#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include "client/client.h"
#include "fuse/timeout_policy.h"

namespace arenafs::fuse {

// Lets the kernel cache attributes inside the client's cache lease. A recall
// invalidates them, which takes no lock and also voids replies in flight.
//
// A timeout outlasts the lease if the machine is suspended, or if a caller is
// paused between a reply and its wake-up. WalkOrigins makes that harmless,
// except with KernelCacheMode::kAll.
class AttributeCache : public ExternalCache {
 public:
  struct Grant {
    // The default is no timeout.
    Duration timeout{};
    // A later reply must have no timeout.
    TimePoint reply_deadline;
  };

  // The kernel extends a timeout by `rounding_margin` at most.
  AttributeCache(Runtime& runtime, Client& client, Duration rounding_margin,
                 KernelCacheMode mode);

  // `session` must outlive the client's tasks.
  void set_session(fuse_session* session) { session_ = session; }

  // Returns the timeout for the reply to a GETATTR of `node` by `thread_id`.
  Grant grant_timeout(fuse_ino_t node, const proto::Attributes& attributes,
                      pid_t thread_id);
  // Returns whether a recall invalidates the kernel's attributes of `node`.
  bool is_cached(fuse_ino_t node) const;
  // Invalidates everything unless the client has its cache lease.
  void check_lease();
  // As recall_all(), for attributes that have not changed.
  void invalidate_all();

  void recall_inode(InodeId inode_id) override;
  void recall_all() override;

 private:
  struct Inode {
    fuse_ino_t node = 0;
    TimeoutPolicy policy;
    pid_t last_thread_id = 0;
    // A thread has sent two requests, so the kernel has applied a reply.
    bool is_known_to_kernel = false;
  };

  // Attributes that have had a timeout since their last invalidation.
  struct CachedNode {
    fuse_ino_t node = 0;
    TimePoint lease_expiry;
  };

  void invalidate_inode(InodeId inode_id);
  void invalidate_node(const CachedNode& cached);
  Task<void> run_eviction();

  Runtime& runtime_;
  Client& client_;
  const Duration rounding_margin_;
  const KernelCacheMode mode_;
  fuse_session* session_ = nullptr;
  absl::flat_hash_map<InodeId, Inode> inodes_;
  absl::flat_hash_map<InodeId, CachedNode> cached_nodes_;
  bool is_eviction_running_ = false;
};

}  // namespace arenafs::fuse
