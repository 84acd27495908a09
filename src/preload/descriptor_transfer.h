#pragma once

#include <span>

#include "shared_cache/file_control.h"

namespace arenafs::preload {

// The socket at which one request receives descriptors from a daemon.
class TransferSocket {
 public:
  // Sets `transfer.socket_id`.
  explicit TransferSocket(shared_cache::DescriptorTransfer& transfer);
  TransferSocket(const TransferSocket&) = delete;
  TransferSocket& operator=(const TransferSocket&) = delete;
  ~TransferSocket();

  bool is_bound() const { return is_bound_; }
  // `transfer` is that of the reply. The caller must close `descriptors`.
  bool receive_descriptors(const shared_cache::DescriptorTransfer& transfer,
                           std::span<int> descriptors) const;

 private:
  int socket_ = -1;
  bool is_bound_ = false;
};

// Sends `command` on the descriptor `file`, and fills `descriptors`, which the
// caller must close. `transfer` is the part of `argument`.
bool request_descriptors(int file, unsigned command, void* argument,
                         shared_cache::DescriptorTransfer& transfer,
                         std::span<int> descriptors);

}  // namespace arenafs::preload
