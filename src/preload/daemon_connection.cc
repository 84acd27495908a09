#include "preload/daemon_connection.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>

#include <algorithm>
#include <charconv>

#include "preload/system_calls.h"

namespace arenafs::preload {
namespace {

using shared_cache::CallCounters;
using shared_cache::Table;
using shared_cache::Ticket;

// After it, the call waits in the kernel instead.
constexpr timespec kReplyTimeout{.tv_sec = 1};

template <typename T>
T* map_object(int descriptor, int protection) {
  const int64_t address = syscall(SYS_mmap, nullptr, sizeof(T), protection,
                                  MAP_SHARED, descriptor, off_t{0});
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return address == -1 ? nullptr : reinterpret_cast<T*>(address);
}

bool connect_to_daemon(int socket, const Ticket& ticket) {
  sockaddr_un address{};
  const socklen_t length = make_socket_address(ticket, address);
  ucred peer{};
  socklen_t size = sizeof(peer);
  // Anyone can take the name of a daemon that has exited.
  return syscall(SYS_connect, socket, &address, length) == 0 &&
         getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == ticket.daemon_uid;
}

bool receive_reply(int socket, DomainMemory* memory) {
  pollfd event{socket, POLLIN};
  timespec timeout = kReplyTimeout;
  if (syscall(SYS_ppoll, &event, 1, &timeout, nullptr, 0) != 1) return false;
  auto code = shared_cache::ReplyCode::kRefused;
  iovec vector{&code, sizeof(code)};
  std::array<int, shared_cache::kMemoryDescriptorCount> descriptors{-1, -1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(descriptors))> control{};
  msghdr message{.msg_iov = &vector,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  if (syscall(SYS_recvmsg, socket, &message, MSG_CMSG_CLOEXEC) <= 0) {
    return false;
  }
  // At the descriptor limit, fewer arrive.
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message)) {
    std::memcpy(descriptors.data(), CMSG_DATA(header),
                std::min(header->cmsg_len - CMSG_LEN(0), sizeof(descriptors)));
  }
  if (memory != nullptr) {
    *memory = {
        map_object<const Table>(descriptors[0], PROT_READ),
        map_object<CallCounters>(descriptors[1], PROT_READ | PROT_WRITE)};
    if (memory->table == nullptr || memory->counters == nullptr) {
      memory->unmap_memory();
      code = shared_cache::ReplyCode::kRefused;
    }
  }
  for (const int descriptor : descriptors) close_descriptor(descriptor);
  return code == shared_cache::ReplyCode::kAccepted;
}

}  // namespace

void DomainMemory::unmap_memory() {
  if (table != nullptr) syscall(SYS_munmap, table, sizeof(*table));
  if (counters != nullptr) syscall(SYS_munmap, counters, sizeof(*counters));
  *this = {};
}

bool read_ticket(int directory, const char* path, Ticket& ticket) {
  // fgetxattr(2) refuses a descriptor with O_PATH.
  std::array<char, 40> link{"/proc/thread-self/fd/"};
  if (path == nullptr && directory == AT_FDCWD) {
    path = "/proc/thread-self/cwd";
  } else if (path == nullptr) {
    std::to_chars(link.data() + std::strlen(link.data()), &link.back(),
                  directory);
    path = link.data();
  }
  return syscall(SYS_getxattr, path, shared_cache::kTicketAttributeName,
                 &ticket, sizeof(ticket)) == sizeof(ticket) &&
         ticket.namespace_ids.user != 0 &&
         ticket.namespace_ids == shared_cache::read_namespace_ids();
}

bool request_records(const Ticket& ticket, std::string_view path,
                     shared_cache::WalkOptions options, DomainMemory* memory) {
  shared_cache::FillRequest request{
      ticket.proof, options.goal, options.follows_last_link, memory != nullptr};
  std::copy(path.begin(), path.end(), request.path.begin());
  const int socket = syscall(SYS_socket, AF_UNIX,
                             SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0);
  const bool is_accepted = connect_to_daemon(socket, ticket) &&
                           syscall(SYS_sendto, socket, &request,
                                   shared_cache::kFillHeaderSize + path.size(),
                                   MSG_NOSIGNAL, nullptr, 0) > 0 &&
                           receive_reply(socket, memory);
  close_descriptor(socket);
  return is_accepted;
}

}  // namespace arenafs::preload
