// Compares one state of the metadata with the written ranges of the LUNs. The
// functions accept any contents of the tables.
#pragma once

#include <vector>

#include "base/range_set.h"
#include "metadata/state.h"
#include "protocol/types.pb.h"

namespace arenafs::scrubber {

// The unreferenced space of an arena that has no grant. It is only a proposal:
// the state machine validates it when it applies ClaimOrphans.
struct ArenaOrphans {
  // Of the arena's last grant.
  GrantEpoch epoch{};
  // Written on the LUN.
  RangeSet written_ranges;
  // Missing from the free map. Only a defect can cause this.
  RangeSet leaked_ranges;
};

// Returns the arenas with orphans, by ascending epoch. `written_ranges` holds
// addresses.
std::vector<ArenaOrphans> find_orphans(const metadata::State& state,
                                       const RangeSet& written_ranges);

// Returns the first `max_count` extents of the LUN that overlap a hole. A hole
// does not prove damage: some file systems store zeros that way.
std::vector<proto::Extent> find_unwritten_extents(
    const metadata::State& state, LunId lun_id, const RangeSet& written_ranges,
    size_t max_count);

}  // namespace arenafs::scrubber
