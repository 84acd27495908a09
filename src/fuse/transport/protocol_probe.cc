#include "fuse/transport/protocol_probe.h"

#include <fcntl.h>
#include <linux/fuse.h>

#include <vector>

#include "fuse/init_flags.h"
#include "fuse/transport/detached_mount.h"
#include "fuse/transport/request_filter.h"

namespace arenafs::fuse {
namespace {

// The protocol of Linux 6.18.
constexpr uint32_t kBlockSyncfsMinorVersion = 45;

}  // namespace

bool needs_block_device_for_syncfs() {
  const Descriptor device(open("/dev/fuse", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  const Descriptor root =
      create_detached_mount("fuse", {{"fd", std::to_string(device.get())},
                                     {"rootmode", "40000"},
                                     {"user_id", "0"},
                                     {"group_id", "0"}});
  std::vector<std::byte> request(FUSE_MIN_READ_BUFFER);
  if (root.get() < 0 ||
      read(device.get(), request.data(), request.size()) < 0) {
    return false;
  }
  auto& header = *reinterpret_cast<fuse_in_header*>(request.data());
  const auto& arguments = *reinterpret_cast<fuse_init_in*>(&header + 1);
  // Precedes the filter: the baseline mode cannot emulate a kernel on which
  // MarkerFile works.
  if (arguments.minor < kBlockSyncfsMinorVersion) return false;
  filter_request(header);
  return (get_offered_flags(arguments) & kSyncfsFlag) == 0;
}

}  // namespace arenafs::fuse
