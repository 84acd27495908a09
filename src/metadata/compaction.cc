#include "metadata/compaction.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <iterator>
#include <optional>
#include <span>
#include <vector>

#include "metadata/commit_steps.h"
#include "metadata/extent_users.h"
#include "metadata/space.h"
#include "protocol/extent_format.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

constexpr size_t kMaxExaminedSliceCount = 4096;
// A run of adjacent short slices is rewritten if it has enough of them, and if
// that copies at most kMaxBytesPerSlice for each slice that it removes.
constexpr uint64_t kShortSliceLength = kMiB;
constexpr size_t kMinRunSliceCount = 32;
constexpr uint64_t kMaxBytesPerSlice = 64 * kKiB;
// Shorter plans would take too many queries for the space that they free.
constexpr uint64_t kMinPlanLimit = 128 * kKiB;
// Below this fraction of the capacity, no rewrite may reduce the free space.
constexpr uint64_t kReserveDivisor = 20;

// Version 0.1.0 recorded only the time of a backup. Only a plan may use this:
// the logs of 0.1.0 and 0.2.0 hold compactions of such files, which applied.
bool is_older_than_unindexed_backup(const State& state, InodeId inode_id) {
  const InodeRow* inode = state.inodes.find_row(inode_id);
  const EventSummaryRow& summary = state.globals.event_summary;
  return inode != nullptr && summary.last_backup_index == 0 &&
         summary.last_backup_time.seconds != 0 &&
         std::min(inode->modification_time.seconds,
                  inode->change_time.seconds) <=
             summary.last_backup_time.seconds;
}

// Whether a rewrite of one slice would duplicate data that has another owner.
bool is_shared(const State& state, const FileSlice& slice) {
  const ExtentRow& extent = state.extents.get_row(slice.row.extent_address);
  if (extent.reference_count == 1) return false;
  const auto owners = get_extent_owners(state, slice.row.extent_address);
  return extent.referenced_length > extent.data_length ||
         owners.begin()->first.slice.inode_id !=
             std::prev(owners.end())->first.slice.inode_id;
}

// Replaces is_needed_by_snapshot() in commands with a rules_version below 6. It
// is false for a moved extent.
bool precedes_snapshot(const State& state, uint64_t address,
                       const CoveringSnapshots& snapshots) {
  const uint64_t commit_index = state.extents.get_row(address).commit_index;
  return std::ranges::any_of(snapshots, [&](const CoveringSnapshot& snapshot) {
    return commit_index < to_integer(snapshot.snapshot_id);
  });
}

// Returns the number of leading `slices` that form a run of adjacent short
// slices, and the length of its longest prefix that is worth rewriting.
std::pair<size_t, size_t> measure_run(std::span<const FileSlice> slices) {
  size_t count = 0;
  size_t worthwhile_count = 0;
  uint64_t length = 0;
  while (count < slices.size() &&
         slices[count].row.length < kShortSliceLength &&
         slices[count].file_offset == slices.front().file_offset + length) {
    length += slices[count++].row.length;
    if (count >= kMinRunSliceCount && length <= count * kMaxBytesPerSlice) {
      worthwhile_count = count;
    }
  }
  return {count, worthwhile_count};
}

// Returns the slice of the file that contains `expected`, if any.
std::optional<FileSlice> find_mapped_slice(const State& state, InodeId inode_id,
                                           const proto::Slice& expected) {
  const uint64_t start = expected.file_offset();
  const uint64_t end = start + expected.length();
  const std::vector<FileSlice> slices =
      list_visible_slices(state, inode_id, start, end, /*max_count=*/1);
  if (slices.empty()) return std::nullopt;
  const FileSlice actual = slices.front().clip_to(start, end);
  const bool is_mapped =
      actual.row.length == expected.length() &&
      actual.row.extent_address == expected.extent().address() &&
      actual.row.extent_offset == expected.extent_offset() &&
      state.extents.get_row(actual.row.extent_address).nonce ==
          expected.extent().nonce();
  return is_mapped ? std::optional(slices.front()) : std::nullopt;
}

// Returns those of `slices` that are in a worthwhile run or a mostly unused
// extent.
std::vector<FileSlice> select_slices(const State& state,
                                     std::span<const FileSlice> slices) {
  std::vector<FileSlice> selected;
  size_t selected_end = 0;
  size_t next_run_index = 0;
  for (size_t index = 0; index < slices.size(); ++index) {
    if (index >= next_run_index) {
      const auto [count, worthwhile_count] = measure_run(slices.subspan(index));
      selected_end = index + worthwhile_count;
      // The rest of a run can be worthwhile without its first slices.
      next_run_index = std::max(selected_end,
                                index + std::min(count, kMinRunSliceCount / 2));
    }
    const uint64_t address = slices[index].row.extent_address;
    if (index < selected_end ||
        is_mostly_unused(state.extents.get_row(address))) {
      selected.push_back(slices[index]);
    }
  }
  return selected;
}

