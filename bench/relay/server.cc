#include <fcntl.h>
#include <fmt/core.h>
#include <isa-l/crc64.h>
#include <sys/sendfile.h>
#include <sys/xattr.h>

#include <thread>
#include <vector>

#include "bench/relay/stream.h"

namespace arenafs::bench::relay {
namespace {

// Stays in the L2 cache between the receipt and the write.
constexpr size_t kBufferSize = 256 << 10;

void receive_file(const Descriptor& connection, const Descriptor& file) {
  std::vector<unsigned char> buffer(kBufferSize);
  uint64_t checksum = 0;
  off_t file_size = 0;
  while (const size_t size =
             connection.receive_bytes(buffer.data(), buffer.size())) {
    checksum = crc64_ecma_refl(checksum, buffer.data(), size);
    file.write_bytes(buffer.data(), size);
    file_size += size;
  }
  check_result(fsetxattr(file.get(), kSizeAttributeName, &file_size,
                         sizeof(file_size), 0),
               "fsetxattr");
  check_result(fdatasync(file.get()), "fdatasync");
  connection.write_bytes(&checksum, sizeof(checksum));
}

void serve_connection(int descriptor) try {
  const Descriptor connection(descriptor);
  StreamHeader header;
  connection.receive_bytes(&header, sizeof(header));
  header.path.back() = '\0';
  const Descriptor file(open(header.path.data(), O_RDWR));
  if (header.is_write) return receive_file(connection, file);
  off_t size = 0;
  check_result(fgetxattr(file.get(), kSizeAttributeName, &size, sizeof(size)),
               "fgetxattr");
  for (off_t offset = 0; offset < size;) {
    check_result(sendfile(descriptor, file.get(), &offset, size - offset),
                 "sendfile");
  }
} catch (const std::system_error& error) {
  fmt::print(stderr, "{}\n", error.what());
}

}  // namespace

sockaddr_in start_server() {
  const int listener = create_socket();
  sockaddr_in address{.sin_family = AF_INET,
                      .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  check_result(bind(listener, generic_address, size), "bind");
  check_result(getsockname(listener, generic_address, &size), "getsockname");
  check_result(listen(listener, SOMAXCONN), "listen");
  std::thread([listener] {
    while (true) {
      std::thread(serve_connection, accept(listener, nullptr, nullptr))
          .detach();
    }
  }).detach();
  return address;
}

}  // namespace arenafs::bench::relay
