#pragma once

#include <functional>

#include "fuse/takeover/state_transfer.h"
#include "fuse/takeover/takeover.pb.h"
#include "fuse/transport/request_reader.h"

namespace arenafs::fuse {

// The descriptors with which a successor starts.
enum InheritedDescriptor {
  kPredecessorSocket = 3,
  // An eventfd with the value 1. The daemon that reads it serves the mount.
  kTokenDescriptor,
  kDeviceDescriptor,
  kListenerDescriptor,
};

// Serves `arenafs mount --takeover` in the running daemon: starts the successor
// as its child, passes the mount to it, and exits. See docs/upgrades.md.
class TakeoverServer {
 public:
  struct Hooks {
    // False from before the state is sent until the takeover fails.
    std::function<void(bool)> set_watchdog_enabled;
    // Runs when the successor has taken the mount.
    std::function<void()> release_resources;
  };

  TakeoverServer(FileSystem& file_system, UnlinkedNodes& unlinked_nodes,
                 RequestReader& reader, std::string volume_id)
      : file_system_(file_system),
        reader_(reader),
        volume_id_(std::move(volume_id)),
        transfer_(file_system, unlinked_nodes) {}

  Result<void> start(MountLocation mount, bool is_successor, Hooks hooks);
  // Fails the takeover in progress, and each later one.
  void stop();

 private:
  struct Successor;

  Task<void> accept_requests();
  Task<void> serve_request(Descriptor socket);
  // These two return only after a failure.
  Task<Result<void>> run_takeover(int socket);
  Result<void> pass_mount(Successor& successor, int socket);
  Task<Result<void>> check_successor(Successor& successor, TimePoint deadline);
  // Leaves the gate closed on success.
  Task<Result<void>> pause_mount(TimePoint deadline);
  // Returns the work that remains at `deadline`, or an empty string.
  Task<std::string_view> wait_until_idle(TimePoint deadline);

  FileSystem& file_system_;
  RequestReader& reader_;
  const std::string volume_id_;
  StateTransfer transfer_;
  MountLocation mount_;
  Hooks hooks_;
  std::unique_ptr<WatchedDescriptor> listener_;
  TimePoint pause_start_time_;
  bool is_busy_ = false;
  bool is_stopped_ = false;
};

}  // namespace arenafs::fuse
