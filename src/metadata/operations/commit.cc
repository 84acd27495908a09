#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "metadata/compaction.h"
#include "metadata/extent_map.h"
#include "metadata/inodes.h"
#include "metadata/operations/operations.h"
#include "metadata/space.h"
#include "metadata/write_leases.h"
#include "protocol/extent_format.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

using ExtentList = absl::InlinedVector<const proto::Extent*, 8>;

Result<void> check_authority(const Context& context,
                             const proto::Commit& request) {
  if (!request.replaced_slices().empty())
    return check_compaction(context.state, request);
  return check_lease_held(context, InodeId{request.inode_id()},
                          LeaseEpoch{request.lease_epoch()});
}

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

bool is_same_extent(const proto::Extent* left, const proto::Extent* right) {
  return left->address() == right->address() &&
         left->data_length() == right->data_length() &&
         left->nonce() == right->nonce() &&
         left->root_checksum() == right->root_checksum();
}

// Validates the slices and returns their distinct extents.
Result<ExtentList> collect_extents(const Context& context,
                                   const proto::Commit& request,
                                   uint64_t file_size) {
  if (request.slices_size() > kMaxCommitSliceCount) {
    return make_error(ErrorCode::kInvalidArgument, "slice count={} exceeds {}",
                      request.slices_size(), kMaxCommitSliceCount);
  }
  ExtentList extents;
  for (const proto::Slice& slice : request.slices()) {
    RETURN_IF_ERROR(check_slice(slice, file_size));
    if (slice.has_extent()) extents.push_back(&slice.extent());
  }
  std::stable_sort(extents.begin(), extents.end(),
                   [](const proto::Extent* left, const proto::Extent* right) {
                     return left->address() < right->address();
                   });
  extents.erase(std::unique(extents.begin(), extents.end(), is_same_extent),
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
  for (const proto::Extent* extent : extents) insert_extent(context, *extent);
  FileEditor editor(context, InodeId{request.inode_id()});
  editor.get_inode().size = file_size;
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

}  // namespace

MutationOutcome apply_commit(Context& context, const proto::Commit& request) {
  const InodeId inode_id{request.inode_id()};
  ASSIGN_OR_RETURN(const InodeRow* inode, read_regular_file(context, inode_id));
  RETURN_IF_ERROR(check_authority(context, request));
  RETURN_IF_ERROR(check_file_range(0, request.minimum_size()));
  ASSIGN_OR_RETURN(const Time modification_time,
                   parse_time(request.modification_time()));
  const uint64_t file_size = std::max(inode->size, request.minimum_size());
  ASSIGN_OR_RETURN(const ExtentList extents,
                   collect_extents(context, request, file_size));

  if (!request.slices().empty() || file_size != inode->size) {
    write_slices(context, request, extents, file_size);
  }
  if (request.has_modification_time()) {
    touch_inode(context, inode_id).modification_time = modification_time;
  }
  if (request.release_write_lease()) release_write_lease(context, inode_id);
  return make_inode_result(context.state, inode_id);
}

}  // namespace arenafs::metadata
