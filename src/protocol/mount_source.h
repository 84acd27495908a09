#pragma once

#include <string>

namespace arenafs {

// Returns the source under which the kernel lists a mount of `volume_id`.
inline std::string get_mount_source(const std::string& volume_id) {
  return "arenafs:" + volume_id;
}

}  // namespace arenafs
