#include "metadata/write_leases.h"

#include <tuple>

#include "metadata/inodes.h"
#include "metadata/locks.h"
#include "protocol/page_lease.h"

namespace arenafs::metadata {

Result<void> check_lease_available(Context& context, InodeId inode_id) {
  const auto lock = make_page_lease(inode_id, proto::FileLock::EXCLUSIVE);
  if (context.rules_version >= 4 &&
      !list_lock_conflicts(context.state, context.sender, lock, 1).empty()) {
    return make_error(ErrorCode::kWouldBlock,
                      "another member has pages of inode_id={}", inode_id);
  }
  return check_other_writer(context, inode_id);
}

Result<void> check_other_writer(Context& context, InodeId inode_id) {
  const WriteLeaseRow* lease = context.state.write_leases.find_row(inode_id);
  if (lease == nullptr || lease->generation == context.sender) return {};
  context.effects.contended_inode_id = inode_id;
  return make_error(ErrorCode::kWouldBlock,
                    "generation={} holds the write lease of inode_id={}",
                    lease->generation, inode_id);
}

Result<void> check_lease_held(const Context& context, InodeId inode_id,
                              LeaseEpoch epoch) {
  const WriteLeaseRow* lease = context.state.write_leases.find_row(inode_id);
  if (lease != nullptr && lease->generation == context.sender &&
      lease->epoch == epoch) {
    return {};
  }
  return make_error(ErrorCode::kStaleWriteLease,
                    "generation={} does not hold lease_epoch={} of inode_id={}",
                    context.sender, epoch, inode_id);
}

LeaseEpoch assign_write_lease(Context& context, InodeId inode_id) {
  const LeaseEpoch epoch{context.log_index};
  context.state.write_leases.put_row(inode_id, {context.sender, epoch});
  context.state.indexes.leased_inodes.emplace(context.sender, inode_id);
  return epoch;
}

void record_time_update(Context& context, InodeId inode_id) {
  const WriteLeaseRow* lease = context.state.write_leases.find_row(inode_id);
  if (lease == nullptr || context.rules_version < 2) return;
  // The holder commits its writes before it sets the time.
  if (lease->generation == context.sender) return;
  context.state.write_leases.edit_row(inode_id).time_update_ns =
      context.time.seconds * kNanosecondsPerSecond + context.time.nanoseconds;
}

int64_t find_time_update_ns(const State& state, InodeId inode_id) {
  const WriteLeaseRow* lease = state.write_leases.find_row(inode_id);
  return lease == nullptr ? 0 : lease->time_update_ns;
}

bool precedes_time_update(const State& state, InodeId inode_id,
                          Time write_time) {
  const int64_t update_ns = find_time_update_ns(state, inode_id);
  const auto scale = static_cast<int64_t>(kNanosecondsPerSecond);
  return update_ns != 0 &&
         std::tuple(write_time.seconds, int64_t{write_time.nanoseconds}) <=
             std::tuple(update_ns / scale, update_ns % scale);
}

void release_write_lease(Context& context, InodeId inode_id) {
  State& state = context.state;
  const WriteLeaseRow* lease = state.write_leases.find_row(inode_id);
  if (lease == nullptr) return;
  state.indexes.leased_inodes.erase({lease->generation, inode_id});
  state.write_leases.erase_row(inode_id);
  context.effects.released_lease_inode_ids.push_back(inode_id);
}

}  // namespace arenafs::metadata
