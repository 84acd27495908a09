#include "metadata/data_loss.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "metadata/extent_map.h"
#include "metadata/file_flags.h"
#include "metadata/storage.pb.h"
#include "metadata/write_leases.h"
#include "protocol/file_ranges.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

// The starts and ends of disjoint ranges, in order.
using OffsetList = google::protobuf::RepeatedField<uint64_t>;

constexpr int kMaxUnwrittenRangeCountBeforeRules8 = 128;
constexpr int kMaxUnnotifiedMemberCount = 256;
constexpr int kMaxUnreportedLeaseCount = 256;

OffsetList convert_to_offsets(const FileRangeList& ranges) {
  OffsetList offsets;
  for (const proto::Range& range : ranges) {
    offsets.Add(range.address());
    offsets.Add(range.address() + range.length());
  }
  return offsets;
}

FileRangeList convert_to_ranges(const OffsetList& offsets) {
  FileRangeList ranges;
  for (int index = 0; index < offsets.size(); index += 2) {
    proto::Range& range = *ranges.Add();
    range.set_address(offsets[index]);
    range.set_length(offsets[index + 1] - offsets[index]);
  }
  return ranges;
}

proto::DataLossRecord load_record(const State& state, InodeId inode_id) {
  proto::DataLossRecord record;
  if (const std::string* row = state.data_losses.find_row(inode_id))
    CHECK(record.ParseFromString(*row));
  if (!record.unwritten_ranges().empty()) {
    *record.mutable_unwritten_offsets() =
        convert_to_offsets(record.unwritten_ranges());
    record.clear_unwritten_ranges();
  }
  return record;
}

void store_record(Context& context, InodeId inode_id,
                  proto::DataLossRecord& record) {
  if (record.missing_ranges().empty()) record.clear_unnotified_member_names();
  if (record.missing_ranges().empty() && record.unwritten_offsets().empty()) {
    context.state.data_losses.erase_row(inode_id);
    return;
  }
  if (context.rules_version < 8) {
    *record.mutable_unwritten_ranges() =
        convert_to_ranges(record.unwritten_offsets());
    record.clear_unwritten_offsets();
  }
  context.state.data_losses.put_row(inode_id, record.SerializeAsString());
}

// At `max_count` ranges, a write inside one of them leaves it whole.
OffsetList subtract_ranges(const OffsetList& offsets, const RangeSet& written,
                           int max_count) {
  const auto is_inside = [&](OffsetList::const_iterator successor) {
    return (successor - offsets.begin()) % 2 == 1;
  };
  OffsetList result;
  auto next = offsets.begin();
  for (const auto& [start, end] : written.get_ranges()) {
    const auto first = std::lower_bound(next, offsets.end(), start);
    result.Add(next, first);
    next = std::upper_bound(first, offsets.end(), end);
    if (first == next &&
        (result.size() + (offsets.end() - next)) / 2 >= max_count) {
      continue;
    }
    if (is_inside(first)) result.Add(start);
    if (is_inside(next)) result.Add(end);
  }
  result.Add(next, offsets.end());
  return result;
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

// A write of the byte at `end_offset` continues the file.
void record_write(Context& context, InodeId inode_id, InodeRow& inode,
                  std::optional<uint64_t> end_offset,
                  absl::FunctionRef<void(RangeSet&)> add_written_ranges) {
  const bool is_notified = has_file_flag(inode, FileFlag::kWriterNotified);
  const bool lacked_space = has_file_flag(inode, FileFlag::kLackedSpace);
  set_write_version(context, inode_id, inode);
  if (context.state.data_losses.find_row(inode_id) == nullptr) return;
  RangeSet written;
  add_written_ranges(written);
  proto::DataLossRecord record = load_record(context.state, inode_id);
  if (is_notified) record.clear_missing_ranges();
  *record.mutable_missing_ranges() = convert_to_ranges(
      subtract_ranges(convert_to_offsets(record.missing_ranges()), written,
                      kMaxLostRangeCount));
  OffsetList& unwritten = *record.mutable_unwritten_offsets();
  unwritten = subtract_ranges(unwritten, written,
                              context.rules_version >= 8
                                  ? kMaxLostRangeCount
                                  : kMaxUnwrittenRangeCountBeforeRules8);
  const bool is_rewritten =
      !written.empty() && (unwritten.empty() || unwritten[0] >= inode.size);
  if (is_rewritten || (end_offset && written.contains(*end_offset, 1))) {
    record.clear_unreported_lease_epochs();
    record.clear_unreported_generations();
  }
  store_record(context, inode_id, record);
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
  const OffsetList& unwritten = record.unwritten_offsets();
  for (int index = 0; index < unwritten.size(); index += 2) {
    ranges.erase(written_start, unwritten[index] - written_start);
    written_start = unwritten[index + 1];
  }
  ranges.erase(written_start, kMaxFileSize - written_start);
  return ranges;
}

void add_unreported_lease(proto::DataLossRecord& record,
                          const WriteLeaseRow& lease) {
  if (record.unreported_lease_epochs_size() < kMaxUnreportedLeaseCount) {
    record.add_unreported_lease_epochs(to_integer(lease.epoch));
    record.add_unreported_generations(to_integer(lease.generation));
  } else {
    // No report has these values, so only a repair removes them.
    record.set_unreported_lease_epochs(0, kMaxUint64);
    record.set_unreported_generations(0, kMaxUint64);
  }
}

bool has_unreported_lease(const State& state, InodeId inode_id) {
  return state.data_losses.find_row(inode_id) != nullptr &&
         !load_record(state, inode_id).unreported_lease_epochs().empty();
}

}  // namespace

