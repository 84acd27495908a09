#include "fuse/truncation_filter.h"

namespace arenafs::fuse {

void TruncationFilter::record_check(InodeId inode_id, pid_t thread_id) {
  const uint64_t* count = check_counts_.find({inode_id, thread_id});
  const bool is_shared = thread_id == 0 && count != nullptr;
  check_counts_.insert({inode_id, thread_id}, is_shared ? *count + 1 : 1,
                       /*heap_size=*/0);
}

void TruncationFilter::record_change(InodeId inode_id, pid_t thread_id,
                                     bool has_failed) {
  if (thread_id != 0 || has_failed) check_counts_.erase({inode_id, thread_id});
}

bool TruncationFilter::consume_check(InodeId inode_id, pid_t thread_id) {
  const uint64_t* count = check_counts_.find({inode_id, thread_id});
  if (count == nullptr) return !direct_inode_ids_.contains(inode_id);
  if (*count > 1) {
    check_counts_.insert({inode_id, thread_id}, *count - 1, /*heap_size=*/0);
  } else {
    check_counts_.erase({inode_id, thread_id});
  }
  return true;
}

}  // namespace arenafs::fuse
