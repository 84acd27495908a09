#include "fuse/writeback_barrier.h"

namespace arenafs::fuse {

Task<void> WritebackBarrier::stop() {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  is_stopped_ = true;
}

void WritebackBarrier::end_write(InodeId inode_id) {
  if (--write_counts_[inode_id] > 0) return;
  write_counts_.erase(inode_id);
  write_ended_.notify_all();
}

Task<void> WritebackBarrier::wait_for_writes(InodeId inode_id) {
  // The close of any descriptor waits for the inode's writeback.
  const auto open_and_close = [&] {
    run_on_isolated_thread([&] {
      open_node(mount_, to_integer(inode_id), /*generation=*/0,
                O_RDONLY | O_NONBLOCK);
    });
  };
  {
    const Semaphore::Permit permit = co_await mutex_.acquire();
    if (!is_stopped_) co_await runtime_.run_blocking(open_and_close);
  }
  while (write_counts_.contains(inode_id)) co_await write_ended_.wait();
}

}  // namespace arenafs::fuse
