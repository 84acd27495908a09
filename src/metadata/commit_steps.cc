#include "metadata/commit_steps.h"

#include <algorithm>

#include "metadata/extent_map.h"
#include "protocol/limits.h"

namespace arenafs::metadata {
namespace {

// Positions count the bytes of the request's slices, in their order. Calls
// visit(slice, skipped_length, length) for each part in [start, end), until it
// returns false.
template <typename Visitor>
void visit_parts(const proto::Commit& request, uint64_t start, uint64_t end,
                 Visitor visit) {
  uint64_t position = 0;
  for (const proto::Slice& slice : request.slices()) {
    const uint64_t part_start = std::max(position, start);
    const uint64_t part_end = std::min(position + slice.length(), end);
    if (part_start < part_end &&
        !visit(slice, part_start - position, part_end - part_start)) {
      return;
    }
    position += slice.length();
  }
}

// Returns the position at which the step from `start` ends, unless it is the
// last one.
std::optional<uint64_t> find_step_end(const Context& context,
                                      const InodeRow& inode,
                                      const proto::Commit& request,
                                      uint64_t start) {
  std::optional<uint64_t> end;
  uint64_t position = start;
  size_t remaining_count =
      compute_erase_limit(context, InodeId{request.inode_id()});
  const auto count_slices = [&](const proto::Slice& slice,
                                uint64_t skipped_length, uint64_t length) {
    const uint64_t offset = slice.file_offset() + skipped_length;
    const std::vector<FileSlice> covered =
        list_slices(context.state, InodeId{request.inode_id()}, offset,
                    std::min(offset + length, inode.size), remaining_count + 1);
    if (covered.size() > remaining_count) {
      end = position + std::max(covered.back().file_offset, offset) - offset;
      return false;
    }
    remaining_count -= covered.size();
    position += length;
    return true;
  };
  visit_parts(request, start, kMaxUint64, count_slices);
  return end;
}

}  // namespace

uint64_t get_partial_commit_length(const State& state, InodeId inode_id) {
  const WriteLeaseRow* lease = state.write_leases.find_row(inode_id);
  return lease == nullptr ? 0 : lease->partial_commit_length;
}

std::optional<CommitStep> plan_commit_step(const Context& context,
                                           const InodeRow& inode,
                                           const proto::Commit& request) {
  // A mount sends each hole in a commit of its own.
  if (request.slices().empty() ||
      !std::ranges::all_of(request.slices(), &proto::Slice::has_extent)) {
    return std::nullopt;
  }
  const uint64_t start =
      get_partial_commit_length(context.state, InodeId{request.inode_id()});
  const std::optional<uint64_t> end =
      find_step_end(context, inode, request, start);
  if (start == 0 && !end) return std::nullopt;

  CommitStep step{request, end.value_or(0)};
  visit_parts(request, 0, start,
              [&](const proto::Slice& slice, uint64_t, uint64_t) {
                step.continued_extent = &slice.extent();
                return true;
              });
  step.commit.clear_slices();
  uint64_t max_file_end = 0;
  const auto add_part = [&](const proto::Slice& slice, uint64_t skipped_length,
                            uint64_t length) {
    proto::Slice& part = *step.commit.add_slices() = slice;
    part.set_file_offset(slice.file_offset() + skipped_length);
    part.set_extent_offset(slice.extent_offset() + skipped_length);
    part.set_length(length);
    max_file_end = std::max(max_file_end, part.file_offset() + length);
    return true;
  };
  visit_parts(request, start, end.value_or(kMaxUint64), add_part);
  if (end) {
    step.commit.set_minimum_size(max_file_end);
    step.commit.clear_release_write_lease();
    step.commit.clear_is_file_open();
  }
  return step;
}

}  // namespace arenafs::metadata
