#include "metadata_server/trash_maintenance.h"

#include <algorithm>
#include <utility>

#include "base/counter.h"
#include "metadata/inodes.h"
#include "metadata/size_limit.h"
#include "metadata/space.h"
#include "metadata/trash/entries.h"

namespace arenafs::metadata_server {
namespace {

constexpr Duration kTrashCheckInterval = 25ms;
constexpr int kMaxPurgeCount = 512;
constexpr size_t kScannedRowCount = 1024;

// Returns the bytes of the array that the trash must give up.
uint64_t compute_excess_bytes(const LeaderTerm& term) {
  const proto::Usage usage = metadata::get_usage(*term.state.get_state());
  const uint64_t unused_bytes = usage.free_bytes() - usage.trash_bytes();
  if (term.space.is_host_short(usage.free_bytes())) return metadata::kMaxUint64;
  const uint64_t reserve_bytes = usage.capacity_bytes() / 10;
  return reserve_bytes - std::min(reserve_bytes, unused_bytes);
}

bool has_grantable_arena(const metadata::State& state, LunId lun_id) {
  const auto arena = state.indexes.grantable_arenas.lower_bound({lun_id});
  return arena != state.indexes.grantable_arenas.end() &&
         arena->lun_id == lun_id;
}

// A writer that waits although an arena can be granted cannot reach its LUN.
// Returns the next entry to expire among those that start on a full LUN.
std::optional<metadata::TrashId> find_obstructing_entry(
    const LeaderTerm& term) {
  constexpr size_t kMaxExaminedCount = 8192;
  const metadata::State& state = *term.state.get_state();
  if (term.space.get_longest_shortage() < 1s ||
      state.indexes.grantable_arenas.empty())
    return std::nullopt;
  size_t examined_count = 0;
  for (const auto& [expiry_seconds, id] : state.indexes.trash_expiries) {
    if (++examined_count > kMaxExaminedCount) break;
    const InodeId inode_id = state.trash_entries.get_row(id).inode_id;
    const auto slices =
        state.slices.get_range({inode_id, 0}, {inode_id, metadata::kMaxUint64});
    if (!slices.empty() &&
        state.retained_inodes.find_row(inode_id) != nullptr &&
        !has_grantable_arena(
            state, get_lun_id(slices.begin()->second.extent_address))) {
      return id;
    }
  }
  return std::nullopt;
}

bool is_memory_short(const LeaderTerm& term) {
  const metadata::State& state = *term.state.get_state();
  const uint64_t limit = term.replica.compute_state_size_limit();
  // Snapshots are refused at 7/8 of the limit.
  return limit != 0 && (metadata::estimate_trash_size(state) > limit / 10 ||
                        metadata::compute_state_size(state) > limit / 4 * 3);
}

proto::TrashCommand::Purge select_entries(const LeaderTerm& term) {
  const metadata::State& state = *term.state.get_state();
  proto::TrashCommand::Purge purge;
  if (state.indexes.trash_expiries.empty()) return purge;
  const uint64_t now_seconds =
      term.runtime.get_wall_time_ns() / metadata::kNanosecondsPerSecond;
  const bool lacks_memory = is_memory_short(term);
  uint64_t excess_bytes = compute_excess_bytes(term);
  for (const auto& [expiry_seconds, id] : state.indexes.trash_expiries) {
    if (purge.ids_size() == kMaxPurgeCount ||
        (expiry_seconds >= now_seconds && excess_bytes == 0 && !lacks_memory)) {
      break;
    }
    if (expiry_seconds >= now_seconds)
      COUNT_EVENT("metadata_server.trash_purged_early");
    purge.add_ids(to_integer(id));
    const metadata::RetainedRow* inode = state.retained_inodes.find_row(
        state.trash_entries.get_row(id).inode_id);
    if (inode != nullptr)
      excess_bytes -= std::min(excess_bytes, inode->exclusive_bytes);
  }
  if (const auto id = find_obstructing_entry(term)) {
    COUNT_EVENT("metadata_server.trash_purged_early");
    purge.add_ids(to_integer(*id));
  }
  return purge;
}

}  // namespace

Task<void> run_trash_maintenance(std::shared_ptr<LeaderTerm> term) {
  // The applied indexes at the start of the current and of the previous scan.
  uint64_t scan_index = 0;
  uint64_t previous_scan_index = 0;
  while (term->is_active()) {
    if (previous_scan_index != term->state.get_applied_index() &&
        term->shared_trash.advance_scan(*term->state.get_state(),
                                        kScannedRowCount)) {
      previous_scan_index =
          std::exchange(scan_index, term->state.get_applied_index());
    }
    proto::Command command;
    proto::TrashCommand::Purge& purge =
        *command.mutable_trash()->mutable_purge() = select_entries(*term);
    bool must_wait = purge.ids_size() < kMaxPurgeCount;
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
