#include <algorithm>
#include <vector>

#include "metadata/data_loss.h"
#include "metadata/directory_snapshots/catalog.h"
#include "metadata/directory_snapshots/view.h"
#include "metadata/extended_attributes.h"
#include "metadata/extent_map.h"
#include "metadata/inodes.h"
#include "metadata/operations/operations.h"
#include "metadata/pending_holes.h"
#include "metadata/quotas.h"
#include "metadata/truncation.h"
#include "metadata/write_leases.h"
#include "protocol/file_mode.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

// Returns the bytes of `slices` in [offset, offset + length).
uint64_t count_mapped_bytes(const std::vector<FileSlice>& slices,
                            uint64_t offset, uint64_t length) {
  uint64_t byte_count = 0;
  for (const FileSlice& slice : slices) {
    if (slice.file_offset >= offset + length) break;
    byte_count += slice.clip_to(offset, offset + length).row.length;
  }
  return byte_count;
}

// One commit erases all slices under its data, so sharing must not multiply
// tiny ones. After kNotSupported, the caller copies the bytes.
Result<void> check_slice_density(const State& state, InodeId target_id,
                                 uint64_t offset, uint64_t length,
                                 size_t added_count) {
  constexpr uint64_t kMinMeanSliceLength = 256;
  constexpr uint64_t kMarginLength = 64 * kKiB;
  constexpr size_t kMaxMarginSliceCount = kMarginLength / kMinMeanSliceLength;
  const uint64_t end = offset + length;
  const size_t slice_count =
      added_count +
      (offset == 0 ? 0
                   : list_slices(state, target_id,
                                 offset - std::min(offset, kMarginLength),
                                 offset, kMaxMarginSliceCount)
                         .size()) +
      list_slices(state, target_id, end, end + kMarginLength,
                  kMaxMarginSliceCount)
          .size();
  if (slice_count <= kMaxMarginSliceCount + length / kMinMeanSliceLength)
    return {};
  return make_error(
      ErrorCode::kNotSupported,
      "sharing length={} at offset={} would leave slice_count={} around it",
      length, offset, slice_count);
}

Result<const InodeRow*> read_source(Context& context,
                                    const proto::CopyRange& request) {
  const InodeId source_id{request.source_id()};
  const SnapshotId snapshot_id{request.source_snapshot_id()};
  if (snapshot_id == SnapshotId{}) return read_regular_file(context, source_id);
  context.effects.read_keys.push_back(make_snapshot_key(snapshot_id));
  ASSIGN_OR_RETURN(const SnapshotView view,
                   SnapshotView::open_view(context.state, snapshot_id));
  ASSIGN_OR_RETURN(const InodeRow* source, view.find_inode(source_id));
  if (S_ISREG(source->mode)) return source;
  return make_error(ErrorCode::kInvalidArgument,
                    "inode_id={} is not a regular file", source_id);
}

// Returns the slices of a prefix of the source range that one command can copy.
SlicePage list_source_slices(const State& state,
                             const proto::CopyRange& request, uint64_t length) {
  constexpr size_t kMaxSnapshotSliceCount = 1024;
  const InodeId source_id{request.source_id()};
  const uint64_t end = request.source_offset() + length;
  if (request.source_snapshot_id() != 0) {
    SlicePage page =
        SnapshotView::open_view(state, SnapshotId{request.source_snapshot_id()})
            .get_value()
            .list_slices(source_id, request.source_offset(),
                         kMaxSnapshotSliceCount);
    std::erase_if(page.slices, [&](const FileSlice& slice) {
      return slice.file_offset >= end;
    });
    page.end_offset = std::min(page.end_offset, end);
    return page;
  }
  SlicePage page{list_visible_slices(state, source_id, request.source_offset(),
                                     end, kMaxCommitSliceCount + 1),
                 end};
  if (page.slices.size() > kMaxCommitSliceCount) {
    page.end_offset = page.slices.back().file_offset;
    page.slices.pop_back();
  }
  return page;
}

