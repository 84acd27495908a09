#include "metadata/directory_totals.h"

#include <sys/stat.h>

#include "metadata/directory_depth.h"
#include "metadata/quota_preparation.h"

namespace arenafs::metadata {
namespace {

constexpr InodeId kNoDirectory{};

void add_to_ancestors(State& state, InodeId directory_id,
                      const Totals& totals) {
  while (directory_id != kNoDirectory) {
    DirectoryRow& directory = state.directories.edit_row(directory_id);
    directory.totals += totals;
    directory_id = directory.parent_id;
  }
}

Totals get_totals(const State& state, InodeId inode_id, const InodeRow& inode) {
  if (!S_ISDIR(inode.mode)) {
    return {.used_bytes = inode.mapped_bytes, .file_count = 1};
  }
  const DirectoryRow* directory = state.directories.find_row(inode_id);
  Totals totals = directory == nullptr ? Totals() : directory->totals;
  ++totals.directory_count;
  return totals;
}

// Returns the directory that is charged for a file with several links, once
// the name `slot` of the charged directory has moved to `parent_id`.
InodeId choose_directory(const State& state, const EntrySlot& slot,
                         InodeId parent_id) {
  const InodeId charged_id = slot.key.parent_id;
  for (const auto& [link, row] : get_links(state, slot.inode_id, charged_id)) {
    if (link.entry != slot.key) return charged_id;
  }
  if (parent_id != kNoDirectory) return parent_id;
  for (const auto& [link, row] : get_links(state, slot.inode_id)) {
    if (link.entry != slot.key) return link.entry.parent_id;
  }
  return kNoDirectory;
}

Totals get_unlinked_totals(const State& state, InodeId inode_id) {
  return {.unlinked_bytes = state.inodes.get_row(inode_id).mapped_bytes,
          .unlinked_file_count = 1};
}

// Returns the directory or its nearest ancestor with a quota, or zero.
InodeId find_innermost_quota(const State& state, InodeId directory_id) {
  if (state.quotas.get_rows().empty()) return kNoDirectory;
  while (directory_id != kNoDirectory &&
         state.quotas.find_row(directory_id) == nullptr) {
    directory_id = state.directories.get_row(directory_id).parent_id;
  }
  return directory_id;
}

// Passes the unlinked files of a removed directory to a quota above it. The
// ancestors' totals no longer include them.
void recharge_unlinked_files(State& state, const Transfer& removal) {
  if (removal.totals.unlinked_file_count == 0) return;
  const InodeId quota_id = find_innermost_quota(state, removal.source_id);
  Totals totals;
  for (const InodeId inode_id : state.indexes.unlinked_inode_ids) {
    const InodeId* charged_id = state.charged_directories.find_row(inode_id);
    if (charged_id == nullptr || *charged_id != removal.inode_id) continue;
    totals += get_unlinked_totals(state, inode_id);
    state.charged_directories.erase_row(inode_id);
    if (quota_id != kNoDirectory)
      state.charged_directories.put_row(inode_id, quota_id);
  }
  add_to_ancestors(state, quota_id, totals);
}

}  // namespace

Transfer plan_link(const State& state, InodeId inode_id, const InodeRow& inode,
                   InodeId parent_id) {
  Transfer transfer{inode_id, get_totals(state, inode_id, inode)};
  transfer.new_parent_id = parent_id;
  if (inode_id != InodeId{} && inode.link_count > 0) {
    transfer.source_id = find_charged_directory(state, inode_id);
  }
  transfer.has_several_links = transfer.source_id != kNoDirectory;
  transfer.target_id =
      transfer.has_several_links ? transfer.source_id : parent_id;
  return transfer;
}

Transfer plan_move(const State& state, const EntrySlot& slot,
                   InodeId parent_id) {
  const InodeRow& inode = state.inodes.get_row(slot.inode_id);
  Transfer transfer{slot.inode_id, get_totals(state, slot.inode_id, inode),
                    slot.key.parent_id, parent_id};
  transfer.old_parent_id = slot.key.parent_id;
  transfer.new_parent_id = parent_id;
  if (S_ISDIR(inode.mode) || inode.link_count == 1) return transfer;
  transfer.has_several_links =
      inode.link_count > 2 || parent_id != kNoDirectory;
  transfer.source_id = state.charged_directories.get_row(slot.inode_id);
  transfer.target_id = transfer.source_id == slot.key.parent_id
                           ? choose_directory(state, slot, parent_id)
                           : transfer.source_id;
  return transfer;
}

void apply_transfer(State& state, const Transfer& transfer) {
  const InodeId inode_id = transfer.inode_id;
  invalidate_prepared_counts(state, transfer);
  if (transfer.source_id != transfer.target_id) {
    if (transfer.totals.directory_count > 0) transfer_height(state, transfer);
    add_to_ancestors(state, transfer.source_id, -transfer.totals);
    add_to_ancestors(state, transfer.target_id, transfer.totals);
  }
  if (transfer.has_several_links) {
    state.charged_directories.put_row(inode_id, transfer.target_id);
  } else if (transfer.totals.directory_count == 0) {
    state.charged_directories.erase_row(inode_id);
  } else if (transfer.source_id == kNoDirectory) {
    state.directories.put_row(inode_id, {transfer.target_id});
  } else if (transfer.target_id == kNoDirectory) {
    state.directories.erase_row(inode_id);
    state.quotas.erase_row(inode_id);
    state.trash_policies.erase_row(inode_id);
    state.snapshot_schedules.erase_range({inode_id, 0}, {inode_id, kMaxUint64});
    recharge_unlinked_files(state, transfer);
  } else {
    state.directories.edit_row(inode_id).parent_id = transfer.target_id;
  }
}

void charge_unlinked_file(State& state, InodeId inode_id,
                          InodeId directory_id) {
  const InodeId quota_id = find_innermost_quota(state, directory_id);
  if (quota_id == kNoDirectory) return;
  state.charged_directories.put_row(inode_id, quota_id);
  add_to_ancestors(state, quota_id, get_unlinked_totals(state, inode_id));
}

void release_unlinked_file(State& state, InodeId inode_id) {
  const InodeId* charged_id = state.charged_directories.find_row(inode_id);
  if (charged_id == nullptr) return;
  add_to_ancestors(state, *charged_id, -get_unlinked_totals(state, inode_id));
  state.charged_directories.erase_row(inode_id);
}

InodeId find_charged_directory(const State& state, InodeId inode_id) {
  if (const InodeId* charged = state.charged_directories.find_row(inode_id)) {
    return *charged;
  }
  const std::optional<EntryKey> link = find_first_link(state, inode_id);
  return link ? link->parent_id : kNoDirectory;
}

bool is_in_subtree(const State& state, InodeId inode_id, InodeId root_id) {
  while (inode_id != root_id && inode_id != kNoDirectory) {
    inode_id = find_charged_directory(state, inode_id);
  }
  return inode_id == root_id;
}

void add_file_bytes(State& state, InodeId inode_id, uint64_t byte_count) {
  if (byte_count == 0) return;
  const InodeId charged_id = find_charged_directory(state, inode_id);
  // A reclaim has already erased the inode.
  if (charged_id == kNoDirectory) return;
  add_to_ancestors(state, charged_id,
                   state.inodes.get_row(inode_id).link_count > 0
                       ? Totals{.used_bytes = byte_count}
                       : Totals{.unlinked_bytes = byte_count});
}

}  // namespace arenafs::metadata
