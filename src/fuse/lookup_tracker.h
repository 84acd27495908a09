#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <array>
#include <string>
#include <utility>
#include <vector>

#include "base/units.h"
#include "fuse/node_table.h"

namespace arenafs::fuse {

// Remembers the last two names that each calling thread looked up.
//
// After a successful rmdir or rename, the kernel marks the directory that it
// looked up as dead, even if another node has moved it away and the call
// removed a different one. The requests do not name that directory. Unless the
// entry was cached, it is the result of the same thread's preceding lookup. A
// rename looks up two names.
class LookupTracker {
 public:
  struct Lookup {
    uint64_t parent_id = 0;
    std::string name;
    // Zero unless the name referred to a directory.
    uint64_t directory_id = 0;
    // Zero unless it referred to an inode of any type, in the current call.
    uint64_t inode_id = 0;
    TimePoint reply_time;
    // Of that inode, in nanoseconds modulo 2^64.
    uint64_t change_time = 0;
  };

  void record_lookup(pid_t thread_id, Lookup lookup) {
    // Nothing reports the exit of a thread, so old entries are dropped in bulk.
    if (recent_lookups_.size() >= kMaxThreadCount) {
      older_lookups_ = std::exchange(recent_lookups_, {});
    }
    auto& [last, previous] = recent_lookups_[thread_id];
    if (last.parent_id != lookup.parent_id || last.name != lookup.name) {
      previous = std::move(last);
    }
    last = std::move(lookup);
  }

  // Returns the thread's last lookup of this name, or null.
  const Lookup* find_lookup(pid_t thread_id, uint64_t parent_id,
                            const std::string& name) const {
    for (const auto* lookups : {&recent_lookups_, &older_lookups_}) {
      const auto found = lookups->find(thread_id);
      if (found == lookups->end()) continue;
      for (const Lookup& lookup : found->second) {
        if (lookup.parent_id == parent_id && lookup.name == name) {
          return &lookup;
        }
      }
    }
    return nullptr;
  }

  // Call it when the thread creates the name that it has found absent, or
  // renames it.
  void erase_lookup(pid_t thread_id, uint64_t parent_id,
                    const std::string& name) {
    if (const Lookup* lookup = find_lookup(thread_id, parent_id, name))
      *const_cast<Lookup*>(lookup) = {};
  }

  // Returns the threads whose last LOOKUP or GETATTR has found `directory_id`
  // by a name.
  std::vector<pid_t> list_last_callers(InodeId directory_id) const {
    std::vector<pid_t> thread_ids;
    for (const auto* lookups : {&recent_lookups_, &older_lookups_}) {
      for (const auto& [thread_id, pair] : *lookups) {
        if (InodeId{pair[0].inode_id} == directory_id) {
          thread_ids.push_back(thread_id);
        }
      }
    }
    return thread_ids;
  }

  // Call it for each GETATTR. A rename sends none between its lookups.
  void end_lookups(pid_t thread_id) {
    for (auto* lookups : {&recent_lookups_, &older_lookups_}) {
      const auto found = lookups->find(thread_id);
      if (found == lookups->end()) continue;
      for (Lookup& lookup : found->second) lookup.inode_id = 0;
    }
  }

  // Returns the thread's last lookup of another name if it has found an inode
  // other than the parent since the last GETATTR, or null. In a rename, that is
  // the source.
  const Lookup* find_other_inode(pid_t thread_id, uint64_t parent_id,
                                 const std::string& name) const {
    for (const auto* lookups : {&recent_lookups_, &older_lookups_}) {
      const auto found = lookups->find(thread_id);
      if (found == lookups->end()) continue;
      for (const Lookup& lookup : found->second) {
        if (lookup.parent_id != 0 &&
            (get_inode_id(lookup.parent_id) != get_inode_id(parent_id) ||
             lookup.name != name)) {
          const bool is_parent =
              InodeId{lookup.inode_id} == get_inode_id(parent_id);
          return lookup.inode_id == 0 || is_parent ? nullptr : &lookup;
        }
      }
    }
    return nullptr;
  }

 private:
  friend class StateTransfer;

  static constexpr size_t kMaxThreadCount = 4096;

  absl::flat_hash_map<pid_t, std::array<Lookup, 2>> recent_lookups_;
  absl::flat_hash_map<pid_t, std::array<Lookup, 2>> older_lookups_;
};

}  // namespace arenafs::fuse
