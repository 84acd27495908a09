#pragma once

#include <span>

#include "preload/daemon_connection.h"
#include "preload/system_calls.h"

namespace arenafs::preload {

using MountPoint = std::array<char, 256>;

// An arenafs mount in which a path means what the daemon's tables say: it has
// no submount, no ID mapping and no `nosymfollow`.
struct Mount {
  uint64_t id = 0;
  // Null-terminated, and without a trailing slash.
  MountPoint path{};
  size_t path_length = 0;
  bool is_noexec = false;
  DomainMemory memory;
  // After a failed request, none is sent before this time.
  int64_t retry_time_ns = 0;
};

// The process's view of /proc/self/mountinfo.
class MountTable {
 public:
  // Reads the table again, unless the kernel shows that it is unchanged.
  void refresh_mounts();
  // Also closes the descriptor that detects changes, and unmaps all memory.
  void clear_mounts();
  // Closes only that descriptor.
  void stop_watching() { watch_.release_descriptor(); }
  const PrivateDescriptor& get_watch() const { return watch_; }
  PrivateDescriptor& get_watch() { return watch_; }

  std::span<Mount> get_mounts() { return {mounts_.data(), mount_count_}; }
  // These return null if there is none.
  Mount* find_by_id(uint64_t mount_id);
  Mount* find_by_path(std::string_view absolute_path);

 private:
  void parse_mounts(std::string_view text);
  void parse_line(std::string_view line);

  PrivateDescriptor watch_;
  size_t mount_count_ = 0;
  std::array<Mount, 256> mounts_;
};

}  // namespace arenafs::preload
