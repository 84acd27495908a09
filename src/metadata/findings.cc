#include "metadata/findings.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "metadata/directories.h"
#include "metadata/extent_users.h"
#include "metadata/inodes.h"
#include "metadata/row_budget.h"

namespace arenafs::metadata {
namespace {

// A page ends with the finding that reaches this size.
constexpr size_t kPageSize = 256 * 1024;
constexpr uint64_t kMaxExactCount = 4096;

// The intersection of a finding and a slice.
struct FileDamage {
  FindingKey key;
  const FindingRow& finding;
  // Has no snapshot for a live slice.
  SavedKey slice;
  uint64_t file_offset = 0;
  uint64_t extent_offset = 0;
  uint64_t length = 0;
};

// Calls `visit` from `cursor` on, until it returns false.
void visit_file_damages(const State& state, const proto::FindingCursor& cursor,
                        absl::FunctionRef<bool(const FileDamage&)> visit) {
  const FindingKey first_key{cursor.extent_address(), cursor.extent_offset()};
  for (const auto& finding :
       state.findings.get_range(first_key, {kMaxUint64, UINT32_MAX})) {
    const FindingKey& key = finding.first;
    SavedKey first_slice;
    if (key == first_key)
      first_slice = {InodeId{cursor.root_id()}, InodeId{cursor.inode_id()},
                     cursor.file_offset(), SnapshotId{cursor.snapshot_id()}};
    const auto visit_slice = [&](const SavedKey& owner, const SliceRow& slice) {
      const uint32_t start = std::max(key.extent_offset, slice.extent_offset);
      const uint32_t end = std::min(key.extent_offset + finding.second.length,
                                    slice.extent_offset + slice.length);
      return start >= end ||
             visit({key, finding.second, owner,
                    owner.position + start - slice.extent_offset, start,
                    end - start});
    };
    if (!visit_extent_slices(state, key.extent_address, first_slice,
                             visit_slice))
      return;
  }
}

proto::Finding describe_finding(const State& state, const FileDamage& damage) {
  proto::Finding finding;
  finding.set_path(truncate_path(describe_slice_path(state, damage.slice)));
  finding.set_offset(damage.file_offset);
  finding.set_length(damage.length);
  finding.set_kind(static_cast<proto::DamageKind>(damage.finding.kind));
  store_time(damage.finding.time, *finding.mutable_time());
  finding.set_address(damage.key.extent_address + damage.extent_offset);
  return finding;
}

uint64_t count_findings_up_to(const State& state, uint64_t max_count) {
  uint64_t count = state.scrub_violations.get_rows().size();
  visit_file_damages(state, {},
                     [&](const FileDamage&) { return ++count < max_count; });
  return count;
}

}  // namespace

const ExtentRow* find_referenced_extent(const State& state,
                                        const proto::Extent& extent) {
  const ExtentRow* row = state.extents.find_row(extent.address());
  const bool is_same_extent = row != nullptr && row->nonce == extent.nonce() &&
                              row->root_checksum == extent.root_checksum();
  return is_same_extent ? row : nullptr;
}

proto::FindingPage list_findings(const State& state,
                                 const proto::FindingCursor& cursor) {
  proto::FindingPage page;
  size_t size = 0;
  const PageBudget budget;
  visit_file_damages(state, cursor, [&](const FileDamage& damage) {
    if (size >= kPageSize || (size > 0 && budget.is_exhausted())) {
      proto::FindingCursor& next = *page.mutable_next_cursor();
      next.set_extent_address(damage.key.extent_address);
      next.set_extent_offset(damage.key.extent_offset);
      next.set_inode_id(to_integer(damage.slice.inode_id));
      next.set_file_offset(damage.slice.position);
      next.set_snapshot_id(to_integer(damage.slice.snapshot_id));
      next.set_root_id(to_integer(damage.slice.root_id));
      return false;
    }
    size +=
        (*page.add_findings() = describe_finding(state, damage)).ByteSizeLong();
    return true;
  });
  if (page.has_next_cursor()) return page;
  for (const auto& [index, message] : state.scrub_violations.get_rows()) {
    page.add_violations(message);
  }
  store_time(state.globals.scrub.check_time, *page.mutable_check_time());
  return page;
}

uint64_t count_findings(const State& state) {
  return count_findings_up_to(state, kMaxUint64);
}

uint64_t estimate_finding_count(const State& state) {
  const uint64_t count = count_findings_up_to(state, kMaxExactCount + 1);
  if (count <= kMaxExactCount) return count;
  return std::max<uint64_t>(count,
                            state.findings.get_rows().size() +
                                state.scrub_violations.get_rows().size());
}

}  // namespace arenafs::metadata
