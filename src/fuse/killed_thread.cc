#include "fuse/killed_thread.h"

#include <fmt/core.h>

#include <csignal>
#include <fstream>

namespace arenafs::fuse {

bool is_thread_killed(pid_t thread_id) {
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  uint64_t signals = 0;
  for (std::string name, value;
       status >> name && std::getline(status, value);) {
    // The exit removes the signal only from the thread's own set.
    if (name == "SigPnd:" || name == "ShdPnd:") {
      signals |= std::strtoull(value.c_str(), nullptr, 16);
    }
  }
  return ((signals >> (SIGKILL - 1)) & 1) != 0;
}

}  // namespace arenafs::fuse
