#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/counter.h"
#include "metadata/commit_steps.h"
#include "metadata/compaction.h"
#include "metadata/data_loss.h"
#include "metadata/extended_attributes.h"
#include "metadata/extent_map.h"
#include "metadata/inodes.h"
#include "metadata/open_writers.h"
#include "metadata/operations/operations.h"
#include "metadata/pending_holes.h"
#include "metadata/space.h"
#include "metadata/truncation.h"
#include "metadata/write_leases.h"
#include "protocol/extent_format.h"
#include "protocol/file_mode.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

using ExtentList = absl::InlinedVector<const proto::Extent*, 8>;

Result<void> check_slice(const proto::Slice& slice, uint64_t file_size) {
  RETURN_IF_ERROR(check_file_range(slice.file_offset(), slice.length()));
  if (!slice.has_extent()) return {};
  const proto::Extent& extent = slice.extent();
  if (extent.address() % kBlockSize != 0 ||
      extent.data_length() > kMaxExtentDataLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "extent address={} data_length={} is invalid",
                      extent.address(), extent.data_length());
  }
  if (slice.length() == 0 ||
      slice.extent_offset() + slice.length() > extent.data_length() ||
      slice.file_offset() + slice.length() > file_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "slice file_offset={} extent_offset={} length={} is "
                      "empty or exceeds data_length={} or size={}",
                      slice.file_offset(), slice.extent_offset(),
                      slice.length(), extent.data_length(), file_size);
  }
  return {};
}

Result<void> check_slices(const InodeRow& inode, const proto::Commit& request) {
  RETURN_IF_ERROR(check_file_range(0, request.minimum_size()));
  if (request.slices_size() > kMaxCommitSliceCount) {
    return make_error(ErrorCode::kInvalidArgument, "slice count={} exceeds {}",
                      request.slices_size(), kMaxCommitSliceCount);
  }
  for (const proto::Slice& slice : request.slices()) {
    RETURN_IF_ERROR(
        check_slice(slice, std::max(inode.size, request.minimum_size())));
  }
  return {};
}

// Validates and returns the distinct extents other than `stored_extent`, which
// may be null.
Result<ExtentList> collect_extents(const Context& context,
                                   const proto::Commit& request,
                                   const proto::Extent* stored_extent) {
  ExtentList extents;
  for (const proto::Slice& slice : request.slices()) {
    if (slice.has_extent() &&
        (stored_extent == nullptr ||
         !is_same_extent(slice.extent(), *stored_extent))) {
      extents.push_back(&slice.extent());
    }
  }
  std::stable_sort(extents.begin(), extents.end(),
                   [](const proto::Extent* left, const proto::Extent* right) {
                     return left->address() < right->address();
                   });
  const auto is_same = [](const proto::Extent* left,
                          const proto::Extent* right) {
    return is_same_extent(*left, *right);
  };
  extents.erase(std::unique(extents.begin(), extents.end(), is_same),
                extents.end());

  uint64_t previous_end = 0;
  for (const proto::Extent* extent : extents) {
    if (extent->address() < previous_end) {
      return make_error(ErrorCode::kInvalidArgument,
                        "two extents overlap at address={}", extent->address());
    }
    const uint64_t footprint = get_footprint(extent->data_length());
    RETURN_IF_ERROR(check_granted(context, extent->address(), footprint));
    previous_end = extent->address() + footprint;
  }
  return extents;
}

void write_slices(Context& context, const proto::Commit& request,
                  const ExtentList& extents, uint64_t file_size) {
  // A compaction replaces only visible slices.
  if (!extents.empty() && request.lease_epoch() != 0) {
    finish_pending_hole(context, InodeId{request.inode_id()});
  }
  for (const proto::Extent* extent : extents) insert_extent(context, *extent);
  FileEditor editor(context, InodeId{request.inode_id()});
  set_file_size(context, InodeId{request.inode_id()}, editor.get_inode(),
                file_size);
  for (const proto::Slice& slice : request.slices()) {
    editor.erase_range(slice.file_offset(),
                       slice.file_offset() + slice.length());
    if (!slice.has_extent()) continue;
    editor.insert_slice({slice.file_offset(),
                         {slice.extent().address(), slice.extent_offset(),
                          static_cast<uint32_t>(slice.length())}});
  }
  // Frees the extents that later slices of this commit have overwritten.
  for (const proto::Extent* extent : extents) {
    release_extent(context, extent->address());
  }
}

