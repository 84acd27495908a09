// A finding is stored as a range of an extent. It is resolved to files when it
// is read, so it follows renames and copies, and ends with its last reference.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>

#include "metadata/state.h"
#include "protocol/scrub.pb.h"

namespace arenafs::metadata {

// Calls `visit` for the slices of the extent at `address` that a path leads to,
// from `first_slice` on: the live ones, whose key has no root and no snapshot,
// then the saved ones. Returns false as soon as `visit` does.
using SliceVisitor = absl::FunctionRef<bool(const SavedKey&, const SliceRow&)>;
bool visit_extent_slices(const State& state, uint64_t address,
                         const SavedKey& first_slice, SliceVisitor visit);
// Returns the path of the file that has such a slice.
std::string describe_slice_path(const State& state, const SavedKey& slice);

// Returns the row of `extent`, or null if the extent has been freed, even if
// another one has its address.
const ExtentRow* find_referenced_extent(const State& state,
                                        const proto::Extent& extent);

inline auto get_extent_findings(const State& state, uint64_t extent_address) {
  return state.findings.get_range({extent_address, 0},
                                  {extent_address, UINT32_MAX});
}

// Both omit the files without links. The count includes the stored violations.
proto::FindingPage list_findings(const State& state,
                                 const proto::FindingCursor& cursor);
uint64_t count_findings(const State& state);
// Equals count_findings() up to 4,096. Beyond that, it counts the damaged
// ranges of extents instead, so that a poll never resolves a full table.
uint64_t estimate_finding_count(const State& state);

}  // namespace arenafs::metadata
