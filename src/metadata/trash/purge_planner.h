// Selects the entries that the leader purges. It is not replicated.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "metadata/space.h"

namespace arenafs::metadata {

inline constexpr size_t kMaxPurgeCount = 512;

// What the leader knows beyond the state.
struct PurgeConditions {
  uint64_t now_seconds = 0;
  // The replicas' memory or the host of a sparse LUN is short.
  bool purges_everything = false;
  // An unlinked inode is about to be reclaimed, and no writer has waited long.
  bool waits_for_reclaims = false;
  // Unused, but in grants that a waiting writer cannot get.
  uint64_t unreleased_bytes = 0;
  // Their quarantine ends as soon as a writer waits for space.
  LunSet releasable_luns;
  // Sets of LUNs that waiting writers cannot or do not use.
  std::vector<LunSet> avoided_luns;
};

// Besides the expired entries, it selects those that expire first, until a
// tenth of the usable space would be unused. It does the same for what remains
// without each set of avoided LUNs, with the entries that have data there.
class PurgePlanner {
 public:
  // Examines a bounded number of rows. It overestimates what an entry frees, so
  // call it again after the purge.
  std::vector<TrashId> select_entries(const State& state,
                                      const PurgeConditions& conditions);

 private:
  // No entry before `position` in Indexes::trash_expiries had data outside
  // `avoided_luns`.
  struct Cursor {
    LunSet avoided_luns;
    std::pair<uint64_t, TrashId> position;
  };

  static void select_obstructing_entries(const State& state,
                                         const PurgeConditions& conditions,
                                         Cursor& cursor,
                                         std::vector<TrashId>& ids);

  std::vector<Cursor> cursors_;
  std::vector<TrashId> previous_ids_;
};

}  // namespace arenafs::metadata
