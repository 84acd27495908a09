// The library's side of shared_cache/attachment.h. These functions can block.
#pragma once

#include "shared_cache/attachment.h"

namespace arenafs::preload {

// The mappings of one domain of one daemon. Both are null, or neither.
struct DomainMemory {
  void unmap_memory();

  const shared_cache::Table* table = nullptr;
  shared_cache::CallCounters* counters = nullptr;
};

// Reads the ticket of `path`, or of `directory` if `path` is null. Fails if the
// calling thread's namespaces are not the daemon's.
bool read_ticket(int directory, const char* path, shared_cache::Ticket& ticket);

// Has the daemon publish the records of a walk from the ticket's directory.
// Also maps the caller's domain, unless `memory` is null.
bool request_records(const shared_cache::Ticket& ticket, std::string_view path,
                     shared_cache::WalkOptions options, DomainMemory* memory);

}  // namespace arenafs::preload