// Applies `request`, which has passed check_slices(), and whose sender may
// change the file `inode`. Its extents are new, except `stored_extent`.
Result<void> change_file(Context& context, const InodeRow* inode,
                         const proto::Commit& request,
                         const proto::Extent* stored_extent = nullptr) {
  const InodeId inode_id{request.inode_id()};
  ASSIGN_OR_RETURN(const Time modification_time,
                   parse_time(request.modification_time()));
  const uint64_t previous_size = inode->size;
  const uint64_t file_size = std::max(previous_size, request.minimum_size());
  ASSIGN_OR_RETURN(const ExtentList extents,
                   collect_extents(context, request, stored_extent));

  if (!request.slices().empty() || file_size != inode->size) {
    // The first slice can overwrite every earlier one of that extent.
    if (stored_extent != nullptr)
      ++context.state.extents.edit_row(stored_extent->address())
            .reference_count;
    write_slices(context, request, extents, file_size);
    if (stored_extent != nullptr)
      release_extent(context, stored_extent->address());
  }
  if (request.has_modification_time()) {
    InodeRow& row = touch_inode(context, inode_id);
    if (!precedes_time_update(context.state, inode_id, modification_time)) {
      row.modification_time = modification_time;
    }
    record_commit(context, request, previous_size, row);
    if (request.clear_privileges()) row.mode = clear_privilege_bits(row.mode);
    erase_file_capabilities(context.state, inode_id, row);
  }
  if (request.release_write_lease()) release_write_lease(context, inode_id);
  update_open_writer(context, request);
  return {};
}

bool changes_contents(const InodeRow& inode, const proto::Commit& request) {
  return !request.slices().empty() || request.minimum_size() > inode.size;
}

bool is_lone_hole(const proto::Commit& request) {
  return request.slices_size() == 1 && !request.slices(0).has_extent();
}

// Whether `request` continues the file's pending hole.
bool covers_pending_hole(const State& state, const proto::Commit& request) {
  if (!is_lone_hole(request)) return false;
  const proto::Slice& slice = request.slices(0);
  const std::optional<PendingHole> hole =
      find_pending_hole(state, InodeId{request.inode_id()});
  return hole && hole->start >= slice.file_offset() &&
         hole->end <= slice.file_offset() + slice.length();
}

// Applies a commit whose only slice is a hole, or the end of that hole.
MutationOutcome punch_hole(Context& context, const InodeRow* inode,
                           proto::Commit request) {
  const InodeId inode_id{request.inode_id()};
  proto::Slice& hole = *request.mutable_slices(0);
  const uint64_t end = hole.file_offset() + hole.length();
  const uint64_t offset = hole.file_offset();
  const uint64_t start = find_erase_start(context, inode_id, offset, end);
  hole.set_file_offset(start);
  hole.set_length(end - start);
  RETURN_IF_ERROR(change_file(context, inode, request));
  if (context.rules_version >= 2)
    record_hole(context, inode_id, offset, start, end);
  proto::MutationResult result = make_inode_result(context.state, inode_id);
  result.set_is_partial(start != offset);
  return result;
}

MutationOutcome apply_step(Context& context, const InodeRow* inode,
                           const CommitStep& step) {
  State& state = context.state;
  const InodeId inode_id{step.commit.inode_id()};
  if (step.continued_extent != nullptr &&
      (step.commit.slices().empty() ||
       !is_stored_extent(state, *step.continued_extent))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "another commit of inode_id={} is unfinished", inode_id);
  }
  RETURN_IF_ERROR(
      change_file(context, inode, step.commit, step.continued_extent));
  COUNT_EVENT("metadata.commit_step_applied");
  if (!step.commit.release_write_lease()) {
    state.write_leases.edit_row(inode_id).partial_commit_length =
        step.partial_commit_length;
  }
  proto::MutationResult result = make_inode_result(state, inode_id);
  result.set_is_partial(step.partial_commit_length > 0);
  return result;
}

}  // namespace

MutationOutcome apply_commit(Context& context, const proto::Commit& request) {
  if (request.is_close_report()) {
    update_open_writer(context, request);
    return proto::MutationResult();
  }
  const InodeId inode_id{request.inode_id()};
  ASSIGN_OR_RETURN(const InodeRow* inode, read_regular_file(context, inode_id));
  if (request.replaced_slices().empty()) {
    RETURN_IF_ERROR(
        check_lease_held(context, inode_id, LeaseEpoch{request.lease_epoch()}));
    RETURN_IF_ERROR(check_slices(*inode, request));
    if (changes_contents(*inode, request) &&
        !covers_pending_hole(context.state, request)) {
      if (auto result = resume_abandoned_erasure(context, inode_id))
        return std::move(*result);
    }
    if (is_lone_hole(request)) return punch_hole(context, inode, request);
    if (context.rules_version >= 2) {
      if (const auto step = plan_commit_step(context, *inode, request))
        return apply_step(context, inode, *step);
    }
    RETURN_IF_ERROR(change_file(context, inode, request));
    return make_inode_result(context.state, inode_id);
  }
  proto::MutationResult result;
  ASSIGN_OR_RETURN(const proto::Commit commit,
                   resolve_compaction(context, request, result));
  RETURN_IF_ERROR(check_slices(*inode, commit));
  RETURN_IF_ERROR(change_file(context, inode, commit));
  result.MergeFrom(make_inode_result(context.state, inode_id));
  return result;
}

}  // namespace arenafs::metadata
