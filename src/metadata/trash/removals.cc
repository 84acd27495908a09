#include "metadata/trash/removals.h"

#include <sys/stat.h>

#include <algorithm>

#include "metadata/locks.h"
#include "metadata/trash/entries.h"
#include "protocol/file_path.h"

namespace arenafs::metadata {
namespace {

constexpr size_t kMaxExaminedLockCount = 16;

// Whether the sender has a record lock that satisfies `predicate` on a file
// after which `row` is named, as a database has while it ends its journal.
bool has_base_file_lock(const Context& context, const TrashRow& row,
                        const auto& predicate) {
  const State& state = context.state;
  if (get_member_range(state.indexes.locked_inodes, context.sender).empty())
    return false;
  for (const std::string_view name : list_base_names(row.name)) {
    const Result<EntrySlot> base = find_entry(state, row.parent_id, name);
    if (base.has_error()) continue;
    size_t lock_count = 0;
    for (const auto& [key, lock] :
         get_member_locks(state, context.sender, base.get_value().inode_id)) {
      if (++lock_count > kMaxExaminedLockCount) break;
      if (!key.is_flock && predicate(lock)) return true;
    }
  }
  return false;
}

}  // namespace

void classify_removal(Context& context, const EntrySlot& slot,
                      const proto::Remove& request) {
  State& state = context.state;
  const TrashId id{context.log_index};
  if (context.rules_version < 6 || !state.trash_entries.find_row(id)) return;
  TrashRow& row = state.trash_entries.edit_row(id);
  row.last_inode_id = state.globals.last_inode_id;
  row.is_recursive = request.is_parent_open();
  const uint64_t remover_id =
      to_integer(context.sender) << 32 | request.thread_id();
  row.remover_id = remover_id;
  if (S_ISDIR(slot.file_type)) {
    const DirectoryRow& directory = state.directories.get_row(slot.inode_id);
    row.removal = directory.removal;
    // A recursive removal has found the directory empty.
    if (row.removal.first_id == 0 && request.is_parent_open() &&
        directory.last_remover_id != remover_id) {
      row.removal.first_id = context.log_index;
    }
  } else {
    const auto is_callers_lock = [&](const LockRow& lock) {
      return lock.is_exclusive &&
             (!request.is_parent_open() || lock.pid == request.thread_id());
    };
    row.is_temporary = request.is_temporary() ||
                       has_base_file_lock(context, row, is_callers_lock);
    if (row.is_temporary) return;
  }
  DirectoryRow& parent = state.directories.edit_row(slot.key.parent_id);
  parent.last_remover_id = remover_id;
  RemovalRow& removal = parent.removal;
  removal.newest_inode_id = std::max(removal.newest_inode_id, slot.inode_id);
  if (!request.is_parent_open()) {
    removal.first_id = 0;
  } else if (removal.first_id == 0) {
    removal.first_id = context.log_index;
  }
}

void classify_truncation(Context& context) {
  if (context.rules_version < 6) return;
  TrashRow& row =
      context.state.trash_entries.edit_row(TrashId{context.log_index});
  row.is_temporary = has_base_file_lock(
      context, row, [](const LockRow& /*lock*/) { return true; });
}

bool precedes_removal(const State& state, TrashId id, const TrashRow& row) {
  const std::optional<TrashId> parent = find_trash_entry(state, row.parent_id);
  if (!parent) return false;
  const TrashRow& directory = state.trash_entries.get_row(*parent);
  // Whatever a job has created and removed in the directory meanwhile.
  if (row.is_recursive && row.remover_id == directory.remover_id) return false;
  const RemovalRow& removal = directory.removal;
  return row.cause != proto::TrashEntry::REMOVED ||
         (!row.is_recursive && to_integer(id) < removal.first_id) ||
         (row.last_inode_id != InodeId{} &&
          row.last_inode_id < removal.newest_inode_id);
}

bool has_restored_directory(const State& state, const TrashRow& row) {
  return row.restored_inode_id != InodeId{} &&
         (state.directories.find_row(row.restored_inode_id) != nullptr ||
          find_trash_entry(state, row.restored_inode_id));
}

}  // namespace arenafs::metadata
