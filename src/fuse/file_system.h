#pragma once

#include <absl/container/flat_hash_map.h>
#include <fuse_lowlevel.h>

#include <atomic>
#include <list>

#include "client/client.h"
#include "fuse/lookup_tracker.h"
#include "system/system_runtime.h"

namespace arenafs::fuse {

// The object behind fuse_file_info::fh.
struct OpenHandle {
  FileHandle* file = nullptr;
  InodeId inode_id{};
  // close(2) was called, so a mapping may be the handle's last user.
  bool is_flushed = false;
  // For a directory: the last page, and the cookie that precedes it.
  DirectoryPage page;
  uint64_t page_cookie = 0;
  std::list<OpenHandle>::iterator position;
};

inline OpenHandle& get_handle(const fuse_file_info& info) {
  return *reinterpret_cast<OpenHandle*>(info.fh);
}

// The state that the requests of one mount share. Except for `uses_direct_io`,
// only tasks may use it.
class FileSystem {
 public:
  FileSystem(SystemRuntime& system_runtime, Client& cluster_client)
      : runtime(system_runtime),
        client(cluster_client),
        requests_completed_(system_runtime) {}

  // Runs `handler`, which either replies to `request` or returns an error.
  Task<void> serve_request(fuse_req_t request, Task<Result<void>> handler);
  // Interrupts lock waits, then waits for every request to complete.
  Task<void> drain_requests();
  bool is_draining() const { return is_draining_; }

  OpenHandle& add_handle(const OpenedFile& opened);
  // Destroys `handle`. The client records a failure for the operator.
  Task<void> close_handle(OpenHandle& handle);

  // Tracks the mode of open files as the kernel knows it, so that a write needs
  // no query to find out whether it must clear set-user-ID or set-group-ID.
  void record_mode(const proto::Attributes& attributes);
  // Requires an open handle of `inode_id`.
  bool has_privilege_bits(InodeId inode_id) const;

  SystemRuntime& runtime;
  Client& client;
  LookupTracker lookups;
  // Whether all handles bypass the page cache. Set by the INIT request.
  std::atomic<bool> uses_direct_io = false;

 private:
  struct OpenInodeState {
    uint64_t handle_count = 0;
    uint32_t mode = 0;
  };

  void log_io_error(const Error& error);

  std::list<OpenHandle> handles_;
  absl::flat_hash_map<InodeId, OpenInodeState> open_inodes_;
  uint64_t active_request_count_ = 0;
  Condition requests_completed_;
  bool is_draining_ = false;
  TimePoint next_warning_time_ = TimePoint::min();
};

}  // namespace arenafs::fuse
