#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "base/identifiers.h"
#include "protocol/metadata.pb.h"

namespace arenafs::metadata_server {

// The recent changes to members and grants, for WatchLun.
class LunHistory {
 public:
  // The history is complete for the log entries after `start_index`.
  explicit LunHistory(uint64_t start_index, uint64_t max_byte_count)
      : start_index_(start_index), max_byte_count_(max_byte_count) {}

  // Records the lists of `changes` for `lun_id`, or for every LUN if it is
  // absent. Requires that `log_index` does not descend.
  void add_changes(uint64_t log_index, std::optional<LunId> lun_id,
                   proto::LunChanges changes);

  // Returns the lists of all changes for `lun_id` after `after_index`, or
  // nothing if the history no longer reaches back to it.
  std::optional<proto::LunChanges> get_changes(LunId lun_id,
                                               uint64_t after_index) const;

 private:
  struct Entry {
    uint64_t log_index = 0;
    std::optional<LunId> lun_id;
    proto::LunChanges changes;
  };

  uint64_t start_index_;
  uint64_t max_byte_count_;
  uint64_t byte_count_ = 0;
  std::deque<Entry> entries_;
};

}  // namespace arenafs::metadata_server
