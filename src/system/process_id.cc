#include "system/process_id.h"

#include <fmt/core.h>

#include <csignal>
#include <fstream>
#include <sstream>

namespace arenafs {

pid_t read_process_id(pid_t thread_id) {
  // This test for a main thread avoids the cost of /proc.
  if (tgkill(thread_id, thread_id, 0) == 0) return thread_id;
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  pid_t process_id = 0;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("Tgid:"))
      std::istringstream(line.substr(5)) >> process_id;
  }
  return process_id;
}

}  // namespace arenafs
