#include "fuse/truncation_filter.h"

namespace arenafs::fuse {

void TruncationFilter::record_check(InodeId inode_id, pid_t thread_id) {
  const Checks* checks = checks_.find({inode_id, thread_id});
  const bool is_shared = thread_id == 0 && checks != nullptr;
  checks_.insert({inode_id, thread_id}, {is_shared ? checks->count + 1 : 1},
                 /*heap_size=*/0);
}

void TruncationFilter::record_change(InodeId inode_id, pid_t thread_id) {
  if (thread_id != 0) checks_.erase({inode_id, thread_id});
}

void TruncationFilter::record_failure(InodeId inode_id, pid_t thread_id,
                                      Source source) {
  const Checks* checks = checks_.find({inode_id, thread_id});
  if (checks == nullptr) return;
  checks_.insert({inode_id, thread_id}, {checks->count, source},
                 /*heap_size=*/0);
}

bool TruncationFilter::consume_check(InodeId inode_id, pid_t thread_id,
                                     Source source) {
  const Checks* checks = checks_.find({inode_id, thread_id});
  if (checks == nullptr || checks->failed_source == source) {
    return !direct_inode_ids_.contains(inode_id);
  }
  if (checks->count > 1) {
    checks_.insert({inode_id, thread_id},
                   {checks->count - 1, checks->failed_source}, /*heap_size=*/0);
  } else {
    checks_.erase({inode_id, thread_id});
  }
  return true;
}

}  // namespace arenafs::fuse
