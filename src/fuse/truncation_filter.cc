#include "fuse/truncation_filter.h"

namespace arenafs::fuse {

void TruncationFilter::record_check(InodeId inode_id, pid_t thread_id) {
  const auto inode = check_counts_.find(inode_id);
  if (inode == check_counts_.end()) return;
  uint64_t& count = inode->second[thread_id];
  count = thread_id == 0 ? count + 1 : 1;
}

void TruncationFilter::record_change(InodeId inode_id, pid_t thread_id,
                                     bool has_failed) {
  const auto inode = check_counts_.find(inode_id);
  if (inode != check_counts_.end() && (thread_id != 0 || has_failed)) {
    inode->second.erase(thread_id);
  }
}

bool TruncationFilter::consume_check(InodeId inode_id, pid_t thread_id) {
  const auto inode = check_counts_.find(inode_id);
  if (inode == check_counts_.end()) return true;
  const auto count = inode->second.find(thread_id);
  if (count == inode->second.end()) return false;
  if (--count->second == 0) inode->second.erase(count);
  return true;
}

}  // namespace arenafs::fuse
