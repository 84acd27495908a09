// How a process obtains its domain's memory from a mount daemon, and has
// records added to it. See docs/preload.md.
#pragma once

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstddef>

#include "shared_cache/path_walk.h"

namespace arenafs::shared_cache {

// Its value on any directory is a Ticket. The number is the version of this
// file and of layout.h.
inline constexpr const char* kTicketAttributeName = "system.arenafs.ticket.1";

// The user and the time namespace, which determine what IDs and times mean.
struct NamespaceIds {
  bool operator==(const NamespaceIds&) const = default;

  uint64_t user = 0;
  uint64_t time = 0;
};

// An ID is zero if /proc does not show it.
inline NamespaceIds read_namespace_ids() {
  const auto read_id = [](const char* path) -> uint64_t {
    struct stat status {};
    return syscall(SYS_newfstatat, -1, path, &status, 0) == 0 ? status.st_ino
                                                              : 0;
  };
  return {read_id("/proc/thread-self/ns/user"),
          read_id("/proc/thread-self/ns/time")};
}

// Shows that the kernel has let a user reach a directory, as a descriptor of it
// would.
struct DirectoryProof {
  uint64_t inode_id = 0;
  uint64_t signature = 0;
};

struct Ticket {
  DirectoryProof proof;
  // The daemon's. A process with others must not attach.
  NamespaceIds namespace_ids;
  uint64_t daemon_uid = 0;
  // The mount's st_dev.
  uint64_t device = 0;
  // In the abstract namespace, so it starts with a null byte.
  std::array<char, 48> socket_name{};
};

// Returns the length of `address`.
inline socklen_t make_socket_address(const Ticket& ticket,
                                     sockaddr_un& address) {
  address = {.sun_family = AF_UNIX};
  std::memcpy(address.sun_path, ticket.socket_name.data(),
              ticket.socket_name.size());
  return offsetof(sockaddr_un, sun_path) + ticket.socket_name.size();
}

// The only message of a SOCK_SEQPACKET connection, whose peer credentials
// select the domain. It ends after the path's last byte. The daemon publishes
// the records of that walk, and then sends a ReplyCode.
struct FillRequest {
  DirectoryProof start;
  WalkGoal goal{};
  uint8_t follows_last_link = 0;
  // Asks for the descriptors of the Table and of the CallCounters.
  uint8_t needs_memory = 0;
  std::array<char, kMaxPathLength> path;
};
inline constexpr size_t kFillHeaderSize = offsetof(FillRequest, path);
inline constexpr size_t kMemoryDescriptorCount = 2;

enum class ReplyCode : uint8_t { kAccepted, kRefused };

}  // namespace arenafs::shared_cache
