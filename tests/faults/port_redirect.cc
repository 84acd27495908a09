// An LD_PRELOAD library that redirects connections, as a NAT rule would.
//
// If $ARENAFS_REDIRECT_PORT_N is set, an IPv4 connection to port N goes to the
// port in that variable. A process then cannot avoid a proxy by learning its
// target's address.

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>
#include <string>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int connect(int descriptor, const sockaddr* address,
                       socklen_t length) {
  sockaddr_in target{};
  if (address->sa_family != AF_INET || length != sizeof(target))
    return static_cast<int>(syscall(SYS_connect, descriptor, address, length));
  std::memcpy(&target, address, sizeof(target));
  const std::string name =
      "ARENAFS_REDIRECT_PORT_" + std::to_string(ntohs(target.sin_port));
  if (const char* port = secure_getenv(name.c_str()))
    target.sin_port = htons(static_cast<uint16_t>(std::stoi(port)));
  return static_cast<int>(syscall(SYS_connect, descriptor, &target, length));
}
