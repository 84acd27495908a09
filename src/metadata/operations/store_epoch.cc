// Turns the state of a backup into the first state of a new store epoch.
#include "base/store_epoch.h"

#include <vector>

#include "metadata/lun_routes.h"
#include "metadata/members.h"
#include "metadata/open_writers.h"
#include "metadata/operations/operations.h"

namespace arenafs::metadata {
namespace {

// Returns a copy, so that the caller can change the table.
template <typename TableType>
auto list_keys(const TableType& table) {
  std::vector<typename TableType::Key> keys;
  keys.reserve(table.get_rows().size());
  for (const auto& [key, row] : table.get_rows()) keys.push_back(key);
  return keys;
}

}  // namespace

Result<void> apply_begin_store_epoch(Context& context) {
  State& state = context.state;
  const uint64_t store_epoch = get_store_epoch(context.log_index);
  const InodeId base_inode_id{store_epoch << kInodeEpochShift};
  if (context.log_index != get_epoch_base(store_epoch) ||
      base_inode_id < state.globals.last_inode_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "log_index={} is not the base of an unused store epoch",
                      context.log_index);
  }
  state.globals.last_inode_id = base_inode_id;
  // The restored backup still names the blocks of every file.
  state.globals.event_summary.last_backup_index = context.log_index + 1;
  // A running mount can cache the pages of a later version, which is lost.
  // Saving each inode for its snapshots would double the state.
  auto observer = state.inodes.set_observer(nullptr);
  for (const InodeId inode_id : list_keys(state.inodes)) {
    state.inodes.edit_row(inode_id).data_version = context.log_index;
  }
  state.inodes.set_observer(std::move(observer));
  for (const LunId lun_id : list_keys(state.luns)) {
    LunRow& lun = state.luns.edit_row(lun_id);
    lun.incarnation = 0;
    lun.awaits_adoption = true;
    proto::Lun route = load_route(lun);
    route.clear_paths();
    store_route(state, lun_id, route);
  }
  report_open_writers(context, "it was open for writing during the backup");
  for (const Generation generation : list_keys(state.members)) {
    if (find_live_member(state, generation) != nullptr) {
      fence_member(context, generation, "metadata was restored from a backup");
    }
  }
  // Nobody has these open now, and their space can have been reused since.
  while (!state.indexes.unlinked_inode_ids.empty()) {
    proto::Reclaim reclaim;
    reclaim.add_inode_ids(
        to_integer(*state.indexes.unlinked_inode_ids.begin()));
    Effects effects;
    Context step{state, effects, context.log_index, context.time,
                 context.rules_version};
    RETURN_IF_ERROR(apply_reclaim(step, reclaim));
  }
  // The pass finds the files whose space was reused after the backup.
  proto::ControlScrub control;
  control.set_start_pass(true);
  apply_control_scrub(context, control);
  return {};
}

}  // namespace arenafs::metadata
