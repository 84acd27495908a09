#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include <iterator>
#include <vector>

#include "metadata/directories.h"
#include "metadata/extended_attributes.h"
#include "metadata/invariants/invariants.h"

namespace arenafs::metadata {
namespace {

auto get_entries(const State& state, InodeId parent_id) {
  return state.entries.get_range({parent_id, 0}, {parent_id, kMaxUint64});
}

void check_entry(const State& state, const EntryKey& key, const EntryRow& entry,
                 Violations& violations) {
  const InodeRow* inode = state.inodes.find_row(entry.inode_id);
  violations.expect_true(
      inode != nullptr && (inode->mode & S_IFMT) == entry.file_type,
      "entry of parent_id={} names inode_id={}, which is missing or has "
      "another type",
      key.parent_id, entry.inode_id);
  violations.expect_true(
      state.links.find_row({entry.inode_id, key}) != nullptr,
      "entry of parent_id={} for inode_id={} has no link row", key.parent_id,
      entry.inode_id);
  // This also finds a parent that is not a directory, and duplicate names.
  const Result<EntrySlot> slot =
      find_entry(state, key.parent_id, entry.name.get_text());
  violations.expect_true(
      !find_directory(state, key.parent_id).has_error() && !slot.has_error() &&
          slot.get_value().is_present() && slot.get_value().key == key,
      "lookup in parent_id={} does not find the entry of inode_id={}",
      key.parent_id, entry.inode_id);
}

absl::flat_hash_set<InodeId> find_reachable_directories(const State& state) {
  absl::flat_hash_set<InodeId> reachable{kRootInodeId};
  std::vector<InodeId> pending{kRootInodeId};
  while (!pending.empty()) {
    const InodeId parent_id = pending.back();
    pending.pop_back();
    for (const auto& [key, entry] : get_entries(state, parent_id)) {
      if (S_ISDIR(entry.file_type) && reachable.insert(entry.inode_id).second) {
        pending.push_back(entry.inode_id);
      }
    }
  }
  return reachable;
}

void check_directory(const State& state, InodeId inode_id,
                     const InodeRow& inode, uint64_t name_count,
                     Violations& violations) {
  const auto entries = get_entries(state, inode_id);
  if (inode.link_count == 0) {
    violations.expect_true(
        name_count == 0 && entries.empty(),
        "removed directory inode_id={} has a name or entries", inode_id);
    return;
  }
  violations.expect_true(name_count == (inode_id == kRootInodeId ? 0 : 1),
                         "directory inode_id={} has name_count={}", inode_id,
                         name_count);
  uint64_t expected_count = 2;
  for (const auto& [key, entry] : entries) {
    if (S_ISDIR(entry.file_type)) ++expected_count;
  }
  violations.expect_true(inode.link_count == expected_count,
                         "directory inode_id={} has link_count={}, expected {}",
                         inode_id, inode.link_count, expected_count);
}

void check_inode(const State& state, InodeId inode_id, const InodeRow& inode,
                 Violations& violations) {
  violations.expect_true(inode_id <= state.globals.last_inode_id,
                         "inode_id={} has not been allocated", inode_id);
  violations.expect_true(!inode.is_reclaiming || inode.link_count == 0,
                         "linked inode_id={} is being reclaimed", inode_id);
  violations.expect_true(inode.has_extended_attributes !=
                             get_extended_attributes(state, inode_id).empty(),
                         "inode_id={} has a wrong has_extended_attributes",
                         inode_id);
  if (S_ISLNK(inode.mode)) {
    const std::string* target = state.symlink_targets.find_row(inode_id);
    violations.expect_true(target != nullptr && target->size() == inode.size,
                           "inode_id={} lacks a symlink target of size={}",
                           inode_id, inode.size);
  }
}

void check_side_tables(TablePart part, const State& state,
                       Violations& violations) {
  for (const auto& [inode_id, target] : part.get_rows(state.symlink_targets)) {
    const InodeRow* inode = state.inodes.find_row(inode_id);
    violations.expect_harmless(
        inode != nullptr && S_ISLNK(inode->mode),
        "symlink target of inode_id={} has no symbolic link", inode_id);
  }
  for (const auto& [key, value] : part.get_rows(state.extended_attributes)) {
    const InodeRow* inode = state.inodes.find_row(key.inode_id);
    if (!violations.expect_true(inode != nullptr,
                                "extended attribute of missing inode_id={}",
                                key.inode_id) ||
        key.name != kAccessAclName) {
      continue;
    }
    const Result<Acl> acl = Acl::parse_value(value);
    violations.expect_harmless(
        !acl.has_error() && acl.get_value().get_permission_bits() ==
                                (inode->mode & ACCESSPERMS),
        "access ACL of inode_id={} does not match mode={:#o}", key.inode_id,
        inode->mode);
  }
}

}  // namespace

void check_entries(TablePart part, const State& state, Violations& violations) {
  for (const auto& [key, entry] : part.get_rows(state.entries)) {
    check_entry(state, key, entry, violations);
  }
  violations.expect_true(part.index > 0 || state.links.get_rows().size() ==
                                               state.entries.get_rows().size(),
                         "link rows={} differ from entries={}",
                         state.links.get_rows().size(),
                         state.entries.get_rows().size());
}

void check_reachability(const State& state, Violations& violations) {
  const InodeRow* root = state.inodes.find_row(kRootInodeId);
  violations.expect_true(
      root != nullptr && S_ISDIR(root->mode) && root->link_count > 0,
      "the root directory is missing");
  const absl::flat_hash_set<InodeId> reachable =
      find_reachable_directories(state);
  for (const auto& [inode_id, inode] : state.inodes.get_rows()) {
    violations.expect_true(!S_ISDIR(inode.mode) || inode.link_count == 0 ||
                               reachable.contains(inode_id),
                           "directory inode_id={} is unreachable", inode_id);
  }
}

void check_namespace(TablePart part, const State& state,
                     Violations& violations) {
  for (const auto& [inode_id, inode] : part.get_rows(state.inodes)) {
    check_inode(state, inode_id, inode, violations);
    const auto links = get_links(state, inode_id);
    const uint64_t name_count = std::distance(links.begin(), links.end());
    if (S_ISDIR(inode.mode)) {
      check_directory(state, inode_id, inode, name_count, violations);
    } else {
      violations.expect_true(inode.link_count == name_count,
                             "inode_id={} has link_count={}, expected {}",
                             inode_id, inode.link_count, name_count);
    }
  }
  check_side_tables(part, state, violations);
}

}  // namespace arenafs::metadata
