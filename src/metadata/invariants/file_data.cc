#include <sys/stat.h>

#include <iterator>

#include "metadata/data_loss.h"
#include "metadata/directory_snapshots/saved_rows.h"
#include "metadata/extent_map.h"
#include "metadata/invariants/invariants.h"
#include "metadata/truncation.h"

namespace arenafs::metadata {
namespace {

void check_file(const State& state, InodeId inode_id, const InodeRow& inode,
                Violations& violations) {
  uint64_t mapped_bytes = 0;
  uint64_t previous_end = 0;
  for (const auto& [key, slice] :
       state.slices.get_range({inode_id, 0}, {inode_id, kMaxUint64})) {
    const uint64_t end = key.file_offset + slice.length;
    violations.expect_true(
        S_ISREG(inode.mode) && key.file_offset >= previous_end &&
            key.file_offset < end &&
            (end <= inode.size ||
             (has_truncated_slices(inode) && key.file_offset >= inode.size)),
        "slice at file_offset={} of inode_id={} is empty, overlaps another or "
        "lies outside the file",
        key.file_offset, inode_id);
    const ExtentRow* extent = state.extents.find_row(slice.extent_address);
    violations.expect_true(
        extent != nullptr &&
            uint64_t{slice.extent_offset} + slice.length <= extent->data_length,
        "slice at file_offset={} of inode_id={} lies outside any extent",
        key.file_offset, inode_id);
    violations.expect_true(
        state.extent_owners.find_row({slice.extent_address, key}) != nullptr,
        "slice at file_offset={} of inode_id={} has no owner row",
        key.file_offset, inode_id);
    mapped_bytes += slice.length;
    previous_end = end;
  }
  violations.expect_true(inode.mapped_bytes == mapped_bytes,
                         "inode_id={} has mapped_bytes={}, expected {}",
                         inode_id, inode.mapped_bytes, mapped_bytes);
}

}  // namespace

void check_file_data(TablePart part, const State& state,
                     Violations& violations) {
  for (const auto& [inode_id, inode] : part.get_rows(state.inodes)) {
    check_file(state, inode_id, inode, violations);
  }
  for (const auto& [key, slice] : part.get_rows(state.slices)) {
    violations.expect_true(state.inodes.find_row(key.inode_id) != nullptr,
                           "slices have no inode: inode_id={}", key.inode_id);
  }
  violations.expect_true(
      part.index > 0 || state.extent_owners.get_rows().size() ==
                            state.slices.get_rows().size(),
      "owner rows={} differ from slices={}",
      state.extent_owners.get_rows().size(), state.slices.get_rows().size());

  for (const auto& [address, extent] : part.get_rows(state.extents)) {
    const auto owners = get_extent_owners(state, address);
    const auto saved_owners = get_saved_extent_owners(state, address);
    const uint64_t slice_count =
        std::distance(owners.begin(), owners.end()) +
        std::distance(saved_owners.begin(), saved_owners.end());
    if (violations.expect_true(
            extent.reference_count >= slice_count,
            "extent at address={} has reference_count={} for {} slices",
            address, extent.reference_count, slice_count)) {
      violations.expect_harmless(
          slice_count > 0 && extent.reference_count == slice_count,
          "extent at address={} has reference_count={} and {} slices", address,
          extent.reference_count, slice_count);
    }
  }
  for (const auto& [key, end] : part.get_rows(state.pending_holes)) {
    violations.expect_harmless(
        state.inodes.find_row(key.inode_id) != nullptr && key.file_offset < end,
        "pending hole of inode_id={} has no inode or is empty", key.inode_id);
  }
  for (const auto& [inode_id, record] : part.get_rows(state.data_losses)) {
    violations.expect_true(
        state.inodes.find_row(inode_id) != nullptr &&
            is_valid_loss_record(record),
        "data loss of inode_id={} has no inode or is malformed", inode_id);
  }
  for (const auto& [key, finding] : part.get_rows(state.findings)) {
    violations.expect_true(
        state.extents.find_row(key.extent_address) != nullptr,
        "finding at address={} has no extent", key.extent_address);
  }
}

}  // namespace arenafs::metadata
