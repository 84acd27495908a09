#include "metadata/data_loss.h"

#include "metadata/file_flags.h"

namespace arenafs::metadata {

void record_write(const Context& context, InodeId inode_id, InodeRow& inode) {
  if (context.rules_version < 2) return;
  const WriteLeaseRow* lease = context.state.write_leases.find_row(inode_id);
  const uint64_t version =
      lease == nullptr ? context.log_index : to_integer(lease->epoch);
  const bool is_truncated = has_file_flag(inode, FileFlag::kTruncatedSlices);
  inode.device_number = version << kFileFlagCount;
  set_file_flag(inode, FileFlag::kTruncatedSlices, is_truncated);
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
