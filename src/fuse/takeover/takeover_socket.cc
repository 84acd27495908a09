#include "fuse/takeover/takeover_socket.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <fstream>
#include <set>

namespace arenafs::fuse {
namespace {

std::string make_name_prefix(dev_t device) {
  return fmt::format("arenafs-takeover-{}-", device);
}

// `function` is bind(2) or connect(2). Returns -1 and sets errno on failure.
Descriptor open_abstract_socket(decltype(&connect) function,
                                const std::string& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const socklen_t length =
      offsetof(sockaddr_un, sun_path) + 1 +
      name.copy(address.sun_path + 1, sizeof(address.sun_path) - 1);
  Descriptor result(
      socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (function(result.get(), reinterpret_cast<sockaddr*>(&address), length) !=
      0)
    return Descriptor(-1);
  return result;
}

}  // namespace

Result<Descriptor> listen_for_takeovers(Runtime& runtime, dev_t device) {
  Descriptor listener = open_abstract_socket(
      bind, fmt::format("{}{:016x}-{:016x}", make_name_prefix(device),
                        runtime.get_time().time_since_epoch().count(),
                        runtime.get_random()));
  if (listener.get() >= 0 && listen(listener.get(), SOMAXCONN) == 0)
    return listener;
  return make_error(ErrorCode::kIoError, "cannot listen on a Unix socket: {}",
                    describe_errno(errno));
}

Result<Descriptor> connect_to_daemon(dev_t device) {
  // The table is no snapshot, and can omit a socket while others close.
  constexpr int kMaxReadCount = 3;
  const std::string pattern = " @" + make_name_prefix(device);
  std::set<std::string, std::greater<>> names;
  for (int count = 0; count < kMaxReadCount; ++count) {
    std::ifstream table("/proc/net/unix");
    for (std::string line; std::getline(table, line);) {
      const size_t index = line.find(pattern);
      if (index != std::string::npos) names.insert(line.substr(index + 2));
    }
  }
  for (const std::string& name : names) {
    Descriptor daemon = open_abstract_socket(connect, name);
    if (has_root_peer(daemon.get())) return daemon;
  }
  return make_error(ErrorCode::kUnavailable,
                    "its daemon has ended, is older than 0.6.0, or runs in "
                    "another network namespace or not as root");
}

bool has_root_peer(int socket) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  return getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == 0;
}

}  // namespace arenafs::fuse
