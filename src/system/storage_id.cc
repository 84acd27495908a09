#include "system/storage_id.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

#include "base/checksum.h"

namespace arenafs {
namespace {

// Returns an empty string for a device without a WWID.
std::string read_device_wwid(const struct statx& status) {
  // A partition has the WWID of its parent.
  for (const char* name :
       {"dm/uuid", "wwid", "device/wwid", "../wwid", "../device/wwid"}) {
    std::ifstream file(fmt::format("/sys/dev/block/{}:{}/{}",
                                   status.stx_rdev_major, status.stx_rdev_minor,
                                   name));
    std::string wwid;
    if (std::getline(file, wwid) && !wwid.empty()) return wwid;
  }
  return "";
}

}  // namespace

uint64_t read_storage_id(const std::string& path) {
  struct statx status {};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_TYPE | STATX_INO | STATX_BTIME,
            &status) != 0) {
    return 0;
  }
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  const std::string description =
      S_ISBLK(status.stx_mode)
          ? read_device_wwid(status)
          : fmt::format("{} {} {}", status.stx_ino, status.stx_btime.tv_sec,
                        status.stx_btime.tv_nsec);
  return description.empty() ? 0 : compute_checksum(to_bytes(description));
}

}  // namespace arenafs
