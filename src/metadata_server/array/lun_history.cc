#include "metadata_server/array/lun_history.h"

#include <algorithm>

namespace arenafs::metadata_server {
namespace {

uint64_t get_entry_size(const proto::LunChanges& changes) {
  return changes.ByteSizeLong() + sizeof(changes);
}

}  // namespace

void LunHistory::add_changes(uint64_t log_index, std::optional<LunId> lun_id,
                             proto::LunChanges changes) {
  byte_count_ += get_entry_size(changes);
  entries_.push_back({log_index, lun_id, std::move(changes)});
  while (byte_count_ > max_byte_count_) {
    start_index_ = entries_.front().log_index;
    byte_count_ -= get_entry_size(entries_.front().changes);
    entries_.pop_front();
  }
}

std::optional<proto::LunChanges> LunHistory::get_changes(
    LunId lun_id, uint64_t after_index) const {
  if (after_index < start_index_) return std::nullopt;
  auto entry = std::partition_point(entries_.begin(), entries_.end(),
                                    [after_index](const Entry& candidate) {
                                      return candidate.log_index <= after_index;
                                    });
  proto::LunChanges changes;
  for (; entry != entries_.end(); ++entry) {
    if (entry->lun_id.value_or(lun_id) == lun_id) {
      changes.MergeFrom(entry->changes);
    }
  }
  return changes;
}

}  // namespace arenafs::metadata_server
