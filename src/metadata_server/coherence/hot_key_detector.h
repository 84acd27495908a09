#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/units.h"
#include "metadata_server/coherence/key_digest.h"

namespace arenafs::metadata_server {

// Finds the keys that change so often that leasing them costs more than it
// saves. A key is hot from its kHotRecallCount-th recall within kRecallWindow
// until it has not changed for kQuietPeriod.
class HotKeyDetector {
 public:
  // Above the four recalls of a directory in which a subdirectory and then a
  // link to it are each created and renamed.
  static constexpr int kHotRecallCount = 6;
  static constexpr Duration kRecallWindow = 2s;
  static constexpr Duration kQuietPeriod = 1s;

  void record_change(const KeyDigest& key, bool caused_recall, TimePoint now);
  bool is_hot(const KeyDigest& key, TimePoint now) const;
  // False implies that `key` is not hot, and saves reading the clock.
  bool has_key(const KeyDigest& key) const { return entries_.contains(key); }
  // Frees expired entries. Scans at most once per kRecallWindow.
  void remove_expired(TimePoint now);

 private:
  struct Entry {
    int recall_count = 0;
    TimePoint expiry = TimePoint::min();
  };

  absl::flat_hash_map<KeyDigest, Entry> entries_;
  TimePoint next_scan_time_ = TimePoint::min();
};

}  // namespace arenafs::metadata_server
