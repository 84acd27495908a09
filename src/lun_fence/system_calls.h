#pragma once

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>

#include <filesystem>
#include <fstream>

#include "base/result.h"
#include "base/units.h"
#include "system/descriptor.h"

namespace arenafs::fence {

// Describes the failure of `operation` with the current errno.
inline Error make_system_error(std::string_view operation,
                               std::string_view object) {
  return make_error(ErrorCode::kIoError, "cannot {} {}: {}", operation, object,
                    describe_errno(errno));
}

inline Result<Descriptor> open_descriptor(const std::string& path, int flags) {
  Descriptor descriptor(open(path.c_str(), flags | O_CLOEXEC));
  if (descriptor.get() < 0) return make_system_error("open", path);
  return descriptor;
}

// Returns an empty string if `path` cannot be read.
inline std::string read_first_line(const std::filesystem::path& path) {
  std::string line;
  std::ifstream file(path);
  std::getline(file, line);
  return line;
}

// Describes an exclusive lock of the byte at `offset`.
inline struct flock make_byte_lock(uint64_t offset) {
  return {.l_type = F_WRLCK,
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(offset),
          .l_len = 1};
}

inline Descriptor open_pidfd(pid_t process_id) {
  return Descriptor(static_cast<int>(syscall(SYS_pidfd_open, process_id, 0)));
}

// Returns whether every thread of the process has exited within `timeout`.
inline bool wait_for_exit(const Descriptor& pidfd, Duration timeout) {
  pollfd request{.fd = pidfd.get(), .events = POLLIN};
  const auto timeout_ms = static_cast<int>(timeout / 1ms);
  return retry_system_call([&] { return poll(&request, 1, timeout_ms); }) > 0;
}

}  // namespace arenafs::fence
