#include "fuse/writeback_barrier.h"

#include <absl/strings/match.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "fuse/page_retrieval.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kMinPollInterval = 100us;
constexpr Duration kMaxPollInterval = 10ms;

// F_SETLEASE sends no request. A file with a write lease has only one open
// description, and any other open sends SIGIO to its holder.
bool has_write_lease(pid_t thread_id, int descriptor) {
  std::ifstream file(fmt::format("/proc/{}/fdinfo/{}", thread_id, descriptor));
  for (std::string line; std::getline(file, line);) {
    if (absl::StrContains(line, " LEASE ") &&
        absl::StrContains(line, " WRITE "))
      return true;
  }
  return false;
}

}  // namespace

Task<void> WritebackBarrier::stop() {
  session_ = nullptr;
  while (thread_count_ > 0) co_await thread_count_changed_.wait();
}

void WritebackBarrier::end_write(InodeId inode_id) {
  for (auto [wait, end] = copy_waits_.equal_range(inode_id); wait != end;
       ++wait) {
    wait->second = true;
  }
  if (--write_counts_[inode_id] > 0) return;
  write_counts_.erase(inode_id);
  write_ended_.notify_all();
}

Task<bool> WritebackBarrier::write_back_pages(InodeId inode_id, pid_t caller_id,
                                              bool is_inode_locked) {
  const auto sync_and_close = [mount = mount_, descriptors = descriptors_,
                               inode_id,
                               caller_id](const SharedProgress& progress) {
    const int file =
        clear_descriptor_table() &&
                !has_write_lease(caller_id, descriptors->find_descriptor(
                                                mount, inode_id, caller_id))
            ? open_node(mount, to_integer(inode_id),
                        /*generation=*/0, O_RDONLY | O_NONBLOCK)
            : -1;
    if (file >= 0) {
      // Unlike fsync(2), it does not take the inode's lock.
      sync_file_range(file, 0, 0,
                      SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE |
                          SYNC_FILE_RANGE_WAIT_AFTER);
      // Its request follows the writes of page copies.
      struct statx status {};
      statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status);
      *progress = Progress::kSynced;
    }
    // The close takes the inode's lock, and waits for all its writes.
    clear_descriptor_table();
    *progress = file >= 0 ? Progress::kClosed : Progress::kFailed;
  };
  const SharedProgress progress = start_thread(sync_and_close);
  co_await wait_for_progress(
      progress, is_inode_locked ? Progress::kSynced : Progress::kClosed);
  co_await wait_for_writes(inode_id);
  co_return *progress != Progress::kFailed;
}

Task<void> WritebackBarrier::wait_for_writes(InodeId inode_id) {
  while (write_counts_.contains(inode_id)) co_await write_ended_.wait();
}

// The kernel queues its answer to a retrieval behind the WRITEs. The reply to
// one can queue a newer copy of its page.
Task<void> WritebackBarrier::wait_for_page_copies(InodeId inode_id) {
  if (!has_page_copies_) co_return;
  const auto wait = copy_waits_.emplace(inode_id, true);
  while (std::exchange(wait->second, false)) {
    std::ignore = co_await retrieve_pages(runtime_, *this, inode_id,
                                          /*offset=*/0, /*length=*/0);
    co_await wait_for_writes(inode_id);
  }
  copy_waits_.erase(wait);
}

void WritebackBarrier::start_mount_writeback() {
  is_mount_writeback_due_ = true;
  if (!std::exchange(is_mount_writeback_running_, true)) {
    runtime_.spawn(run_mount_writeback());
  }
}

Task<void> WritebackBarrier::run_mount_writeback() {
  const auto error_number = std::make_shared<std::atomic<int>>(0);
  const auto sync_mount = [mount = mount_,
                           error_number](const SharedProgress& progress) {
    const int root =
        clear_descriptor_table() ? open_root(mount, O_DIRECTORY) : -1;
    if (root >= 0 && syncfs(root) != 0) *error_number = errno;
    clear_descriptor_table();
    *progress = Progress::kClosed;
  };
  while (std::exchange(is_mount_writeback_due_, false)) {
    sync_barrier_->begin_own_sync();
    const SharedProgress progress = start_thread(sync_mount);
    co_await wait_for_progress(progress, Progress::kClosed);
    co_await sync_barrier_->end_own_sync(error_number->exchange(0));
  }
  is_mount_writeback_running_ = false;
}

WritebackBarrier::SharedProgress WritebackBarrier::start_thread(
    std::function<void(SharedProgress)> function) {
  auto progress = std::make_shared<std::atomic<Progress>>(Progress::kFailed);
  if (is_stopped()) return progress;
  *progress = Progress::kRunning;
  try {
    std::thread(std::move(function), progress).detach();
    threads_.try_emplace(progress, runtime_);
    poll_interval_ = kMinPollInterval;
    thread_count_changed_.notify_all();
    if (thread_count_++ == 0) runtime_.spawn(poll_threads());
  } catch (const std::system_error&) {
    *progress = Progress::kFailed;
  }
  return progress;
}

Task<void> WritebackBarrier::wait_for_progress(SharedProgress progress,
                                               Progress min_progress,
                                               TimePoint deadline) {
  while (*progress < min_progress && runtime_.get_time() < deadline) {
    co_await threads_.at(progress).advanced.wait(deadline);
  }
}

Task<void> WritebackBarrier::poll_threads() {
  while (thread_count_ > 0) {
    const bool has_new_thread = co_await thread_count_changed_.wait(
        runtime_.get_time() + poll_interval_);
    if (!has_new_thread)
      poll_interval_ = std::min(poll_interval_ * 5 / 4, kMaxPollInterval);
    for (auto entry = threads_.begin(); entry != threads_.end();) {
      const Progress progress = *entry->first;
      Thread& thread = entry->second;
      if (std::exchange(thread.last_progress, progress) != progress)
        thread.advanced.notify_all();
      entry = progress >= Progress::kClosed ? threads_.erase(entry) : ++entry;
    }
    thread_count_ = threads_.size();
  }
  thread_count_changed_.notify_all();
}

}  // namespace arenafs::fuse
