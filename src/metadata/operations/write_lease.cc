#include "base/counter.h"
#include "metadata/data_loss.h"
#include "metadata/events.h"
#include "metadata/inodes.h"
#include "metadata/members.h"
#include "metadata/operations/operations.h"
#include "metadata/size_limit.h"
#include "metadata/truncation.h"
#include "metadata/write_leases.h"

namespace arenafs::metadata {

MutationOutcome apply_acquire_write_lease(
    Context& context, const proto::AcquireWriteLease& request) {
  const InodeId inode_id{request.inode_id()};
  RETURN_IF_ERROR(read_regular_file(context, inode_id));
  RETURN_IF_ERROR(check_lease_available(context, inode_id));
  const bool is_partial = !erase_unreachable_slices(context, inode_id);
  proto::MutationResult result = make_inode_result(context.state, inode_id);
  result.set_is_partial(is_partial);
  if (!is_partial) {
    result.set_lease_epoch(to_integer(assign_write_lease(context, inode_id)));
  }
  return result;
}

void apply_revoke_write_lease(Context& context,
                              const proto::RevokeWriteLease& request) {
  const InodeId inode_id{request.inode_id()};
  const WriteLeaseRow* lease = context.state.write_leases.find_row(inode_id);
  if ((lease == nullptr || context.rules_version >= 7) &&
      request.lease_epoch() == 0 && context.rules_version >= 2 &&
      !read_regular_file(context, inode_id).has_error() &&
      !check_snapshot_copies(context, [&](CopyEstimate& estimate) {
         estimate.add_hidden_slices(inode_id);
       }).has_error()) {
    erase_unreachable_slices(context, inode_id);
  }
  if (lease == nullptr || lease->epoch != LeaseEpoch{request.lease_epoch()}) {
    return;
  }
  COUNT_EVENT("metadata.write_lease_revoked");
  // A fence has already recorded the files of its member.
  if (find_live_member(context.state, lease->generation) != nullptr) {
    record_failed_close(context, lease->generation, inode_id,
                        "write lease was revoked");
  }
  revoke_write_lease(context, inode_id);
}

}  // namespace arenafs::metadata
