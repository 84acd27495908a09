#include "metadata/data_loss.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "metadata/extent_map.h"
#include "metadata/file_flags.h"
#include "metadata/storage.pb.h"
#include "protocol/file_ranges.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

// A crashed member never reports, so its files keep these ranges, and each of
// their commits parses them.
constexpr int kMaxUnwrittenRangeCount = 128;
constexpr int kMaxUnnotifiedMemberCount = 256;

proto::DataLossRecord load_record(const State& state, InodeId inode_id) {
  proto::DataLossRecord record;
  if (const std::string* row = state.data_losses.find_row(inode_id))
    CHECK(record.ParseFromString(*row));
  return record;
}

void store_record(State& state, InodeId inode_id,
                  proto::DataLossRecord& record) {
  if (record.missing_ranges().empty()) record.clear_unnotified_member_names();
  if (record.missing_ranges().empty() && record.unwritten_ranges().empty()) {
    state.data_losses.erase_row(inode_id);
  } else {
    state.data_losses.put_row(inode_id, record.SerializeAsString());
  }
}

// At `max_count` ranges, a write inside one of them leaves it whole.
void subtract_ranges(const RangeSet& written, size_t max_count,
                     FileRangeList& list) {
  RangeSet ranges = parse_file_ranges(list);
  for (const auto& [start, end] : written.get_ranges()) {
    if (ranges.get_ranges().size() < max_count || start == 0 ||
        !ranges.contains(start - 1, end - start + 2)) {
      ranges.erase(start, end - start);
    }
  }
  list = serialize_file_ranges(ranges);
}

// Also clears the mark.
void set_write_version(const Context& context, InodeId inode_id,
                       InodeRow& inode) {
  if (context.rules_version < 2) return;
  const WriteLeaseRow* lease = context.state.write_leases.find_row(inode_id);
  const uint64_t version =
      lease == nullptr ? context.log_index : to_integer(lease->epoch);
  const bool is_truncated = has_file_flag(inode, FileFlag::kTruncatedSlices);
  inode.device_number = version << kFileFlagCount;
  set_file_flag(inode, FileFlag::kTruncatedSlices, is_truncated);
}

void record_write(Context& context, InodeId inode_id, InodeRow& inode,
                  absl::FunctionRef<void(RangeSet&)> add_written_ranges) {
  const bool is_notified = has_file_flag(inode, FileFlag::kWriterNotified);
  const bool lacked_space = has_file_flag(inode, FileFlag::kLackedSpace);
  set_write_version(context, inode_id, inode);
  if (context.state.data_losses.find_row(inode_id) == nullptr) return;
  RangeSet written;
  add_written_ranges(written);
  proto::DataLossRecord record = load_record(context.state, inode_id);
  if (is_notified) record.clear_missing_ranges();
  subtract_ranges(written, kMaxLostRangeCount,
                  *record.mutable_missing_ranges());
  subtract_ranges(written, kMaxUnwrittenRangeCount,
                  *record.mutable_unwritten_ranges());
  store_record(context.state, inode_id, record);
  if (record.missing_ranges().empty()) return;
  set_file_flag(inode, FileFlag::kDataLoss, true);
  set_file_flag(inode, FileFlag::kLackedSpace, lacked_space);
}

// Returns the ranges of `report` that no later write has repaired.
RangeSet list_missing_ranges(const proto::DataLossRecord& record,
                             const proto::ReportDataLoss& report,
                             bool has_later_write) {
  RangeSet ranges = parse_file_ranges(report.dropped_ranges());
  if (!has_later_write) return ranges;
  // A truncation or an append has ended the tracking that began at the loss.
  if (record.base_write_version() > report.write_version()) return {};
  uint64_t written_start = 0;
  for (const proto::Range& unwritten : record.unwritten_ranges()) {
    ranges.erase(written_start, unwritten.address() - written_start);
    written_start = unwritten.address() + unwritten.length();
  }
  ranges.erase(written_start, kMaxFileSize - written_start);
  return ranges;
}

}  // namespace

void record_resize(Context& context, InodeId inode_id, InodeRow& inode) {
  set_write_version(context, inode_id, inode);
  context.state.data_losses.erase_row(inode_id);
}

