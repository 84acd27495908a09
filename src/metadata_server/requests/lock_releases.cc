#include "metadata_server/requests/lock_releases.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/counter.h"
#include "metadata_server/requests/requests.h"

namespace arenafs::metadata_server {

Task<Result<void>> LockReleaseChecks::check_holders(Generation generation,
                                                    const proto::FileLock& lock,
                                                    TimePoint deadline) {
  const auto has_conflict = [&](Generation holder) {
    return std::ranges::count(term_.state.list_lock_conflicts(generation, lock),
                              holder, &metadata::LockConflict::generation) > 0;
  };
  while (true) {
    const std::vector<metadata::LockConflict> conflicts =
        term_.state.list_lock_conflicts(generation, lock);
    if (conflicts.empty()) co_return {};
    const Generation holder = conflicts.front().generation;
    // A confirmation for an earlier leader must not match.
    const uint64_t check_id = term_.runtime.get_random();
    proto::Notice notice;
    notice.mutable_check_releases()->set_inode_id(lock.inode_id());
    notice.mutable_check_releases()->set_check_id(check_id);
    term_.sessions.send_notice(holder, std::move(notice));
    if (unresponsive_holders_.contains(holder)) co_return {};
    pending_ids_.insert(check_id);
    const absl::Cleanup end_check = [&] { pending_ids_.erase(check_id); };
    while (has_conflict(holder)) {
      if (!pending_ids_.contains(check_id)) co_return {};
      if (term_.runtime.get_time() >= deadline) {
        COUNT_EVENT("metadata_server.release_check_timed_out");
        unresponsive_holders_.insert(holder);
        co_return {};
      }
      co_await term_.release_checked.wait_for_key(InodeId{lock.inode_id()},
                                                  deadline);
      CO_RETURN_IF_ERROR(check_lease(term_, generation));
    }
  }
}

void LockReleaseChecks::confirm_check(Generation holder,
                                      const proto::ReleaseCheck& check) {
  unresponsive_holders_.erase(holder);
  if (pending_ids_.erase(check.check_id()) > 0)
    term_.release_checked.notify_key(InodeId{check.inode_id()});
}

}  // namespace arenafs::metadata_server
