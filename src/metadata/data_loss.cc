#include "metadata/data_loss.h"

#include "metadata/file_flags.h"

namespace arenafs::metadata {

void clear_data_loss(InodeRow& inode) {
  set_file_flag(inode, FileFlag::kDataLoss, false);
  set_file_flag(inode, FileFlag::kWriterNotified, false);
  set_file_flag(inode, FileFlag::kLackedSpace, false);
}

Result<void> check_publication(Context& context, InodeId inode_id,
                               bool replaces_file) {
  const InodeRow& inode = context.state.inodes.get_row(inode_id);
  if (!has_file_flag(inode, FileFlag::kDataLoss) ||
      (has_file_flag(inode, FileFlag::kWriterNotified) && !replaces_file)) {
    return {};
  }
  context.effects.read_keys.push_back({inode_id});
  return make_error(has_file_flag(inode, FileFlag::kLackedSpace)
                        ? ErrorCode::kNoSpace
                        : ErrorCode::kStaleWriteLease,
                    "inode_id={} lacks data that a mount had accepted",
                    inode_id);
}

}  // namespace arenafs::metadata
