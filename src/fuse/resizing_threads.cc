#include "fuse/resizing_threads.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "base/counter.h"
#include "fuse/caller_set.h"

namespace arenafs::fuse {
namespace {

constexpr size_t kMinResizerPruningSize = 16;

bool is_applying_attributes(pid_t /*thread_id*/, const std::string& stack) {
  return absl::StrContains(stack, "fuse_change_attributes");
}

}  // namespace

void ResizingThreads::add_thread(pid_t thread_id, InodeId inode_id) {
  if (inode_ids_.size() >= pruning_size_) {
    absl::erase_if(inode_ids_, [](const auto& entry) {
      return has_thread_exited(entry.first);
    });
    pruning_size_ = kMinResizerPruningSize + 2 * inode_ids_.size();
  }
  inode_ids_[thread_id] = inode_id;
}

bool ResizingThreads::has_threads(InodeId inode_id) const {
  return std::ranges::any_of(
      inode_ids_, [&](const auto& entry) { return entry.second == inode_id; });
}

Task<bool> ResizingThreads::wait_for_threads(InodeId inode_id,
                                             TimePoint deadline) {
  COUNT_EVENT("fuse.resizing_threads_awaited");
  CallerSet callers(runtime_);
  for (const auto& [thread_id, resized_id] : inode_ids_) {
    if (resized_id == inode_id) callers.add_thread(thread_id);
  }
  const std::function<bool()> is_late = [&] {
    return runtime_.get_time() >= deadline;
  };
  co_await callers.wait_for_progress(is_late, is_applying_attributes);
  if (is_late()) co_return false;
  // The file is open, so it has got no further ones.
  absl::erase_if(inode_ids_,
                 [&](const auto& entry) { return entry.second == inode_id; });
  co_return true;
}

}  // namespace arenafs::fuse
