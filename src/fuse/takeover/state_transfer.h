#pragma once

#include "client/takeover/client_transfer.h"
#include "fuse/file_system.h"
#include "fuse/takeover/mount_state.pb.h"
#include "fuse/unlinked_nodes.h"

namespace arenafs::fuse {

// Raised when a reader of the previous MountState would misread the new one.
inline constexpr uint32_t kMountStateVersion = 1;

// Reduces the state of a mount to what the kernel refers to, and saves or loads
// that. Its structured bindings name every field of a record, so a new field
// does not compile until it is transferred, or named as dispensable.
class StateTransfer {
 public:
  StateTransfer(FileSystem& file_system, UnlinkedNodes& unlinked_nodes)
      : file_system_(file_system),
        unlinked_nodes_(unlinked_nodes),
        client_(file_system.client) {}

  // While this is set, the kernel gets no new timeouts for entries.
  void set_preparing(bool is_preparing);
  // Makes the kernel forget its unused inodes, if they would prolong the pause.
  Task<void> prune_inodes(const MountLocation& mount);
  // Call it after a pause that was too short.
  void reduce_write_budget() { client_.reduce_write_budget(); }
  // Call it repeatedly, also before the gate closes. Starts the work that
  // remains, and names it. save_state() requires an empty result.
  std::string_view advance_preparation();
  // Reports the losses that only this process can detect.
  Task<void> check_held_pages();

  // No task may run until the successor has given up.
  void save_state(proto::MountState& state);
  // Call it before the first task runs. Has no effect outside the process.
  void load_state(const proto::MountState& state);

 private:
  bool has_cached_entries();
  std::string_view find_pending_work();
  bool has_pending_page_work() const;

  // In node_transfer.cc.
  void save_nodes(proto::NodeState& state);
  void load_nodes(const proto::NodeState& state);
  void save_kernel_inodes(proto::NodeState& state) const;
  void load_kernel_inodes(const proto::NodeState& state);
  void save_directories(proto::NodeState& state) const;
  void load_directories(const proto::NodeState& state);
  void save_origins(proto::NodeState& state) const;
  void load_origins(const proto::NodeState& state);
  void save_calls(proto::NodeState& state);
  void load_calls(const proto::NodeState& state);

  // In file_transfer.cc.
  void save_files(proto::FileState& state) const;
  void load_files(const proto::FileState& state);
  void save_handles(proto::FileState& state) const;
  void load_handles(const proto::FileState& state);
  void save_pages(proto::FileState& state) const;
  void load_pages(const proto::FileState& state);
  void save_mappings(proto::FileState& state) const;
  void load_mappings(const proto::FileState& state);

  FileSystem& file_system_;
  UnlinkedNodes& unlinked_nodes_;
  ClientTransfer client_;
};

}  // namespace arenafs::fuse
