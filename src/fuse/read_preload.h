#pragma once

#include "fuse/call_inspector.h"
#include "fuse/page_cache.h"

namespace arenafs::fuse {

// A buffered read copies each page when it arrives, and returns a short count
// if a later one fails. Only a failure of the GETATTR that precedes it fails
// the whole call, so its pages are loaded before that reply.
class ReadPreloader {
 public:
  ReadPreloader(SystemRuntime& runtime, const PageCache& pages,
                const MountLocation& mount)
      : runtime_(runtime), pages_(pages), mount_(mount) {}

  // Loads the pages below `file_size` that `thread_id` is reading, and fails if
  // one is unreadable. Does nothing for an asynchronous read, or for a caller
  // that cannot be inspected.
  Task<Result<void>> preload_read(InodeId inode_id, uint64_t file_size,
                                  pid_t thread_id);

 private:
  SystemRuntime& runtime_;
  const PageCache& pages_;
  const MountLocation& mount_;
  CallInspector inspector_{runtime_};
};

}  // namespace arenafs::fuse
