#pragma once

#include <map>
#include <memory>
#include <string>

#include "tests/simulation/cluster.h"
#include "tests/simulation/content.h"

namespace arenafs {

// Creates and deletes directory snapshots at random, and reads them through
// every client. It compares them with copies that it takes from the live tree
// and the model, and makes the array checker protect their extents.
class SnapshotDriver {
 public:
  // Must outlive the cluster's events' execution.
  SnapshotDriver(Cluster& cluster, std::vector<InodeId> directory_ids);

  // Call it once the cluster has recovered. Ends the requests, and reads and
  // deletes every snapshot.
  Result<void> finish_run();

 private:
  struct InodeCopy {
    proto::Attributes attributes;
    std::map<std::string, InodeId> entries;
    Content content;
    // Stands for this copy in the array checker.
    InodeId reference_id{};
  };
  struct Snapshot {
    proto::DirectorySnapshot description;
    std::map<InodeId, InodeCopy> inodes;
    bool is_deleted = false;
  };
  using SnapshotPointer = std::shared_ptr<Snapshot>;

  void observe_command(const proto::Command& command,
                       const proto::MetadataResponse& response);
  void copy_tree(InodeId inode_id, Snapshot& snapshot);
  void schedule_operation();
  void start_operation();
  void send_command(const proto::DirectorySnapshotCommand& command);
  void request_deletion(uint64_t snapshot_id);
  Task<Result<void>> read_snapshot(Client& client, SnapshotPointer snapshot);
  Task<Result<void>> compare_tree(Client& client, const Snapshot& snapshot,
                                  InodeId inode_id, proto::Attributes actual);

  Cluster& cluster_;
  std::vector<InodeId> directory_ids_;
  Random random_;
  std::map<uint64_t, SnapshotPointer> snapshots_;
  uint64_t copy_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace arenafs
