// The limit of a file system whose data passes through FUSE, a checksum on each
// side, loopback TCP and a file. It runs only the workload `stream`.
#include <fmt/core.h>

#include <csignal>
#include <filesystem>

#include "bench/relay/stream.h"

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fmt::print(stderr, "Usage: arenafs-relay DATA_DIRECTORY MOUNT_POINT\n");
    return 2;
  }
  const std::string mount_point = std::filesystem::absolute(arguments[2]);
  std::filesystem::current_path(arguments[1]);
  std::signal(SIGPIPE, SIG_IGN);
  namespace relay = arenafs::bench::relay;
  return relay::run_mount(mount_point.c_str(), relay::start_server());
}
