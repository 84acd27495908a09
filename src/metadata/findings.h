// A finding is stored as a range of an extent. It is resolved to files when it
// is read, so it follows renames and copies, and ends with its last reference.
#pragma once

#include <cstdint>

#include "metadata/state.h"
#include "protocol/scrub.pb.h"

namespace arenafs::metadata {

// Returns the row of `extent`, or null if the extent has been freed, even if
// another one has its address.
const ExtentRow* find_referenced_extent(const State& state,
                                        const proto::Extent& extent);

inline auto get_extent_findings(const State& state, uint64_t extent_address) {
  return state.findings.get_range({extent_address, 0},
                                  {extent_address, UINT32_MAX});
}

// Both omit the slices that nobody needs; see extent_users.h. The count
// includes the stored violations.
proto::FindingPage list_findings(const State& state,
                                 const proto::FindingCursor& cursor);
uint64_t count_findings(const State& state);
// Equals count_findings() up to 4,096. Beyond that, it counts the damaged
// ranges of extents instead, so that a poll never resolves a full table.
uint64_t estimate_finding_count(const State& state);

}  // namespace arenafs::metadata