// Requires length > 0. Returns the length that was copied.
Result<uint64_t> share_slices(Context& context, const proto::CopyRange& request,
                              uint64_t length) {
  const uint64_t source_offset = request.source_offset();
  const uint64_t target_offset = request.target_offset();
  const size_t erase_limit =
      compute_erase_limit(context, InodeId{request.target_id()});
  const std::vector<FileSlice> old_slices =
      list_slices(context.state, InodeId{request.target_id()}, target_offset,
                  target_offset + length, erase_limit + 1);
  if (old_slices.size() > erase_limit) {
    length = old_slices.back().file_offset - target_offset;
  }
  const SlicePage page = list_source_slices(context.state, request, length);
  const std::vector<FileSlice>& slices = page.slices;
  length = page.end_offset - source_offset;
  if (context.rules_version >= 1) {
    RETURN_IF_ERROR(check_slice_density(context.state,
                                        InodeId{request.target_id()},
                                        target_offset, length, slices.size()));
  }
  const std::optional<uint64_t> remaining_bytes = find_remaining_bytes(
      context.state, InodeId{request.target_id()}, context.rules_version);
  const uint64_t added_bytes =
      count_mapped_bytes(slices, source_offset, length);
  const uint64_t erased_bytes =
      count_mapped_bytes(old_slices, target_offset, length);
  if (remaining_bytes && added_bytes > erased_bytes &&
      added_bytes - erased_bytes > *remaining_bytes) {
    return make_error(ErrorCode::kQuotaExceeded,
                      "length={} exceeds the quota's remaining_bytes={}",
                      length, *remaining_bytes);
  }

  // A source in a snapshot can be the range that the target loses.
  for (const FileSlice& slice : slices)
    ++context.state.extents.edit_row(slice.row.extent_address).reference_count;
  finish_pending_hole(context, InodeId{request.target_id()});
  FileEditor editor(context, InodeId{request.target_id()});
  editor.erase_range(target_offset, target_offset + length);
  for (const FileSlice& slice : slices) {
    FileSlice copy = slice.clip_to(source_offset, source_offset + length);
    copy.file_offset = copy.file_offset - source_offset + target_offset;
    editor.insert_slice(copy);
    release_extent(context, slice.row.extent_address);
  }
  InodeRow& target = editor.get_inode();
  set_file_size(context, InodeId{request.target_id()}, target,
                std::max(target.size, target_offset + length));
  target.modification_time = context.time;
  target.change_time = context.time;
  record_copy(context, request, length, target);
  if (request.clear_privileges()) {
    target.mode = clear_privilege_bits(target.mode);
  }
  erase_file_capabilities(context.state, InodeId{request.target_id()}, target);
  return length;
}

}  // namespace

MutationOutcome apply_copy_range(Context& context,
                                 const proto::CopyRange& request) {
  const InodeId source_id{request.source_id()};
  const InodeId target_id{request.target_id()};
  ASSIGN_OR_RETURN(const InodeRow* source, read_source(context, request));
  RETURN_IF_ERROR(read_regular_file(context, target_id));
  RETURN_IF_ERROR(
      check_lease_held(context, target_id, LeaseEpoch{request.lease_epoch()}));
  const uint64_t source_offset = request.source_offset();
  const uint64_t target_offset = request.target_offset();
  const uint64_t length = std::min(
      request.length(), source->size - std::min(source->size, source_offset));
  RETURN_IF_ERROR(check_file_range(target_offset, length));
  if (source_id == target_id && request.source_snapshot_id() == 0 &&
      source_offset < target_offset + length &&
      target_offset < source_offset + length) {
    return make_error(ErrorCode::kInvalidArgument,
                      "source_offset={} and target_offset={} overlap with "
                      "length={}",
                      source_offset, target_offset, length);
  }

  uint64_t copied_length = 0;
  if (length > 0) {
    if (auto result = resume_abandoned_erasure(context, target_id))
      return std::move(*result);
    ASSIGN_OR_RETURN(copied_length, share_slices(context, request, length));
  }
  proto::MutationResult result = make_inode_result(context.state, target_id);
  result.set_copied_length(copied_length);
  return result;
}

}  // namespace arenafs::metadata
