#pragma once

#include <sys/types.h>

#include <string>
#include <utility>

#include "base/identifiers.h"
#include "base/lru_cache.h"
#include "base/units.h"

namespace arenafs::fuse {

// Recognizes lock files and temporary files for the trash. A thread creates one
// with O_EXCL or symlink(2), and removes it by the name that it knows. Whoever
// removes a tree opens each directory first, to learn the names.
//
// An evicted record makes a file ordinary, never the reverse.
class TemporaryFiles {
 public:
  void record_exclusive_creation(InodeId parent_id, const std::string& name,
                                 pid_t thread_id) {
    // All callers outside the daemon's PID namespace have the id 0.
    if (thread_id == 0) return;
    if (epochs_.find(parent_id) == nullptr)
      epochs_.insert(parent_id, ++last_epoch_, /*heap_size=*/0);
    creations_.insert({parent_id, name}, {thread_id, *epochs_.find(parent_id)},
                      2 * name.size());
  }

  void record_directory_open(InodeId directory_id) {
    epochs_.erase(directory_id);
  }

  // A lock has the id of its process, and a removal that of its thread.
  void record_exclusive_lock(pid_t thread_id, pid_t process_id) {
    process_ids_.insert(thread_id, process_id, /*heap_size=*/0);
  }

  // Returns the id that the locks of `thread_id` have, or else `thread_id`.
  pid_t find_lock_holder(pid_t thread_id) {
    const pid_t* process_id = process_ids_.find(thread_id);
    return process_id == nullptr ? thread_id : *process_id;
  }

  // Returns whether the name that `thread_id` removes is a temporary file.
  bool record_removal(InodeId parent_id, const std::string& name,
                      pid_t thread_id) {
    const uint64_t* epoch = epochs_.find(parent_id);
    if (epoch == nullptr) return false;
    const Key key{parent_id, name};
    const Creation* creation = creations_.find(key);
    const bool is_temporary = creation != nullptr &&
                              creation->thread_id == thread_id &&
                              creation->epoch == *epoch;
    creations_.erase(key);
    return is_temporary;
  }

 private:
  using Key = std::pair<InodeId, std::string>;

  struct Creation {
    pid_t thread_id = 0;
    uint64_t epoch = 0;
  };

  // By directory. An epoch lasts from a creation until the next open.
  LruCache<InodeId, uint64_t> epochs_{256 * kKiB};
  LruCache<Key, Creation> creations_{kMiB};
  LruCache<pid_t, pid_t> process_ids_{256 * kKiB};
  uint64_t last_epoch_ = 0;
};

}  // namespace arenafs::fuse
