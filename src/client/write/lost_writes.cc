#include "client/write/lost_writes.h"

#include <algorithm>

#include "base/counter.h"
#include "protocol/file_ranges.h"
#include "protocol/limits.h"

namespace arenafs {
namespace {

constexpr uint64_t kRangeHeapSize = 32;

proto::ReportDataLoss make_report(InodeId inode_id, const WriteLoss& loss) {
  proto::ReportDataLoss report;
  report.set_inode_id(to_integer(inode_id));
  report.set_write_version(loss.write_version);
  report.set_is_writer_notified(loss.is_reported);
  report.set_lease_epoch(to_integer(loss.lease_epoch));
  report.set_lacked_space(loss.cause.code == ErrorCode::kNoSpace);
  return report;
}

}  // namespace

void LostWriteTable::record_loss(InodeId inode_id, WriteLoss loss,
                                 std::optional<proto::Slice> last_sent_slice) {
  COUNT_EVENT("client.writes_lost");
  FileRangeList dropped_ranges = serialize_file_ranges(*loss.missing_ranges);
  std::optional<UnansweredCommit> commit;
  if (const WriteLoss* earlier = losses_.find(inode_id)) {
    // After another member's write, only the store knows what the earlier loss
    // still lacks.
    if (!earlier->is_reported && !earlier->is_written_again &&
        earlier->write_version >= loss.write_version) {
      for (const auto& [start, end] : loss.missing_ranges->get_ranges()) {
        earlier->missing_ranges->insert(start, end - start);
      }
      loss.missing_ranges = earlier->missing_ranges;
    } else if (!earlier->is_reported) {
      loss.is_written_again = true;
    }
    loss.first_offset = std::min(loss.first_offset, earlier->first_offset);
    loss.write_version = std::max(loss.write_version, earlier->write_version);
  } else if (last_sent_slice) {
    const auto erase_entry = [this, inode_id, loss_id = last_loss_id_ + 1] {
      const WriteLoss* entry = losses_.find(inode_id);
      if (entry != nullptr && entry->loss_id == loss_id) erase_loss(inode_id);
    };
    commit = {std::move(*last_sent_slice), erase_entry};
  }
  loss.loss_id = ++last_loss_id_;
  last_cause_ = loss.cause;
  proto::ReportDataLoss report = make_report(inode_id, loss);
  *report.mutable_dropped_ranges() = std::move(dropped_ranges);
  failures_.report_data_loss(report, std::move(commit));
  insert_loss(inode_id, std::move(loss));
}

void LostWriteTable::mark_reported(InodeId inode_id) {
  std::optional<WriteLoss> loss = find_loss(inode_id);
  if (loss && !std::exchange(loss->is_reported, true)) {
    failures_.report_data_loss(make_report(inode_id, *loss));
    insert_loss(inode_id, std::move(*loss));
  }
}

void LostWriteTable::record_lease(InodeId inode_id, LeaseEpoch epoch,
                                  uint64_t write_version) {
  std::optional<WriteLoss> loss = find_loss(inode_id);
  if (!loss || loss->is_reported) return;
  loss->is_written_again |= write_version > loss->write_version;
  loss->write_version = to_integer(epoch);
  insert_loss(inode_id, std::move(*loss));
}

void LostWriteTable::record_write(InodeId inode_id, uint64_t offset,
                                  uint64_t length, bool is_append) {
  std::optional<WriteLoss> loss = find_loss(inode_id);
  if (!loss) return;
  RangeSet& ranges = *loss->missing_ranges;
  // At this count, a write inside a missing range leaves the range whole.
  if (ranges.get_ranges().size() >= kMaxLostRangeCount && offset > 0 &&
      ranges.contains(offset - 1, length + 2)) {
    return;
  }
  // An append continues the file from its end, without the dropped tail.
  ranges.erase(offset, is_append ? kMaxFileSize - offset : length);
  loss->is_written_again |= is_append;
  insert_loss(inode_id, std::move(*loss));
}

std::optional<WriteLoss> LostWriteTable::find_loss(InodeId inode_id) {
  const WriteLoss* loss = losses_.find(inode_id);
  if (loss == nullptr) return std::nullopt;
  return *loss;
}

void LostWriteTable::insert_loss(InodeId inode_id, WriteLoss loss) {
  const uint64_t heap_size =
      loss.cause.message.size() +
      loss.missing_ranges->get_ranges().size() * kRangeHeapSize;
  losses_.insert(inode_id, std::move(loss), heap_size);
}

}  // namespace arenafs