void record_commit(Context& context, const proto::Commit& commit,
                   InodeRow& inode) {
  const InodeId inode_id{commit.inode_id()};
  if (commit.has_append()) context.state.data_losses.erase_row(inode_id);
  record_write(context, inode_id, inode, [&](RangeSet& ranges) {
    // The program can have changed only one byte of each page.
    if (commit.has_writeback()) return;
    for (const proto::Slice& slice : commit.slices()) {
      if (slice.has_extent())
        ranges.insert(slice.file_offset(), slice.length());
    }
  });
}

void record_copy(Context& context, const proto::CopyRange& copy,
                 uint64_t copied_length, InodeRow& inode) {
  record_write(context, InodeId{copy.target_id()}, inode,
               [&](RangeSet& ranges) {
                 ranges.insert(copy.target_offset(), copied_length);
               });
}

void track_later_writes(Context& context, InodeId inode_id) {
  const InodeRow* inode = context.state.inodes.find_row(inode_id);
  if (context.rules_version < 7 || inode == nullptr || !S_ISREG(inode->mode))
    return;
  proto::DataLossRecord record = load_record(context.state, inode_id);
  if (record.unwritten_ranges().empty())
    record.set_base_write_version(get_write_version(*inode));
  record.clear_unwritten_ranges();
  record.add_unwritten_ranges()->set_length(kMaxFileSize);
  store_record(context.state, inode_id, record);
}

void record_data_loss(Context& context, const proto::ReportDataLoss& report) {
  State& state = context.state;
  const InodeId inode_id{report.inode_id()};
  // No cached result or snapshot shows the flags. A report cannot be refused,
  // so it must not save the inode beyond the state's size limit.
  InodeRow& inode = context.rules_version >= 6
                        ? state.inodes.edit_unobserved_row(inode_id)
                        : state.inodes.edit_row(inode_id);
  const bool has_later_write =
      get_write_version(inode) > report.write_version();
  proto::DataLossRecord record = load_record(state, inode_id);
  auto& names = *record.mutable_unnotified_member_names();
  // Unlike the generation, the name survives a fence.
  const std::string& sender_name = state.members.get_row(context.sender).name;
  const auto sender_entry = std::find(names.begin(), names.end(), sender_name);
  if (report.is_writer_notified()) {
    // The mark can be that of a later loss. A cleared one stays cleared.
    if (has_later_write && record.missing_ranges().empty()) return;
    if (sender_entry != names.end()) names.erase(sender_entry);
    store_record(state, inode_id, record);
    if (!names.empty()) return;
  } else {
    RangeSet ranges = list_missing_ranges(record, report, has_later_write);
    if (has_later_write && ranges.empty()) return;
    if (!has_file_flag(inode, FileFlag::kWriterNotified)) {
      for (const proto::Range& range : record.missing_ranges())
        ranges.insert(range.address(), range.length());
    }
    *record.mutable_missing_ranges() = serialize_file_ranges(ranges);
    if (sender_entry == names.end() && names.size() < kMaxUnnotifiedMemberCount)
      record.add_unnotified_member_names(sender_name);
    store_record(state, inode_id, record);
    set_file_flag(inode, FileFlag::kDataLoss, true);
  }
  set_file_flag(inode, FileFlag::kWriterNotified, report.is_writer_notified());
  set_file_flag(inode, FileFlag::kLackedSpace, report.lacked_space());
}

bool is_valid_loss_record(const std::string& row) {
  const auto is_sorted = [](const FileRangeList& list) {
    uint64_t end = 0;
    return std::ranges::all_of(list, [&](const proto::Range& range) {
      return std::exchange(end, range.address() + range.length()) <=
                 range.address() &&
             !check_file_range(range.address(), range.length()).has_error();
    });
  };
  proto::DataLossRecord record;
  return record.ParseFromString(row) && is_sorted(record.missing_ranges()) &&
         is_sorted(record.unwritten_ranges());
}

Result<void> check_publication(Context& context, InodeId inode_id,
                               bool replaces_file) {
  const InodeRow& inode = context.state.inodes.get_row(inode_id);
  if (!has_file_flag(inode, FileFlag::kDataLoss) ||
      (has_file_flag(inode, FileFlag::kWriterNotified) && !replaces_file)) {
    return {};
  }
  context.effects.read_keys.push_back({inode_id});
  return make_error(has_file_flag(inode, FileFlag::kLackedSpace)
                        ? ErrorCode::kNoSpace
                        : ErrorCode::kStaleWriteLease,
                    "inode_id={} lacks data that a mount had accepted",
                    inode_id);
}

}  // namespace arenafs::metadata
