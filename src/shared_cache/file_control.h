// The ioctl(2) commands that the library sends on a program's own descriptor.
// The kernel thereby shows the daemon the open file and the calling thread.
#pragma once

#include <sys/ioctl.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <charconv>
#include <cstddef>
#include <cstdint>
#include <string_view>

namespace arenafs::shared_cache {

// A change of a command's argument or of its memory's layout takes a new
// number. Libraries of 0.6.0 also send 0x20 and 0x21, which must fail.
inline constexpr unsigned kControlType = 0xAF;

// Part of the argument of a command that returns descriptors. The caller binds
// a datagram socket, to which the daemon sends them before it replies. The
// daemon therefore accepts no connection and reads no message.
struct DescriptorTransfer {
  static constexpr size_t kMaxCount = 2;

  // Random. See make_transfer_address().
  std::array<uint64_t, 2> socket_id{};
  // In the reply: st_dev and each st_ino of the memfds. Any process can send to
  // the socket.
  uint64_t device = 0;
  std::array<uint64_t, kMaxCount> inode_numbers{};
};

// Returns the length of `address`, which is in the abstract namespace.
inline socklen_t make_transfer_address(const DescriptorTransfer& transfer,
                                       sockaddr_un& address) {
  address = {.sun_family = AF_UNIX};
  char* end = address.sun_path + 1;
  for (const char character : std::string_view("arenafs-transfer")) {
    *end++ = character;
  }
  for (const uint64_t part : transfer.socket_id) {
    *end++ = '-';
    end = std::to_chars(end, std::end(address.sun_path), part, 16).ptr;
  }
  return end - reinterpret_cast<char*>(&address);
}

// Returns the descriptors of the caller's BlockCache and of its BlockUsage.
struct AttachArgument {
  DescriptorTransfer transfer;
};
inline constexpr unsigned kAttachCommand =
    _IOWR(kControlType, 1, AttachArgument);

// Has the daemon publish the file's entry and the blocks of a range. ESTALE if
// the daemon has no such cache, or the caller has another user ID than it.
struct LoadArgument {
  uint64_t cache_token = 0;
  uint64_t offset = 0;
  // Zero continues the readahead, and does not wait.
  uint64_t length = 0;
};
inline constexpr unsigned kLoadCommand = _IOW(kControlType, 2, LoadArgument);
inline constexpr uint64_t kMaxLoadLength = 4 * 1024 * 1024;

}  // namespace arenafs::shared_cache
