// Copies a local tree into the volume. See docs/sync.md.
#pragma once

#include <functional>
#include <set>

#include "cli/sync/copier_pool.h"
#include "cli/sync/entry_copier.h"

namespace arenafs::tree_sync {

// Each entry, including the root, counts in one of the first four fields.
struct Summary {
  uint64_t copied_count = 0;
  // Only the attributes differed.
  uint64_t updated_count = 0;
  uint64_t unchanged_count = 0;
  uint64_t failed_count = 0;
  // Files whose data differed despite an equal size and modification time.
  uint64_t mismatch_count = 0;
  // Entries with SourceEntry::has_unsupported_attribute.
  uint64_t unsupported_attribute_count = 0;
  uint64_t copied_byte_count = 0;
  uint64_t verified_byte_count = 0;
};

struct Request {
  // An open directory.
  int source_descriptor = -1;
  // Without a name, `parent_id` is the destination itself.
  Destination destination;
  // Of the local mounts of the destination's volume.
  std::set<dev_t> volume_devices;
  bool should_verify = false;
  // Called on other threads.
  CopierPool::MemberRunner run_member;
  // Called once per second.
  std::function<void(const Summary&)> report_progress;
  // `path` is relative to the source.
  std::function<void(const std::string& path, const Error&)> report_failure;
};

// Continues after the failure of an entry. Fails only if it stops early: after
// a stop signal, or after an error that every entry would get.
Task<Result<void>> sync_tree(const Request& request, Summary& summary,
                             SystemRuntime& runtime, Client& client);

}  // namespace arenafs::tree_sync
