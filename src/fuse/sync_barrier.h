#pragma once

#include <array>
#include <future>

#include "client/client.h"
#include "fuse/marker_file.h"
#include "fuse/own_mount.h"
#include "runtime/synchronization.h"

namespace arenafs::fuse {

// Makes syncfs(2) wait for the commit of the accepted writes, and return its
// error.
//
// The kernel sends no request for that call, but waits for the writeback of the
// dirty inodes. So a MarkerFile is dirty while a write can be uncommitted, and
// its SETATTR is answered after the commit. That needs CAP_SYS_ADMIN and
// CAP_DAC_READ_SEARCH. See journal/bug-syncfs-commits-nothing.md.
class SyncBarrier {
 public:
  SyncBarrier(SystemRuntime& runtime, Client& client);

  // Returns the `initialize` argument of clone_mount(), which opens the
  // markers. `device` is the session's descriptor of /dev/fuse.
  std::function<void(const MountLocation&)> prepare_markers(int device);
  // Ends the calls on the mount. Requests must still be served.
  Task<void> stop();

  // Call it before a write, so that cover_write() rarely delays the reply. Only
  // a few calls wait at once, because no budget counts their requests' buffers.
  Task<void> prepare_write();
  // Call it between the client's acceptance of a write and the reply.
  Task<void> cover_write();
  // Call them around the daemon's own syncfs(2), which consumes an error that a
  // program must get. `error_number` is its errno, or zero.
  void begin_own_sync() { is_own_sync_running_ = true; }
  Task<void> end_own_sync(int error_number);
  // Returns false unless `request` is for a marker. Its arguments follow it.
  bool try_handle_request(const fuse_in_header& request);

 private:
  // Two markers alternate: syncfs(2) would repeat the writeback of an inode
  // that has become dirty during it. The third one records errors.
  static constexpr size_t kErrorIndex = 2;
  using Paths = std::array<std::string, kErrorIndex + 1>;

  Task<void> mark_next_file();
  Task<void> serve_writeback(size_t index, uint64_t request_id);

  SystemRuntime& runtime_;
  Client& client_;
  std::array<MarkerFile, kErrorIndex + 1> markers_;
  std::future<Paths> pending_paths_;
  Paths paths_;
  // The marker that is dirty, or will be next.
  size_t current_index_ = 0;
  bool is_dirty_ = false;
  // True after the first successful mark, which shows that the kernel allows
  // it.
  bool is_probed_ = false;
  bool is_own_sync_running_ = false;
  // The next writeback of a marker records it, unless it is zero.
  int pending_error_number_ = 0;
  size_t preparing_write_count_ = 0;
  // mark_next_file() does nothing before this time.
  TimePoint retry_time_ = TimePoint::min();
  TimePoint next_commit_time_ = TimePoint::min();
  Semaphore call_permits_{runtime_, 1};
};

}  // namespace arenafs::fuse
