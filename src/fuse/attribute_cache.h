#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "client/client.h"
#include "fuse/timeout_policy.h"
#include "fuse/timeout_tracker.h"

namespace arenafs::fuse {

// Lets the kernel cache attributes inside the client's cache lease, with
// KernelCacheMode::kAll. A recall completes when the timeout has expired.
//
// Not safe if a caller is paused between a reply and its wake-up until the
// lease has ended, or if the machine is suspended: see journal/kernel-cache.md.
class AttributeCache : public ExternalCache {
 public:
  struct Grant {
    TimeoutGrant timeout;
    // A later reply must have no timeout.
    TimePoint reply_deadline;
  };

  AttributeCache(Runtime& runtime, Client& client, TimeoutTracker& timeouts,
                 KernelCacheMode mode);

  // Returns the attribute timeout for the reply to `thread_id`.
  Grant grant_timeout(const proto::Attributes& attributes, pid_t thread_id);

  void recall_inode(InodeId inode_id) override;
  void recall_all() override;
  Task<void> wait_for_recalls() override;

 private:
  struct Inode {
    TimeoutPolicy policy;
    // Null before the first timeout.
    std::shared_ptr<KernelTimeout> timeout;
    TimePoint lease_expiry;
  };

  bool is_cached(const Inode& inode) const;
  Task<void> run_eviction();

  Runtime& runtime_;
  Client& client_;
  TimeoutTracker& timeouts_;
  const bool is_enabled_;
  absl::flat_hash_map<InodeId, Inode> inodes_;
  // In the order of their recalls. The first has index `completed_count_`.
  std::deque<Inode> recalled_inodes_;
  uint64_t completed_count_ = 0;
  bool is_eviction_running_ = false;
};

}  // namespace arenafs::fuse