// Erases the slices whose extent has references that are not in `slices`.
void keep_vacated_extents(const State& state, std::vector<FileSlice>& slices) {
  absl::flat_hash_map<uint64_t, uint64_t> slice_counts;
  for (const FileSlice& slice : slices)
    ++slice_counts[slice.row.extent_address];
  std::erase_if(slices, [&](const FileSlice& slice) {
    const uint64_t address = slice.row.extent_address;
    return slice_counts[address] <
           state.extents.get_row(address).reference_count;
  });
}

// Appends `slice`, or extends the last slice if `slice` continues it.
void append_slice(const proto::Slice& slice, proto::Commit& commit) {
  if (!commit.slices().empty()) {
    proto::Slice& last = *commit.mutable_slices()->rbegin();
    if (last.file_offset() + last.length() == slice.file_offset() &&
        last.extent_offset() + last.length() == slice.extent_offset() &&
        is_same_extent(last.extent(), slice.extent())) {
      last.set_length(last.length() + slice.length());
      return;
    }
  }
  *commit.add_slices() = slice;
}

}  // namespace

void plan_compaction(const State& state, InodeId inode_id, uint64_t offset,
                     proto::ExtentMap& plan) {
  plan.set_start_offset(offset);
  plan.set_end_offset(kMaxFileSize);
  const UsableSpace space = compute_usable_space(state);
  const uint64_t free_bytes = space.get_spare_bytes();
  const uint64_t limit = std::min(kMaxExtentDataLength, free_bytes / 2);
  if (limit < kMinPlanLimit || is_unchanged_since_backup(state, inode_id) ||
      is_older_than_unindexed_backup(state, inode_id) ||
      get_partial_commit_length(state, inode_id) > 0) {
    return;
  }

  std::vector<FileSlice> slices = list_visible_slices(
      state, inode_id, offset, kMaxFileSize, kMaxExaminedSliceCount);
  if (slices.size() == kMaxExaminedSliceCount) {
    plan.set_end_offset(slices.back().get_end());
  }
  const CoveringSnapshots snapshots = list_covering_snapshots(state, inode_id);
  std::erase_if(slices, [&](const FileSlice& slice) {
    return slice.row.length > limit || is_shared(state, slice) ||
           is_needed_by_snapshot(state, snapshots, inode_id, slice);
  });
  slices = select_slices(state, slices);
  uint64_t length = 0;
  for (size_t index = 0; index < slices.size(); ++index) {
    if (length + slices[index].row.length > limit) {
      plan.set_end_offset(slices[index].file_offset);
      slices.resize(index);
      break;
    }
    length += slices[index].row.length;
  }
  if (free_bytes - length < space.capacity_bytes / kReserveDivisor) {
    keep_vacated_extents(state, slices);
  }
  for (const FileSlice& slice : slices) {
    store_slice(state, slice, *plan.add_slices());
  }
}

Result<proto::Commit> resolve_compaction(const Context& context,
                                         const proto::Commit& request,
                                         proto::MutationResult& result) {
  const State& state = context.state;
  if (request.slices_size() > kMaxCommitSliceCount ||
      request.slices_size() != request.replaced_slices_size() ||
      request.minimum_size() != 0 || request.has_modification_time() ||
      request.release_write_lease()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a compaction may only replace up to {} slices",
                      kMaxCommitSliceCount);
  }
  const InodeId inode_id{request.inode_id()};
  const bool is_movable = !is_unchanged_since_backup(state, inode_id) &&
                          get_partial_commit_length(state, inode_id) == 0;
  const CoveringSnapshots snapshots = list_covering_snapshots(state, inode_id);
  const auto is_in_snapshot = [&](const FileSlice& slice) {
    return context.rules_version >= 6
               ? is_needed_by_snapshot(state, snapshots, inode_id, slice)
               : precedes_snapshot(state, slice.row.extent_address, snapshots);
  };
  proto::Commit commit;
  commit.set_inode_id(request.inode_id());
  for (int index = 0; index < request.slices_size(); ++index) {
    const proto::Slice& slice = request.slices(index);
    const proto::Slice& replaced = request.replaced_slices(index);
    RETURN_IF_ERROR(check_file_range(slice.file_offset(), slice.length()));
    if (!slice.has_extent() || slice.file_offset() != replaced.file_offset() ||
        slice.length() != replaced.length()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "slice file_offset={} length={} replaces no slice",
                        slice.file_offset(), slice.length());
    }
    const std::optional<FileSlice> mapped =
        find_mapped_slice(state, inode_id, replaced);
    if (is_movable && mapped && !is_in_snapshot(*mapped)) {
      append_slice(slice, commit);
    } else {
      result.add_skipped_slice_indexes(index);
    }
  }
  return commit;
}

}  // namespace arenafs::metadata
