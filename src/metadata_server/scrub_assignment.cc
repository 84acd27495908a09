#include "metadata_server/scrub_assignment.h"

#include <algorithm>
#include <optional>

namespace arenafs::metadata_server {

ScrubAssignment assign_scrub_work(const std::vector<LunId>& pending_lun_ids,
                                  const std::vector<LunSet>& unreachable_luns) {
  const size_t scrubber_count = unreachable_luns.size();
  ScrubAssignment assignment;
  assignment.coordinator_index =
      std::ranges::min_element(unreachable_luns, {}, &LunSet::size) -
      unreachable_luns.begin();
  assignment.lun_ids.resize(scrubber_count);
  assignment.is_active.resize(scrubber_count);
  assignment.is_active[assignment.coordinator_index] = true;
  for (const LunId lun_id : pending_lun_ids) {
    std::optional<size_t> best_index;
    for (size_t offset = 0; offset < scrubber_count; ++offset) {
      const size_t index =
          (assignment.coordinator_index + offset) % scrubber_count;
      if (unreachable_luns[index].contains(lun_id)) continue;
      if (!best_index || assignment.lun_ids[index].size() <
                             assignment.lun_ids[*best_index].size()) {
        best_index = index;
      }
    }
    const size_t index = best_index.value_or(assignment.coordinator_index);
    assignment.lun_ids[index].push_back(lun_id);
    assignment.is_active[index] = true;
  }
  return assignment;
}

}  // namespace arenafs::metadata_server
