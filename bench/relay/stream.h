// The TCP stream between a relay's mount and its server. One connection carries
// one file, in one direction. Errors are std::system_error.
#pragma once

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <system_error>

namespace arenafs::bench::relay {

// Starts a connection. The bytes of the file follow, and then their CRC-64,
// which the server stores after them. The server answers a write with the
// CRC-64 of all those bytes, once they are durable.
struct StreamHeader {
  std::array<char, 255> path{};
  bool is_write = false;
};

inline constexpr size_t kTrailerSize = sizeof(uint64_t);
// Holds the size of a stream, trailer included. A reused file can be longer.
inline constexpr const char* kSizeAttributeName = "trusted.size";

template <typename Integer>
Integer check_result(Integer result, const char* call_name) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), call_name);
  }
  return result;
}

class Descriptor {
 public:
  explicit Descriptor(int descriptor)
      : descriptor_(check_result(descriptor, "create a descriptor")) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() { close(descriptor_); }

  int get() const { return descriptor_; }

  void write_bytes(const void* source, size_t size) const {
    for (size_t offset = 0; offset < size;) {
      offset += check_result(
          write(descriptor_, static_cast<const char*>(source) + offset,
                size - offset),
          "write");
    }
  }

  // Returns less than `size` only at the end of the stream.
  size_t receive_bytes(void* destination, size_t size) const {
    return check_result(recv(descriptor_, destination, size, MSG_WAITALL),
                        "recv");
  }

 private:
  const int descriptor_;
};

// Returns a TCP socket with the options that arenafs uses.
inline int create_socket() {
  const int descriptor =
      check_result(socket(AF_INET, SOCK_STREAM, 0), "socket");
  const int enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
  setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, "reno", 4);
  return descriptor;
}

// Listens on a free loopback port, whose address it returns, and serves the
// files under the working directory in background threads.
sockaddr_in start_server();

// Serves the mount point until it is unmounted. Returns the exit code.
int run_mount(const char* mount_point, const sockaddr_in& server_address);

}  // namespace arenafs::bench::relay
