#include "metadata/backup_arenas.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "metadata/extent_users.h"
#include "metadata/space.h"

namespace arenafs::metadata {
namespace {

// Zero returns the arena to use.
void set_move_index(Context& context, uint64_t arena_address,
                    uint64_t move_index) {
  State& state = context.state;
  Indexes& indexes = state.indexes;
  const LunId lun_id = get_lun_id(arena_address);
  ArenaRow& arena = state.arenas.edit_row(arena_address);
  if (arena.move_index != 0) {
    indexes.backup_arenas.erase({arena.move_index, arena_address});
    add_backup_arena_bytes(indexes, lun_id, -arena.free_bytes);
  }
  indexes.grantable_arenas.erase({lun_id, arena.free_bytes, arena_address});
  arena.move_index = move_index;
  index_row(state, indexes, arena_address, arena);
  if (move_index == 0) context.effects.freed_bytes += arena.free_bytes;
}

}  // namespace

void withhold_backup_arena(Context& context, uint64_t address) {
  set_move_index(context, get_arena(context.state, address).address,
                 context.log_index);
}

bool is_backup_arena(const State& state, uint64_t arena_address) {
  const ArenaRow* arena = state.arenas.find_row(arena_address);
  return arena != nullptr && arena->move_index != 0;
}

void apply_record_backup(Context& context, const proto::RecordBackup& request) {
  EventSummaryRow& summary = context.state.globals.event_summary;
  summary.last_backup_time = context.time;
  if (context.rules_version < 6) return;
  // Backups can overlap, and end in any order.
  summary.completed_backup_index =
      request.log_index() == 0
          ? summary.last_backup_index
          : std::min(
                summary.last_backup_index,
                std::max(summary.completed_backup_index, request.log_index()));
  release_backup_arenas(context);
}

void release_backup_arenas(Context& context) {
  const auto& arenas = context.state.indexes.backup_arenas;
  if (arenas.empty()) return;
  const uint64_t backup_index = find_oldest_backup_index(context.state);
  while (!arenas.empty() && arenas.begin()->first < backup_index)
    set_move_index(context, arenas.begin()->second, 0);
}

void release_backup_arenas(Context& context, LunId lun_id) {
  std::vector<uint64_t> addresses;
  for (const auto& [move_index, address] :
       context.state.indexes.backup_arenas) {
    if (get_lun_id(address) == lun_id) addresses.push_back(address);
  }
  for (const uint64_t address : addresses) set_move_index(context, address, 0);
}

void add_backup_arena_bytes(Indexes& indexes, LunId lun_id,
                            uint64_t byte_count) {
  if ((indexes.backup_arena_bytes[lun_id] += byte_count) == 0)
    indexes.backup_arena_bytes.erase(lun_id);
}

}  // namespace arenafs::metadata
