#include "metadata/compaction.h"

#include <algorithm>
#include <span>
#include <vector>

#include "base/range_set.h"
#include "metadata/extent_map.h"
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
// An extent is vacated if more than half of it, and at least this, is unused.
constexpr uint64_t kMinUnusedLength = 256 * kKiB;

bool is_mostly_unused(const State& state, const FileSlice& slice) {
  const ExtentRow& extent = state.extents.get_row(slice.row.extent_address);
  return extent.referenced_length < extent.data_length / 2 &&
         extent.data_length - extent.referenced_length >= kMinUnusedLength;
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

bool is_mapped(const State& state, InodeId inode_id,
               const proto::Slice& expected) {
  const uint64_t start = expected.file_offset();
  const uint64_t end = start + expected.length();
  const std::vector<FileSlice> slices =
      list_slices(state, inode_id, start, end, /*max_count=*/1);
  if (slices.empty()) return false;
  const FileSlice actual = slices.front().clip_to(start, end);
  return actual.row.length == expected.length() &&
         actual.row.extent_address == expected.extent().address() &&
         actual.row.extent_offset == expected.extent_offset() &&
         state.extents.get_row(actual.row.extent_address).nonce ==
             expected.extent().nonce();
}

}  // namespace

void plan_compaction(const State& state, InodeId inode_id, uint64_t offset,
                     proto::ExtentMap& plan) {
  const std::vector<FileSlice> slices = list_slices(
      state, inode_id, offset, kMaxFileSize, kMaxExaminedSliceCount);
  plan.set_start_offset(offset);
  plan.set_end_offset(slices.size() < kMaxExaminedSliceCount
                          ? kMaxFileSize
                          : slices.back().get_end());
  uint64_t planned_length = 0;
  size_t selected_end = 0;
  size_t next_run_index = 0;
  for (size_t index = 0; index < slices.size(); ++index) {
    if (planned_length >= kMaxExtentDataLength) {
      plan.set_end_offset(slices[index].file_offset);
      return;
    }
    if (index >= next_run_index) {
      const auto [count, worthwhile_count] =
          measure_run(std::span(slices).subspan(index));
      selected_end = index + worthwhile_count;
      // The rest of a run can be worthwhile without its first slices.
      next_run_index = std::max(selected_end,
                                index + std::min(count, kMinRunSliceCount / 2));
    }
    if (index < selected_end || is_mostly_unused(state, slices[index])) {
      store_slice(state, slices[index], *plan.add_slices());
      planned_length += slices[index].row.length;
    }
  }
}

Result<void> check_compaction(const State& state,
                              const proto::Commit& request) {
  if (request.replaced_slices_size() > kMaxCommitSliceCount ||
      request.minimum_size() != 0 || request.has_modification_time() ||
      request.release_write_lease()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a compaction may only replace up to {} slices",
                      kMaxCommitSliceCount);
  }
  const InodeId inode_id{request.inode_id()};
  RangeSet replaced_ranges;
  for (const proto::Slice& slice : request.replaced_slices()) {
    RETURN_IF_ERROR(check_file_range(slice.file_offset(), slice.length()));
    if (!is_mapped(state, inode_id, slice)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "inode_id={} has changed at file_offset={}", inode_id,
                        slice.file_offset());
    }
    replaced_ranges.insert(slice.file_offset(), slice.length());
  }
  for (const proto::Slice& slice : request.slices()) {
    if (!slice.has_extent() ||
        !replaced_ranges.contains(slice.file_offset(), slice.length())) {
      return make_error(ErrorCode::kInvalidArgument,
                        "slice file_offset={} length={} replaces no slice",
                        slice.file_offset(), slice.length());
    }
  }
  return {};
}

}  // namespace arenafs::metadata
