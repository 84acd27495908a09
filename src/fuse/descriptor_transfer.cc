#include "fuse/descriptor_transfer.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>

#include <cstring>

#include "base/check.h"
#include "system/descriptor.h"

namespace arenafs::fuse {

namespace {

Descriptor open_network_namespace(const std::string& process) {
  return Descriptor(open(fmt::format("/proc/{}/ns/net", process).c_str(),
                         O_RDONLY | O_CLOEXEC));
}

// Returns a socket in the thread's network namespace, which has its own names.
Descriptor create_socket(pid_t thread_id) {
  const Descriptor own = open_network_namespace("thread-self");
  const Descriptor other = open_network_namespace(std::to_string(thread_id));
  if (own.get() < 0 || setns(other.get(), CLONE_NEWNET) != 0)
    return Descriptor(-1);
  Descriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  CHECK(setns(own.get(), CLONE_NEWNET) == 0, "setns: {}",
        describe_errno(errno));
  return sender;
}

}  // namespace

bool has_own_namespace(pid_t thread_id, const char* name) {
  struct stat own {};
  struct stat other {};
  if (stat(fmt::format("/proc/self/ns/{}", name).c_str(), &own) != 0) {
    return errno == ENOENT;
  }
  return stat(fmt::format("/proc/{}/ns/{}", thread_id, name).c_str(), &other) ==
             0 &&
         own.st_ino == other.st_ino;
}

Result<void> send_descriptors(pid_t thread_id, std::span<const int> descriptors,
                              shared_cache::DescriptorTransfer& transfer) {
  CHECK(descriptors.size() <= transfer.inode_numbers.size());
  for (size_t index = 0; index < descriptors.size(); ++index) {
    struct stat status {};
    fstat(descriptors[index], &status);
    transfer.device = status.st_dev;
    transfer.inode_numbers[index] = status.st_ino;
  }
  sockaddr_un address{};
  alignas(cmsghdr)
      std::array<char, CMSG_SPACE(shared_cache::DescriptorTransfer::kMaxCount *
                                  sizeof(int))>
          control{};
  const msghdr message{.msg_name = &address,
                       .msg_namelen = make_transfer_address(transfer, address),
                       .msg_control = control.data(),
                       .msg_controllen = CMSG_SPACE(descriptors.size_bytes())};
  cmsghdr* const header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  // Unread messages would fill the send buffer of a shared socket.
  const Descriptor sender = create_socket(thread_id);
  if (sendmsg(sender.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) {
    return make_error(ErrorCode::kBusy,
                      "cannot send descriptors to thread_id={}: {}", thread_id,
                      describe_errno(errno));
  }
  return {};
}

}  // namespace arenafs::fuse