void record_resize(Context& context, InodeId inode_id, InodeRow& inode) {
  set_write_version(context, inode_id, inode);
  context.state.data_losses.erase_row(inode_id);
}

void record_commit(Context& context, const proto::Commit& commit,
                   uint64_t previous_size, InodeRow& inode) {
  const InodeId inode_id{commit.inode_id()};
  if (commit.has_append()) context.state.data_losses.erase_row(inode_id);
  record_write(context, inode_id, inode, previous_size, [&](RangeSet& ranges) {
    // The program can have changed only one byte of each page.
    if (commit.has_writeback()) return;
    for (const proto::Slice& slice : commit.slices()) {
      if (slice.has_extent() && !slice.is_writeback())
        ranges.insert(slice.file_offset(), slice.length());
    }
  });
}

void record_copy(Context& context, const proto::CopyRange& copy,
                 uint64_t copied_length, InodeRow& inode) {
  record_write(context, InodeId{copy.target_id()}, inode,
               /*end_offset=*/std::nullopt, [&](RangeSet& ranges) {
                 ranges.insert(copy.target_offset(), copied_length);
               });
}

void track_later_writes(Context& context, InodeId inode_id,
                        const WriteLeaseRow* unreported_lease) {
  const InodeRow* inode = context.state.inodes.find_row(inode_id);
  if (context.rules_version < 7 || inode == nullptr || !S_ISREG(inode->mode))
    return;
  proto::DataLossRecord record = load_record(context.state, inode_id);
  if (record.unwritten_offsets().empty())
    record.set_base_write_version(get_write_version(*inode));
  record.clear_unwritten_offsets();
  record.add_unwritten_offsets(0);
  record.add_unwritten_offsets(kMaxFileSize);
  if (context.rules_version >= 8 && unreported_lease != nullptr)
    add_unreported_lease(record, *unreported_lease);
  store_record(context, inode_id, record);
}

void revoke_write_lease(Context& context, InodeId inode_id) {
  const WriteLeaseRow lease = context.state.write_leases.get_row(inode_id);
  release_write_lease(context, inode_id);
  track_later_writes(context, inode_id, &lease);
}

void record_lease_report(Context& context,
                         const proto::ReportDataLoss& report) {
  const State& state = context.state;
  const InodeId inode_id{report.inode_id()};
  if (const WriteLeaseRow* lease = state.write_leases.find_row(inode_id)) {
    const bool has_epoch = to_integer(lease->epoch) == report.lease_epoch();
    // A member can rejoin before its fenced generation is released. Its live
    // one can have acquired the lease again.
    const bool is_of_fenced_generation =
        context.rules_version >= 8 &&
        (has_epoch ||
         to_integer(lease->generation) == report.holder_generation()) &&
        state.members.get_row(lease->generation).name ==
            state.members.get_row(context.sender).name;
    if (lease->generation == context.sender ? has_epoch
                                            : is_of_fenced_generation)
      release_write_lease(context, inode_id);
  }
  proto::DataLossRecord record = load_record(state, inode_id);
  auto& epochs = *record.mutable_unreported_lease_epochs();
  auto& generations = *record.mutable_unreported_generations();
  for (int index = 0; index < epochs.size(); ++index) {
    if (epochs[index] != report.lease_epoch() &&
        generations[index] != report.holder_generation())
      continue;
    epochs.erase(epochs.begin() + index);
    generations.erase(generations.begin() + index);
    return store_record(context, inode_id, record);
  }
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
    store_record(context, inode_id, record);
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
    store_record(context, inode_id, record);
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
         is_sorted(record.unwritten_ranges()) &&
         record.unwritten_offsets_size() % 2 == 0 &&
         record.unreported_lease_epochs_size() ==
             record.unreported_generations_size() &&
         is_sorted(convert_to_ranges(record.unwritten_offsets()));
}

Result<void> check_publication(Context& context, InodeId inode_id,
                               bool replaces_file) {
  const InodeRow& inode = context.state.inodes.get_row(inode_id);
  const bool is_marked =
      has_file_flag(inode, FileFlag::kDataLoss) &&
      (replaces_file || !has_file_flag(inode, FileFlag::kWriterNotified));
  if (!is_marked &&
      !(replaces_file && has_unreported_lease(context.state, inode_id))) {
    return {};
  }
  context.effects.read_keys.push_back({inode_id});
  return make_error(has_file_flag(inode, FileFlag::kLackedSpace)
                        ? ErrorCode::kNoSpace
                        : ErrorCode::kStaleWriteLease,
                    "inode_id={} {} data that a mount had accepted", inode_id,
                    is_marked ? "lacks" : "may lack");
}

}  // namespace arenafs::metadata
