#include "tests/simulation/backup_checker.h"

#include "base/counter.h"
#include "metadata/extent_map.h"
#include "protocol/extent_format.h"

namespace arenafs {
namespace {

// Returns zero if the mutation changes the contents of no file.
InodeId find_changed_file(const proto::Mutation& mutation) {
  if (mutation.has_commit() && mutation.commit().replaced_slices().empty() &&
      (!mutation.commit().slices().empty() ||
       mutation.commit().minimum_size() != 0)) {
    return InodeId{mutation.commit().inode_id()};
  }
  if (mutation.set_attributes().has_size())
    return InodeId{mutation.set_attributes().inode_id()};
  return InodeId{mutation.copy_range().target_id()};
}

}  // namespace

void BackupChecker::open_backup(const metadata::State& state) {
  file_ranges_.clear();
  for (const auto& [inode_id, inode] : state.inodes.get_rows()) {
    if (inode.link_count == 0) continue;
    for (const metadata::FileSlice& slice : metadata::list_visible_slices(
             state, inode_id, 0, inode.size, SIZE_MAX)) {
      const uint64_t address = slice.row.extent_address;
      file_ranges_[inode_id].insert(
          address, get_footprint(state.extents.get_row(address).data_length));
    }
  }
}

void BackupChecker::observe_mutation(const metadata::State& state,
                                     const proto::Mutation& mutation,
                                     const proto::MutationResult& result) {
  file_ranges_.erase(find_changed_file(mutation));
  std::erase_if(file_ranges_, [&](const auto& file) {
    const metadata::InodeRow* inode = state.inodes.find_row(file.first);
    return inode == nullptr || inode->link_count == 0;
  });
  for (const auto& [inode_id, ranges] : file_ranges_) {
    if (ranges.contains(mutation.move_extent().source().address(), 1))
      COUNT_EVENT("simulation.backup_extent_moved");
    for (const proto::Range& granted : result.grant().ranges()) {
      for (const auto& [start, end] : ranges.get_ranges()) {
        if (start >= granted.address() + granted.length() ||
            granted.address() >= end) {
          continue;
        }
        violations_.report(
            "grant epoch={} covers address={:#x}, which the latest backup has "
            "for the unchanged inode_id={}",
            result.grant().epoch(), start, inode_id);
      }
    }
  }
}

}  // namespace arenafs
