// The library's side of shared_cache/attachment.h. These functions can block.
#pragma once

#include "shared_cache/attachment.h"

namespace arenafs::preload {

// The mappings of one domain of one daemon. Both are null, or neither.
struct DomainMemory {
  // Maps the calling thread's domain. `device` is that of the expected mount.
  bool attach_to_mount(const char* mount_point, uint64_t device);
  void unmap_memory();
  // Has the daemon publish the records of a walk that starts at `start_path`,
  // or at `directory` if that is null.
  bool request_records(int directory, const char* start_path,
                       std::string_view path,
                       shared_cache::WalkOptions options) const;

  const shared_cache::Table* table = nullptr;
  shared_cache::DomainMailbox* mailbox = nullptr;
  uint64_t token = 0;
};

}  // namespace arenafs::preload
