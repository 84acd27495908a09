#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string_view>
#include <vector>

#include "client/client.h"
#include "client/takeover/client_state.pb.h"

namespace arenafs {

class FileWriter;
struct OpenInode;

// Moves a generation, with its locks, page leases and open files, from one
// process to another on the same machine. The cache session continues too.
class ClientTransfer {
 public:
  explicit ClientTransfer(Client& client) : client_(client.get_components()) {}

  // Starts to commit the accepted writes.
  void request_commits();
  // Keeps writers from refilling the memory that a pause has freed, until
  // restore_write_budget().
  void reduce_write_budget();
  void restore_write_budget();
  // Starts to release the write leases and then the grants, which are not
  // transferred. Call it until find_pending_work() is empty.
  void release_leases();
  // Names what prevents save_state(), or returns an empty string.
  std::string_view find_pending_work() const;

  // Also empties the caches, because the successor gets their recalls. No
  // task may run until the successor has given up.
  void save_state(proto::ClientState& state);
  static uint64_t get_handle_id(const FileHandle* handle) {
    return reinterpret_cast<uint64_t>(handle);
  }

  // Call it before the client's first task runs. This object keeps the inodes
  // without handles open.
  void load_state(const proto::ClientState& state);
  FileHandle* get_loaded_handle(uint64_t handle_id) const {
    return handles_.at(handle_id);
  }
  std::shared_ptr<const void> get_loaded_inode(InodeId inode_id) const;

 private:
  void save_membership(proto::ClientState& state) const;
  void load_membership(const proto::ClientState& state);
  static void save_inode(const OpenInode& inode,
                         proto::ClientState::Inode& message);
  static void save_writer(const FileWriter& writer,
                          proto::ClientState::Writer& message);
  static void load_writer(const proto::ClientState::Writer& message,
                          FileWriter& writer);
  void save_losses(proto::ClientState& state);
  void load_losses(const proto::ClientState& state);

  ClientComponents& client_;
  absl::flat_hash_map<uint64_t, FileHandle*> handles_;
  std::vector<std::shared_ptr<OpenInode>> inodes_;
};

}  // namespace arenafs
