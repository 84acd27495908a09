#pragma once

#include <absl/container/btree_map.h>

#include "client/read/extent_reader.h"
#include "client/write/log_uploader.h"

namespace arenafs {

// Rewrites, in the background, the parts of files that this member's appends
// and overwrites have fragmented. It holds no write lease and delays no writer:
// the store skips the slices that have changed meanwhile. A failure
// only leaves the file as it is.
class Compactor {
 public:
  Compactor(Runtime& runtime, Membership& membership, MetadataClient& metadata,
            Allocator& allocator, ArrayClient& array, ExtentReader& extents);

  // Schedules an examination of what the applied `mutation` has changed.
  void record_mutation(InodeId inode_id, const proto::Mutation& mutation,
                       const proto::MutationResult& result);
  // The same for a range of a file.
  void record_change(InodeId inode_id, uint64_t offset, uint64_t length);

 private:
  friend class ClientTransfer;

  struct ChangedRange {
    uint64_t start;
    uint64_t end;
  };
  struct Rewrite;

  Task<void> run();
  Task<Result<void>> compact_range(InodeId inode_id, ChangedRange range);
  // Appends the verified bytes of `plan` to the log. Omits damaged ones.
  Task<Result<void>> read_plan(Operation operation,
                               const proto::ExtentMap& plan, Rewrite& rewrite);
  Task<void> append_slice(const proto::Slice& slice, const BufferList& data,
                          Rewrite& rewrite);
  Task<Result<void>> commit_rewrite(Operation operation, InodeId inode_id,
                                    Rewrite& rewrite);
  static Task<void> upload(Operation operation,
                           std::shared_ptr<Rewrite> rewrite);

  Runtime& runtime_;
  Membership& membership_;
  MetadataClient& metadata_;
  Allocator& allocator_;
  ArrayClient& array_;
  ExtentReader& extents_;

  // One plan is in memory at a time, so this only satisfies WriteLog.
  MemoryBudget budget_{runtime_, UINT64_MAX};
  absl::btree_map<InodeId, ChangedRange> changes_;
  // Those that run() has taken, and not completed.
  absl::btree_map<InodeId, ChangedRange> due_changes_;
  Condition change_recorded_{runtime_};
};

}  // namespace arenafs
