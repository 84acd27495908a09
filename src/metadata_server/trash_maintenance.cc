#include "metadata_server/trash_maintenance.h"

#include <utility>

#include "base/counter.h"
#include "metadata/inodes.h"
#include "metadata/size_limit.h"
#include "metadata/space.h"
#include "metadata/trash/entries.h"
#include "metadata/trash/purge_planner.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kTrashCheckInterval = 25ms;
// Recent deletions of shared data free less than the planner expects of them.
constexpr Duration kReclaimWaitTimeout = 1s;
constexpr size_t kScannedRowCount = 1024;

bool is_memory_short(const LeaderTerm& term) {
  const metadata::State& state = *term.state.get_state();
  const uint64_t limit = term.replica.compute_state_size_limit();
  // Snapshots are refused at 7/8 of the limit.
  return limit != 0 && (metadata::estimate_trash_size(state) > limit / 10 ||
                        metadata::compute_state_size(state) > limit / 4 * 3);
}

proto::TrashCommand::Purge select_entries(const LeaderTerm& term,
                                          metadata::PurgePlanner& planner) {
  const metadata::State& state = *term.state.get_state();
  proto::TrashCommand::Purge purge;
  if (state.indexes.trash_expiries.empty()) return purge;
  const uint64_t now_seconds =
      term.runtime.get_wall_time_ns() / metadata::kNanosecondsPerSecond;
  const metadata::PurgeConditions conditions{
      .now_seconds = now_seconds,
      .purges_everything =
          is_memory_short(term) ||
          term.space.is_host_short(metadata::get_usage(state).free_bytes()),
      .waits_for_reclaims =
          term.space.get_longest_shortage() < kReclaimWaitTimeout &&
          term.reclaim.has_pending_inode(term.runtime.get_time()),
      .unreleased_bytes = term.space.count_unreleased_bytes(),
      .releasable_luns = term.quarantine_extensions.list_luns(),
      .avoided_luns = term.space.list_avoided_luns()};
  for (const metadata::TrashId id : planner.select_entries(state, conditions)) {
    if (state.trash_entries.get_row(id).expiry_seconds >= now_seconds)
      COUNT_EVENT("metadata_server.trash_purged_early");
    purge.add_ids(to_integer(id));
  }
  return purge;
}

}  // namespace

Task<void> run_trash_maintenance(std::shared_ptr<LeaderTerm> term) {
  // The applied indexes at the start of the current and of the previous scan.
  uint64_t scan_index = 0;
  uint64_t previous_scan_index = 0;
  metadata::PurgePlanner planner;
  while (term->is_active()) {
    if (previous_scan_index != term->state.get_applied_index() &&
        term->shared_trash.advance_scan(*term->state.get_state(),
                                        kScannedRowCount)) {
      previous_scan_index =
          std::exchange(scan_index, term->state.get_applied_index());
    }
    proto::Command command;
    proto::TrashCommand::Purge& purge =
        *command.mutable_trash()->mutable_purge() =
            select_entries(*term, planner);
    bool must_wait = std::cmp_less(purge.ids_size(), metadata::kMaxPurgeCount);
    if (!purge.ids().empty()) {
      COUNT_EVENT("metadata_server.trash_purged");
      const Result<AppliedCommand> applied =
          co_await term->proposer.execute_command(std::move(command));
      must_wait |= applied.has_error();
    }
    if (must_wait) co_await term->runtime.sleep_for(kTrashCheckInterval);
  }
}

}  // namespace arenafs::metadata_server
