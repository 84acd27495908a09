// The reads of protocol/scrub.proto that need only the tables.
#pragma once

#include <cstdint>

#include "metadata/state.h"
#include "protocol/scrub.pb.h"

namespace arenafs::metadata {

inline constexpr int kMaxBatchExtentCount = 1024;

// Leaves `scrubber_names` unset.
proto::ScrubStatus get_scrub_status(const State& state, int64_t wall_time_ns);

// Returns whether the interval after the last pass is over.
bool is_pass_due(const State& state, int64_t wall_time_ns);

// Returns the extents after the LUN's cursor that are older than the pass.
proto::ExtentBatch list_pass_extents(
    const State& state, const proto::ScrubRequest::ListPassExtents& request);

// Appends an existing extent to `batch`, and returns its footprint.
uint64_t append_extent(const State& state, uint64_t address,
                       proto::ExtentBatch& batch);

}  // namespace arenafs::metadata
