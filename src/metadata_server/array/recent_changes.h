#pragma once

#include <deque>
#include <span>

#include "metadata_server/coherence/key_digest.h"
#include "raft/log_position.h"

namespace arenafs::metadata_server {

// The keys that the last commands have changed, of those that are visible to
// applications. Every replica records them, so that as a new leader it holds
// only the queries that depend on a command above the durable watermark.
struct RecentChanges {
  // 2 MiB.
  static constexpr size_t kMaxChangeCount = 64 * 1024;

  struct Change {
    raft::LogPosition position;
    KeyDigest key;
  };

  void record_command(raft::LogPosition position,
                      std::span<const metadata::CacheKey> changed_keys) {
    last_position = position;
    for (const metadata::CacheKey& key : changed_keys) {
      changes.push_back({position, key});
    }
    for (; changes.size() > kMaxChangeCount; changes.pop_front()) {
      unlisted_position = changes.front().position;
    }
  }

  void record_snapshot(uint64_t applied_index) {
    last_position.index = applied_index;
    unlisted_position = last_position;
    changes.clear();
  }

  // In log order.
  std::deque<Change> changes;
  // The commands up to this position can have changed any key.
  raft::LogPosition unlisted_position;
  // No later command is visible to applications.
  raft::LogPosition last_position;
};

}  // namespace arenafs::metadata_server
