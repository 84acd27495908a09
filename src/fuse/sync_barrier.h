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
// From Linux 6.18 on, the call sends SYNCFS. An older kernel only waits for the
// writeback of the dirty inodes. There a MarkerFile is dirty while a write can
// be uncommitted, and its SETATTR is answered after the commit. See
// journal/syncfs-request.md.
class SyncBarrier {
 public:
  SyncBarrier(SystemRuntime& runtime, Client& client);

  // Returns the `initialize` argument of clone_mount(), which opens the
  // markers. `device` is the session's descriptor of /dev/fuse.
  std::function<void(const MountLocation&)> prepare_markers(int device);
  // Selects the method. Start it once, when requests are served.
  // `has_deferred_pages` tells whether the client still lacks pages whose
  // writeback has been answered.
  Task<void> probe_kernel(std::function<bool()> has_deferred_pages);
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
  // Returns false unless `request` is SYNCFS or for a marker. Its arguments
  // follow it.
  bool try_handle_request(const fuse_in_header& request);

 private:
  friend class StateTransfer;

  // Two markers alternate: syncfs(2) would repeat the writeback of an inode
  // that has become dirty during it. The third one records errors.
  static constexpr size_t kErrorIndex = 2;
  using Paths = std::array<std::string, kErrorIndex + 1>;

  enum class Method { kUnknown, kRequest, kMarker, kNone };

  Task<Method> select_method();
  Task<bool> mark_next_file();
  // Returns false without a lease, or after operation_timeout.
  Task<bool> wait_for_deferred_pages();
  // Returns the errno for syncfs(2), or zero.
  Task<int> commit_writes();
  Task<void> serve_syncfs(uint64_t request_id, pid_t thread_id);
  Task<void> serve_writeback(size_t index, uint64_t request_id);

  SystemRuntime& runtime_;
  Client& client_;
  std::array<MarkerFile, kErrorIndex + 1> markers_;
  std::future<Paths> pending_paths_;
  Paths paths_;
  std::function<bool()> has_deferred_pages_;
  // The marker that is dirty, or will be next.
  size_t current_index_ = 0;
  bool is_dirty_ = false;
  Method method_ = Method::kUnknown;
  // That of the previous daemon of this mount, which needs no probe.
  Method inherited_method_ = Method::kUnknown;
  uint64_t active_request_count_ = 0;
  bool has_received_syncfs_ = false;
  bool is_stopped_ = false;
  // Until this time, a write waits for `method_`.
  TimePoint probe_wait_deadline_ = TimePoint::min();
  Condition method_selected_{runtime_};
  bool is_own_sync_running_ = false;
  // The next commit_writes() returns it, unless it is zero.
  int pending_error_number_ = 0;
  size_t preparing_write_count_ = 0;
  // No marker is dirtied before this time.
  TimePoint retry_time_ = TimePoint::min();
  TimePoint next_commit_time_ = TimePoint::min();
  Semaphore call_permits_{runtime_, 1};
};

}  // namespace arenafs::fuse
