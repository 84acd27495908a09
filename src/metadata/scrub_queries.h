// The reads of protocol/scrub.proto that need only the tables.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "metadata/state.h"
#include "protocol/scrub.pb.h"

namespace arenafs::metadata {

inline constexpr int kMaxBatchExtentCount = 1024;

// Leaves `scrubber_names` unset.
proto::ScrubStatus get_scrub_status(const State& state, int64_t wall_time_ns);

// Returns whether the interval after the last pass is over.
bool is_pass_due(const State& state, int64_t wall_time_ns);

// Returns whether the running pass has been stalled for the interval, and has
// finished parts to repeat.
bool is_round_due(const State& state, int64_t wall_time_ns);

inline uint64_t get_round_id(const ScrubRow& scrub) {
  return std::max(scrub.pass_id, scrub.repetition_index);
}

// Returns the LUNs that the pass has not yet verified once.
std::vector<LunId> list_pending_luns(const State& state);

// Returns the bytes per second of all scrubbers on a busy array, within the
// cap unless that is zero.
uint64_t get_busy_rate(const State& state);

// Returns the extents after the LUN's cursor that are older than the pass, or
// than the round if the cursor is a repetition.
proto::ExtentBatch list_pass_extents(
    const State& state, const proto::ScrubRequest::ListPassExtents& request);

// Appends an existing extent to `batch`, and returns its footprint.
uint64_t append_extent(const State& state, uint64_t address,
                       proto::ExtentBatch& batch);

}  // namespace arenafs::metadata
