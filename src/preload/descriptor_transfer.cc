#include "preload/descriptor_transfer.h"

#include <sys/random.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "preload/system_calls.h"

namespace arenafs::preload {

using shared_cache::DescriptorTransfer;

bool TransferSocket::receive_descriptors(const DescriptorTransfer& transfer,
                                         std::span<int> descriptors) const {
  std::array<int, DescriptorTransfer::kMaxCount> received{-1, -1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(received))> control{};
  msghdr message{.msg_control = control.data(),
                 .msg_controllen = control.size()};
  if (!deferral_.resume_deferral() ||
      syscall(SYS_recvmsg, socket_->get_verified_number(), &message,
              MSG_CMSG_CLOEXEC | MSG_DONTWAIT) < 0) {
    return false;
  }
  // At the descriptor limit, fewer arrive.
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message);
      header != nullptr && header->cmsg_type == SCM_RIGHTS) {
    std::memcpy(received.data(), CMSG_DATA(header),
                std::min(header->cmsg_len - CMSG_LEN(0), sizeof(received)));
  }
  bool is_authentic = true;
  for (size_t index = 0; index < descriptors.size(); ++index) {
    struct statx status {};
    is_authentic &=
        received[index] >= 0 &&
        read_cached_status(received[index], "", status) &&
        status.stx_ino == transfer.inode_numbers[index] &&
        makedev(status.stx_dev_major, status.stx_dev_minor) == transfer.device;
  }
  for (size_t index = 0; index < received.size(); ++index) {
    if (is_authentic && index < descriptors.size()) {
      descriptors[index] = received[index];
    } else {
      close_descriptor(received[index]);
    }
  }
  return is_authentic;
}

TransferSocket::TransferSocket(ForkDeferral& deferral,
                               DescriptorTransfer& transfer)
    : deferral_(deferral) {
  if (!deferral.is_active() ||
      syscall(SYS_getrandom, transfer.socket_id.data(),
              sizeof(transfer.socket_id),
              GRND_NONBLOCK) != sizeof(transfer.socket_id)) {
    return;
  }
  sockaddr_un address{};
  const socklen_t length = make_transfer_address(transfer, address);
  socket_ = &deferral.get_socket();
  // A child of a raw clone(2) can still have its parent's.
  socket_->release_inherited_copy();
  const int number = syscall(SYS_socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  is_bound_ =
      socket_->adopt_descriptor(number) &&
      syscall(SYS_bind, socket_->get_verified_number(), &address, length) == 0;
  deferral.suspend_deferral();
}

TransferSocket::~TransferSocket() {
  if (socket_ != nullptr) socket_->release_descriptor();
}

bool request_descriptors(ForkDeferral& deferral, int file, unsigned command,
                         void* argument, DescriptorTransfer& transfer,
                         std::span<int> descriptors) {
  const TransferSocket socket(deferral, transfer);
  return socket.is_bound() &&
         syscall(SYS_ioctl, file, command, argument) == 0 &&
         socket.receive_descriptors(transfer, descriptors);
}

}  // namespace arenafs::preload
