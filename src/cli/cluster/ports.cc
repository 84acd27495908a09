#include "cli/cluster/ports.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <sodium.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>

#include "config/local_file.h"
#include "config/values.h"

namespace arenafs {
namespace {

constexpr const char* kLoopbackHost = "127.0.0.1";
// Many services have fixed ports below this one.
constexpr uint32_t kFirstPort = 12000;
constexpr uint32_t kPortCount = UINT16_MAX + 1 - kFirstPort;

// Returns 0 if a server could listen on `port`, or the errno.
int probe_port(uint16_t port) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return errno;
  const absl::Cleanup close_descriptor = [&] { close(descriptor); };
  const int enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
  const sockaddr_in address{.sin_family = AF_INET,
                            .sin_port = htons(port),
                            .sin_addr = {htonl(INADDR_LOOPBACK)}};
  return bind(descriptor, reinterpret_cast<const sockaddr*>(&address),
              sizeof(address)) == 0
             ? 0
             : errno;
}

// Tests the ports that follow `cursor`, and advances it.
Result<std::vector<std::string>> find_free_addresses(size_t count,
                                                     uint32_t& cursor) {
  constexpr const char* kRangePath = "/proc/sys/net/ipv4/ip_local_port_range";
  uint32_t first_ephemeral_port = 0;
  uint32_t last_ephemeral_port = 0;
  if (!(std::ifstream(kRangePath) >> first_ephemeral_port >>
        last_ephemeral_port)) {
    return make_errno_error("read", kRangePath);
  }
  std::vector<std::string> addresses;
  // The second cycle serves machines on which every port is ephemeral.
  for (const bool allow_ephemeral : {false, true}) {
    addresses.clear();
    for (uint32_t step = 0; step < kPortCount; ++step) {
      cursor = (cursor + 1) % kPortCount;
      const auto port = static_cast<uint16_t>(kFirstPort + cursor);
      const bool is_ephemeral =
          port >= first_ephemeral_port && port <= last_ephemeral_port;
      if ((is_ephemeral && !allow_ephemeral) || probe_port(port) != 0) continue;
      addresses.push_back(fmt::format("{}:{}", kLoopbackHost, port));
      if (addresses.size() == count) return addresses;
    }
  }
  return make_error(ErrorCode::kUnavailable, "cannot find {} free ports on {}",
                    count, kLoopbackHost);
}

}  // namespace

Result<std::vector<std::string>> allocate_addresses(size_t count) {
  const std::string name = fmt::format("/arenafs-port-cursor-{}", geteuid());
  const int descriptor = shm_open(name.c_str(), O_RDWR | O_CREAT, 0600);
  if (descriptor < 0) return make_errno_error("open", "/dev/shm" + name);
  const absl::Cleanup close_descriptor = [&] { close(descriptor); };

  // An empty file keeps the random value.
  uint32_t cursor = randombytes_uniform(kPortCount);
  if (flock(descriptor, LOCK_EX) != 0 ||
      pread(descriptor, &cursor, sizeof(cursor), 0) < 0) {
    return make_errno_error("read", "/dev/shm" + name);
  }
  Result<std::vector<std::string>> addresses =
      find_free_addresses(count, cursor);
  if (pwrite(descriptor, &cursor, sizeof(cursor), 0) < 0) {
    return make_errno_error("write", "/dev/shm" + name);
  }
  return addresses;
}

bool is_address_in_use(const std::string& address) {
  const Endpoint endpoint = parse_address(address).get_value();
  return endpoint.host == kLoopbackHost &&
         probe_port(endpoint.port) == EADDRINUSE;
}

}  // namespace arenafs
