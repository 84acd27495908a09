#include "metadata_server/coherence/hot_key_detector.h"

#include "base/counter.h"

namespace arenafs::metadata_server {

void HotKeyDetector::record_change(const KeyDigest& key, bool caused_recall,
                                   TimePoint now) {
  if (is_hot(key, now)) {
    entries_.at(key).expiry = now + kQuietPeriod;
    return;
  }
  if (!caused_recall) return;
  Entry& entry = entries_[key];
  if (entry.expiry <= now) entry = {.expiry = now + kRecallWindow};
  if (++entry.recall_count == kHotRecallCount) {
    COUNT_EVENT("metadata_server.key_became_hot");
    entry.expiry = now + kQuietPeriod;
  }
}

bool HotKeyDetector::is_hot(const KeyDigest& key, TimePoint now) const {
  const auto entry = entries_.find(key);
  return entry != entries_.end() && now < entry->second.expiry &&
         entry->second.recall_count >= kHotRecallCount;
}

void HotKeyDetector::remove_expired(TimePoint now) {
  if (now < next_scan_time_) return;
  next_scan_time_ = now + kRecallWindow;
  absl::erase_if(entries_, [now](const auto& entry) {
    return entry.second.expiry <= now;
  });
}

}  // namespace arenafs::metadata_server
