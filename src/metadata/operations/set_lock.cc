#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "metadata/inodes.h"
#include "metadata/locks.h"
#include "metadata/operations/operations.h"
#include "metadata/write_leases.h"
#include "protocol/limits.h"
#include "protocol/page_lease.h"

namespace arenafs::metadata {
namespace {

// The change to the locks of one owner, which are disjoint and maximal.
struct LockChange {
  std::vector<LockKey> erased_keys;
  std::vector<std::pair<LockKey, LockRow>> inserted_rows;
  bool releases_bytes = false;
};

// Whether the ranges overlap or are adjacent.
bool are_contiguous(uint64_t left_first, uint64_t left_last,
                    uint64_t right_first, uint64_t right_last) {
  const uint64_t first = std::max(left_first, right_first);
  return first == 0 || first - 1 <= std::min(left_last, right_last);
}

LockChange plan_change(const Context& context, const proto::FileLock& request) {
  const auto make_key = [&](uint64_t first_offset) {
    return LockKey{InodeId{request.inode_id()}, context.sender, request.owner(),
                   request.is_flock(), first_offset};
  };
  const bool is_unlock = request.type() == proto::FileLock::UNLOCKED;
  const uint64_t first = request.first_offset();
  const uint64_t last = request.last_offset();
  LockKey new_key = make_key(first);
  LockRow new_row{last, request.pid(),
                  request.type() == proto::FileLock::EXCLUSIVE,
                  request.pid_namespace_id()};

  LockChange change;
  for (const auto& [key, row] :
       context.state.locks.get_range(make_key(0), make_key(kMaxUint64))) {
    if (!is_unlock && row.is_exclusive == new_row.is_exclusive) {
      if (!are_contiguous(key.first_offset, row.last_offset, first, last)) {
        continue;
      }
      change.erased_keys.push_back(key);
      new_key.first_offset = std::min(new_key.first_offset, key.first_offset);
      new_row.last_offset = std::max(new_row.last_offset, row.last_offset);
    } else if (key.first_offset <= last && first <= row.last_offset) {
      change.erased_keys.push_back(key);
      change.releases_bytes = true;
      if (key.first_offset < first) {
        change.inserted_rows.emplace_back(
            key, LockRow{first - 1, row.pid, row.is_exclusive,
                         row.pid_namespace_id});
      }
      if (row.last_offset > last) {
        change.inserted_rows.emplace_back(make_key(last + 1), row);
      }
    }
  }
  if (!is_unlock) change.inserted_rows.emplace_back(new_key, new_row);
  return change;
}

Result<void> check_lock_count(const State& state, InodeId inode_id,
                              const LockChange& change) {
  if (change.inserted_rows.size() <= change.erased_keys.size()) return {};
  const auto locks = get_inode_locks(state, inode_id);
  const size_t lock_count =
      std::count_if(locks.begin(), locks.end(),
                    [](const auto& entry) {
                      return entry.first.first_offset != kPageLeaseOffset;
                    }) +
      change.inserted_rows.size() - change.erased_keys.size();
  if (lock_count <= kMaxLocksPerInode) return {};
  return make_error(ErrorCode::kTooManyLocks,
                    "inode_id={} would have more than {} locks", inode_id,
                    kMaxLocksPerInode);
}

void store_change(Context& context, InodeId inode_id,
                  const LockChange& change) {
  State& state = context.state;
  for (const LockKey& key : change.erased_keys) state.locks.erase_row(key);
  for (const auto& [key, row] : change.inserted_rows) {
    state.locks.put_row(key, row);
  }
  if (get_member_locks(state, context.sender, inode_id).empty()) {
    state.indexes.locked_inodes.erase({context.sender, inode_id});
  } else {
    state.indexes.locked_inodes.emplace(context.sender, inode_id);
  }
  if (change.releases_bytes) {
    context.effects.released_lock_inode_ids.push_back(inode_id);
  }
}

}  // namespace

MutationOutcome apply_set_lock(Context& context,
                               const proto::FileLock& request) {
  const InodeId inode_id{request.inode_id()};
  RETURN_IF_ERROR(check_lock_request(request));
  if (request.type() != proto::FileLock::UNLOCKED) {
    RETURN_IF_ERROR(read_inode(context, inode_id));
  }
  if (context.rules_version >= 4 && is_page_lease_request(request))
    RETURN_IF_ERROR(check_other_writer(context, inode_id));
  const std::vector<LockConflict> conflicts = list_lock_conflicts(
      context.state, context.sender, request, /*max_count=*/1);
  if (!conflicts.empty()) {
    return make_error(ErrorCode::kWouldBlock,
                      "generation={} holds a conflicting lock on inode_id={}",
                      conflicts.front().generation, inode_id);
  }
  const LockChange change = plan_change(context, request);
  if (context.rules_version < 4 || !is_page_lease_request(request))
    RETURN_IF_ERROR(check_lock_count(context.state, inode_id, change));

  store_change(context, inode_id, change);
  return proto::MutationResult();
}

}  // namespace arenafs::metadata
