#pragma once

#include <absl/container/btree_map.h>

#include <functional>

#include "client/session/metadata_client.h"

namespace arenafs {

class Session;

// This member's page leases, which exclude the writes of other members. An
// exclusive one also excludes their page leases. See docs/page-leases.md.
class PageLeases {
 public:
  PageLeases(Runtime& runtime, Membership& membership, MetadataClient& metadata,
             Session& session)
      : runtime_(runtime),
        membership_(membership),
        metadata_(metadata),
        session_(session) {}

  // `handler` must drop the inode's pages, and then release its lease.
  void set_recall_handler(std::function<void(InodeId)> handler) {
    recall_handler_ = std::move(handler);
  }
  // Calls of these two must alternate for each inode, also after a failure.
  // kWouldBlock if the other holders remain for kMaxServerWait: then no release
  // is needed. Only an exclusive request `is_for_write` may revoke a stalled
  // write lease after the handover timeout. See Mutation for `erases_data`.
  Task<Result<void>> acquire_lease(InodeId inode_id, bool is_exclusive,
                                   bool is_for_write, bool erases_data);
  Task<void> release_lease(InodeId inode_id, bool is_exclusive);

  void recall_lease(InodeId inode_id) const { recall_handler_(inode_id); }
  void handle_recall(const proto::PageLease& recalled);
  void list_shared_leases(proto::StartSession& request) const;

 private:
  friend class ClientTransfer;

  struct SharedLease {
    uint64_t id = 0;
    // Zero until it is granted.
    Generation generation{};
  };

  void queue_release(InodeId inode_id, uint64_t lease_id);
  Task<void> send_releases();

  Runtime& runtime_;
  Membership& membership_;
  MetadataClient& metadata_;
  Session& session_;
  std::function<void(InodeId)> recall_handler_ = [](InodeId) {};
  absl::btree_map<InodeId, SharedLease> shared_leases_;
  uint64_t last_lease_id_ = 0;
  absl::btree_map<InodeId, uint64_t> released_lease_ids_;
  bool is_sending_releases_ = false;
};

}  // namespace arenafs
