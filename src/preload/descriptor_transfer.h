#pragma once

#include <span>

#include "preload/fork_deferral.h"
#include "shared_cache/file_control.h"

namespace arenafs::preload {

// The socket at which one request receives descriptors from a daemon.
class TransferSocket {
 public:
  // Sets `transfer.socket_id`, and suspends `deferral` for the request.
  TransferSocket(ForkDeferral& deferral,
                 shared_cache::DescriptorTransfer& transfer);
  TransferSocket(const TransferSocket&) = delete;
  TransferSocket& operator=(const TransferSocket&) = delete;
  ~TransferSocket();

  bool is_bound() const { return is_bound_; }
  // Resumes the deferral, within which the caller must close `descriptors`.
  // `transfer` is that of the reply.
  bool receive_descriptors(const shared_cache::DescriptorTransfer& transfer,
                           std::span<int> descriptors) const;

 private:
  ForkDeferral& deferral_;
  // Null if it could not be created.
  PrivateDescriptor* socket_ = nullptr;
  bool is_bound_ = false;
};

// Sends `command` on the descriptor `file`, and fills `descriptors`, which the
// caller must close within `deferral`. `transfer` is the part of `argument`.
bool request_descriptors(ForkDeferral& deferral, int file, unsigned command,
                         void* argument,
                         shared_cache::DescriptorTransfer& transfer,
                         std::span<int> descriptors);

}  // namespace arenafs::preload
