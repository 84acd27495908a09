#include "metadata/directory_totals.h"

#include <absl/container/flat_hash_map.h>
#include <sys/stat.h>

#include "metadata/invariants/invariants.h"

namespace arenafs::metadata {
namespace {

// Returns what the inode adds to the directory that it is charged to.
Totals check_inode(const State& state, InodeId inode_id, const InodeRow& inode,
                   InodeId charged_id, Violations& violations) {
  if (inode.link_count == 0) {
    return {.unlinked_bytes = inode.mapped_bytes, .unlinked_file_count = 1};
  }
  if (!S_ISDIR(inode.mode)) {
    violations.expect_true(
        inode.link_count == 1 ||
            state.charged_directories.find_row(inode_id) != nullptr,
        "inode_id={} has several links and no charged directory", inode_id);
    return {.used_bytes = inode.mapped_bytes, .file_count = 1};
  }
  const DirectoryRow* directory = state.directories.find_row(inode_id);
  if (!violations.expect_true(
          directory != nullptr && directory->parent_id == charged_id,
          "directory inode_id={} has no totals below parent_id={}", inode_id,
          charged_id)) {
    return {};
  }
  Totals totals = directory->totals;
  ++totals.directory_count;
  return totals;
}

void check_side_tables(const State& state, Violations& violations) {
  for (const auto& [inode_id, charged_id] :
       state.charged_directories.get_rows()) {
    const InodeRow* inode = state.inodes.find_row(inode_id);
    violations.expect_true(
        inode != nullptr && !S_ISDIR(inode->mode) &&
            (inode->link_count == 0
                 ? state.directories.find_row(charged_id) != nullptr
                 : inode->link_count > 1 &&
                       !get_links(state, inode_id, charged_id).empty()),
        "inode_id={} is wrongly charged to directory inode_id={}", inode_id,
        charged_id);
  }
  for (const auto& [inode_id, quota] : state.quotas.get_rows()) {
    violations.expect_true(state.directories.find_row(inode_id) != nullptr,
                           "quota of inode_id={} has no directory", inode_id);
  }
}

}  // namespace

// Each directory is compared with its children, which suffices by induction.
void check_directory_totals(const State& state, Violations& violations) {
  absl::flat_hash_map<InodeId, Totals> expected_totals;
  for (const auto& [inode_id, inode] : state.inodes.get_rows()) {
    // Such a file only adds to a total. Omitting it keeps this check, which has
    // one thread, from delaying the load of a snapshot.
    if (violations.ignores_harmless() && !S_ISDIR(inode.mode) &&
        inode.link_count <= 1) {
      continue;
    }
    const InodeId charged_id = find_charged_directory(state, inode_id);
    expected_totals[charged_id] +=
        check_inode(state, inode_id, inode, charged_id, violations);
  }
  for (const auto& [inode_id, directory] : state.directories.get_rows()) {
    const InodeRow* inode = state.inodes.find_row(inode_id);
    violations.expect_true(
        inode != nullptr && S_ISDIR(inode->mode) && inode->link_count > 0,
        "totals of inode_id={} have no directory", inode_id);
    const Totals& actual = directory.totals;
    const Totals& expected = expected_totals[inode_id];
    violations.expect_harmless(
        actual == expected,
        "directory inode_id={} has used_bytes={} file_count={} "
        "directory_count={} unlinked_bytes={} unlinked_file_count={}, expected "
        "{}, {}, {}, {} and {}",
        inode_id, actual.used_bytes, actual.file_count, actual.directory_count,
        actual.unlinked_bytes, actual.unlinked_file_count, expected.used_bytes,
        expected.file_count, expected.directory_count, expected.unlinked_bytes,
        expected.unlinked_file_count);
  }
  check_side_tables(state, violations);
}

}  // namespace arenafs::metadata
