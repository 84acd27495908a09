#include "fuse/page_lease_holder.h"

#include <absl/strings/match.h>

#include "base/counter.h"
#include "base/poll_interval.h"
#include "client/session/membership.h"
#include "client/session/page_leases.h"
#include "fuse/timeout_tracker.h"
#include "fuse/write_call.h"

namespace arenafs::fuse {
namespace {

using State = CachedFile::LeaseState;

constexpr Duration kLeasePollInterval = 100ms;
constexpr Duration kPageFaultTimeout = 60s;
// Covers the polling and the reply.
constexpr Duration kCallFailureMargin = 300ms;
// From the first load. A page fault must complete before its page is dropped.
constexpr Duration kMinHoldTime = 5ms;
constexpr Duration kMaxHoldTime = 3s;
// Bounds the part of the hold time that makes up for the previous drop.
constexpr Duration kMaxDropCredit = 500ms;
// The timeout grows slowly, because it is wasted whenever the holder of the
// lock waits for a page.
constexpr int kLockTimeoutDivisor = 16;
constexpr Duration kTryTimeout = 300ms;
// Outlasts a request's position in the leader's queue, which would otherwise
// become old enough to revoke a write lease.
constexpr Duration kTryInterval = 3 * kMaxServerWait;
// A lease without pages would only pass a pause of this mount on to writers.
constexpr Duration kUnusedLeaseTimeout = 250ms;

}  // namespace

PageLeaseHolder::PageLeaseHolder(SystemRuntime& runtime, Client& client,
                                 CachedFiles& files, PageNotifier& notifier,
                                 WritebackBarrier& barrier,
                                 CallInspector& inspector)
    : runtime_(runtime),
      client_(client),
      files_(files),
      notifier_(notifier),
      barrier_(barrier),
      inspector_(inspector) {
  client.get_page_leases().set_recall_handler(
      std::bind_front(&PageLeaseHolder::recall_lease, this));
}

void PageLeaseHolder::recall_lease(InodeId inode_id) {
  const auto entry = files_.find(inode_id);
  if (entry == files_.end() || entry->second->state == State::kNone) return;
  entry->second->is_recalled = true;
  entry->second->changed.notify_all();
}

void PageLeaseHolder::start_lapse_watch() {
  if (!std::exchange(is_lapse_watch_running_, true)) {
    last_live_time_ = runtime_.get_time();
    live_period_.reset();
    runtime_.spawn(run_lapse_watch());
  }
  check_for_lapse();
}

PageScope PageLeaseHolder::register_read(InodeId inode_id, pid_t thread_id) {
  start_lapse_watch();
  const auto position = reads_.emplace(thread_id, inode_id);
  return PageScope(this, [this, position](void*) { reads_.erase(position); });
}

// No READ succeeds without a lease or a confirmed store epoch, so the dropped
// pages do not return.
void PageLeaseHolder::check_for_lapse() {
  const Membership& membership = client_.get_membership();
  const std::optional<LivePeriod> previous_period =
      std::exchange(live_period_, std::nullopt);
  if (membership.is_live()) {
    live_period_.emplace(membership.get_generation(),
                         membership.get_epoch_lapse_time(),
                         membership.get_live_start_time());
  }
  if (!previous_period || previous_period == live_period_) return;
  for (const auto& [inode_id, file] : files_) {
    file->has_expired_pages = file->loaded_end > 0;
    if (file->has_expired_pages) COUNT_EVENT("fuse.pages_expired");
    recall_lease(inode_id);
    // The recall waits for the loads.
    if (file->load_count > 0) runtime_.spawn(notifier_.drop_pages(file));
  }
}

Task<void> PageLeaseHolder::run_lapse_watch() {
  const Membership& membership = client_.get_membership();
  while (!files_.empty() && !is_stopping_) {
    check_for_lapse();
    TimePoint deadline = runtime_.get_time() + kLeasePollInterval;
    if (live_period_) {
      last_live_time_ = runtime_.get_time();
      lease_duration_ = std::max(
          lease_duration_, membership.get_lease_expiry() - last_live_time_);
      deadline = std::min(deadline, membership.get_lease_expiry());
    }
    co_await runtime_.sleep_until(deadline);
  }
  is_lapse_watch_running_ = false;
}

Task<void> PageLeaseHolder::wait_for_membership(bool is_page_fault) {
  COUNT_EVENT("fuse.page_request_delayed");
  const Duration timeout =
      is_page_fault ? kPageFaultTimeout : lease_duration_ - kCallFailureMargin;
  while (!client_.get_membership().is_live() && !is_stopping_ &&
         runtime_.get_time() < last_live_time_ + timeout) {
    co_await runtime_.sleep_for(kLeasePollInterval);
  }
}

Task<bool> PageLeaseHolder::wait_for_epoch(
    absl::FunctionRef<bool()> is_abandoned) {
  COUNT_EVENT("fuse.page_request_delayed");
  const Membership& membership = client_.get_membership();
  do {
    if (is_stopping_ || is_abandoned()) co_return false;
    co_await runtime_.sleep_for(kLeasePollInterval);
  } while (membership.is_live() && membership.has_epoch_lapsed());
  co_return true;
}

Task<Result<void>> PageLeaseHolder::poll_page_lease(FilePointer file,
                                                    TimePoint deadline) {
  CO_RETURN_IF_ERROR(client_.get_membership().begin_operation());
  // A closed file without a lease has left `files_`, and can have a successor.
  if ((is_stopping_ || !file->is_open) && file->state == State::kNone) {
    co_return make_error(ErrorCode::kUnavailable,
                         "inode_id={} is closed, or the mount is stopping",
                         file->id);
  }
  if (file->state == State::kNone) {
    file->state = State::kAcquiring;
    file->is_exclusive = hooks_.has_mappable_handle(file->id);
    file->is_recalled = false;
    runtime_.spawn(run_lease(file));
  }
  if (runtime_.get_time() >= deadline) {
    co_return make_error(ErrorCode::kTimeout, "no page lease of inode_id={}",
                         file->id);
  }
  const uint64_t failure_count = file->failure_count;
  ++file->waiter_count;
  co_await file->changed.wait(runtime_.get_time() + kLeasePollInterval);
  --file->waiter_count;
  if (file->failure_count != failure_count) co_return file->last_failure;
  co_return {};
}

Task<Result<bool>> PageLeaseHolder::try_page_lease(
    FilePointer file, std::function<bool()> is_usable) {
  const TimePoint deadline = runtime_.get_time() + kTryTimeout;
  const TimePoint final_deadline = client_.get_operation_deadline();
  while (!is_usable()) {
    const TimePoint now = runtime_.get_time();
    if (file->state == State::kNone || file->state == State::kAcquiring) {
      const auto entry = next_try_times_.find(file->id);
      if (entry != next_try_times_.end() && now < entry->second)
        co_return false;
      if (now >= deadline) {
        std::erase_if(next_try_times_,
                      [&](const auto& pair) { return pair.second <= now; });
        next_try_times_[file->id] = now + kTryInterval;
        co_return false;
      }
    }
    CO_RETURN_IF_ERROR(co_await poll_page_lease(file, final_deadline));
  }
  co_return true;
}

Task<bool> PageLeaseHolder::try_shared_lease(FilePointer file) {
  const TimePoint start_time = runtime_.get_time();
  // The release of an exclusive lease waits for the caller's attribute change.
  while (!needs_exclusive_lease(file->id) &&
         (!file->is_exclusive || file->state == State::kNone)) {
    if (file->state == State::kHeld) co_return true;
    const Result<void> polled = co_await poll_page_lease(
        file, start_time + (file->reads.empty() ? kTryTimeout : kMaxHoldTime));
    if (polled.has_error()) break;
  }
  co_return false;
}

Task<void> PageLeaseHolder::run_lease(FilePointer file) {
  Result<void> acquired;
  while (true) {
    // Any later lapse or fence recalls the lease, even between two polls.
    start_lapse_watch();
    file->is_recalled |= !live_period_;
    file->generation = client_.get_generation();
    acquired = co_await client_.get_page_leases().acquire_lease(
        file->id, file->is_exclusive, file->waiting_write_count > 0,
        file->waiting_erasure_count > 0);
    if (!acquired.has_error(ErrorCode::kWouldBlock)) break;
    // A new O_RDWR handle waits for the end of a shared request.
    if (file->waiter_count == 0 || is_stopping_ ||
        (file->is_recalled && !file->is_exclusive)) {
      co_return co_await release_lease(file);
    }
    co_await runtime_.sleep_for(kBlockedThreadInterval);
  }
  if (acquired.has_error()) {
    ++file->failure_count;
    file->last_failure = acquired.get_error();
    // The outcome is unknown.
    co_return co_await release_lease(file);
  }
  COUNT_EVENT("fuse.page_lease_acquired");
  co_await hold_lease(file);
}

void PageLeaseHolder::adopt_lease(FilePointer file) {
  file->generation = client_.get_generation();
  file->state = State::kHeld;
  // The previous daemon's lease was live.
  start_lapse_watch();
  file->is_recalled = file->has_expired_pages = !live_period_;
  runtime_.spawn(hold_lease(file));
}

Task<void> PageLeaseHolder::hold_lease(FilePointer file) {
  // Each round needs a new pass of the inode's lock, which takes any time on a
  // busy machine. With a fixed timeout, page faults could keep the lease.
  co_await serve_and_drop_pages(file);
  const TimePoint start_time = runtime_.get_time();
  while (true) {
    const Duration timeout =
        std::clamp((runtime_.get_time() - start_time) / kLockTimeoutDivisor,
                   kMinHoldTime, kMaxHoldTime);
    const bool is_applied = co_await wait_for_applied_setattr(file, timeout);
    if (is_applied) break;
    co_await serve_and_drop_pages(file);
  }
  if (file->is_exclusive && file->is_open) {
    co_await barrier_.wait_for_page_copies(file->id);
    co_await hooks_.wait_for_page_writes(file->id);
  }
  co_await release_lease(file);
}

Task<void> PageLeaseHolder::serve_and_drop_pages(FilePointer file) {
  const TimePoint grant_time = runtime_.get_time();
  file->state = State::kHeld;
  file->first_load_time.reset();
  file->changed.notify_all();
  co_await wait_for_recall(file);
  co_await runtime_.sleep_until(grant_time + kBlockedThreadInterval);
  while (!file->first_load_time &&
         (file->load_count > 0 || file->has_leased_size_update())) {
    co_await file->changed.wait();
  }
  // Where drops are slow, they would otherwise leave programs almost no time.
  const TimePoint hold_end_time =
      file->first_load_time.value_or(grant_time) +
      std::clamp(file->drop_duration, kMinHoldTime, kMaxDropCredit);
  while (file->is_open && !file->has_expired_pages &&
         runtime_.get_time() < hold_end_time) {
    co_await file->changed.wait(hold_end_time);
  }
  co_await runtime_.sleep_until(file->first_load_time.value_or(grant_time) +
                                kMinHoldTime);
  co_await wait_for_higher_files(file);
  while ((file->has_leased_size_update() || file->is_lease_pinned() ||
          (file->is_exclusive && file->attribute_change_count > 0)) &&
         client_.get_membership().is_live() &&
         file->generation == client_.get_generation()) {
    co_await file->changed.wait(runtime_.get_time() + kLeasePollInterval);
  }
  file->state = State::kDropping;
  while (file->load_count > 0) co_await file->changed.wait();
  const TimePoint drop_time = runtime_.get_time();
  co_await notifier_.drop_pages(file);
  co_await hooks_.wait_for_page_writes(file->id);
  file->drop_duration = runtime_.get_time() - drop_time;
  // The holder of the inode's lock can keep copies of dirty pages queued.
  if (file->is_exclusive && file->loaded_end > 0 && barrier_.has_page_copies())
    ++file->setattr_count;
  if (std::exchange(file->zero_offset, UINT64_MAX) != UINT64_MAX)
    co_await notifier_.wait_for_readers(*file);
  file->loaded_ranges = {};
  file->loaded_end = 0;
  file->has_expired_pages = false;
  file->state = State::kDrained;
}

Task<void> PageLeaseHolder::wait_for_recall(FilePointer file) {
  while (file->is_open && !file->is_recalled) {
    if (file->loaded_end > 0) {
      co_await file->changed.wait();
      continue;
    }
    const bool is_notified =
        co_await file->changed.wait(runtime_.get_time() + kUnusedLeaseTimeout);
    if (!is_notified && file->loaded_end == 0 && file->reads.empty() &&
        file->attribute_change_count == 0) {
      file->is_recalled = true;
    }
  }
}

// The order of the inode IDs prevents a cycle of such waits.
Task<void> PageLeaseHolder::wait_for_higher_files(FilePointer file) {
  const pid_t thread_id = file->caller_id;
  const TimePoint deadline = runtime_.get_time() + kMaxHoldTime;
  TimePoint release_time = TimePoint::min();
  while (file->is_open && !file->has_expired_pages) {
    const TimePoint now = runtime_.get_time();
    const auto read = reads_.upper_bound({thread_id, file->id});
    if (read != reads_.end() && read->first == thread_id)
      release_time = now + kMinHoldTime;
    if (now >= std::min(release_time, deadline)) break;
    co_await runtime_.sleep_for(kBlockedThreadInterval);
  }
}

Task<bool> PageLeaseHolder::has_faulting_write(FilePointer file) {
  const auto reads = reads_;
  for (const auto& read : reads) {
    const pid_t thread_id = read.first;
    const auto result = co_await inspector_.read_call(thread_id);
    if (result.has_error()) continue;
    const SystemCall call = result.get_value().value_or(SystemCall());
    const auto is_own_descriptor = [&](int descriptor) {
      const struct statx status = read_cached_status(
          AT_FDCWD,
          fmt::format("/proc/{}/fd/{}", thread_id, descriptor).c_str());
      return barrier_.get_mount().contains_inode(status) &&
             InodeId{status.stx_ino} == file->id;
    };
    bool is_faulting = false;
    const auto inspect_thread = [&] {
      // The vectors are read before fuse_file_write_iter() takes the lock.
      const std::string stack = read_thread_file(thread_id, "stack");
      if (!absl::StrContains(stack, "fault") ||
          !absl::StrContains(stack, "fuse_file_write_iter"))
        return;
      const std::vector<int> descriptors =
          list_written_descriptors(thread_id, call);
      is_faulting = !descriptors.empty() &&
                    std::ranges::all_of(descriptors, is_own_descriptor);
    };
    co_await runtime_.run_blocking(inspect_thread);
    if (is_faulting) co_return true;
  }
  co_return false;
}

Task<bool> PageLeaseHolder::wait_for_applied_setattr(FilePointer file,
                                                     Duration timeout) {
  // Under a shared lease, a change can wait for the member that has recalled.
  if (!file->is_exclusive || !file->is_open) co_return true;
  while (file->attribute_change_count > 0) co_await file->changed.wait();
  const uint64_t count = file->setattr_count;
  const TimePoint deadline = runtime_.get_time() + timeout;
  // A fence has ended the lease, so no READ is answered under it.
  while (file->applied_setattr_count < count &&
         file->generation == client_.get_generation()) {
    if (file->lock_pass_count == 0)
      runtime_.spawn(notifier_.pass_inode_lock(file));
    if (runtime_.get_time() >= deadline) {
      if (file->waiter_count > 0) co_return false;
      // That write can be waiting for the mount that has recalled this lease.
      const bool is_locked_by_write = co_await has_faulting_write(file);
      if (is_locked_by_write) co_return file->setattr_count == count;
    }
    // The passes of many files wait in one queue.
    const TimePoint now = runtime_.get_time();
    const Duration max_interval = scale_poll_interval(
        kLeasePollInterval, notifier_.get_notification_count());
    co_await file->changed.wait(
        now + std::clamp(now - deadline, kMinHoldTime, max_interval));
    co_await runtime_.yield();
  }
  co_return true;
}

Task<void> PageLeaseHolder::release_lease(FilePointer file) {
  file->state = State::kReleasing;
  file->changed.notify_all();
  if (!file->is_exclusive || file->generation == client_.get_generation()) {
    co_await client_.get_page_leases().release_lease(file->id,
                                                     file->is_exclusive);
  }
  file->state = State::kNone;
  file->changed.notify_all();
  if (!file->is_open) files_.erase(file->id);
}

}  // namespace arenafs::fuse
