#include "fuse/kernel_inodes.h"

#include <algorithm>

#include "base/counter.h"
#include "fuse/permissions.h"

namespace arenafs::fuse {
namespace {

// Bounds the wait for a thread that runs only in the kernel.
constexpr Duration kWakeUpTimeout = 5s;
constexpr Duration kBlockedPollInterval = 500us;

KernelInodes::Permissions extract_permissions(
    const proto::Attributes& attributes) {
  return {attributes.mode(), attributes.uid(), attributes.gid()};
}

}  // namespace

void KernelInodes::Inode::set_size(uint64_t new_size) {
  size = new_size;
  if (min_refresh_size && size < *min_refresh_size) *min_refresh_size = size;
}

void KernelInodes::Inode::record_earlier_state() {
  add_permission_state(earlier_states, get_permission_state());
  add_permission_state(unverified_states, get_permission_state());
}

void KernelInodes::Inode::observe_mode(const proto::Attributes& attributes,
                                       Scheduler& clock) {
  const bool is_changed = permissions.mode != attributes.mode();
  if (is_changed && can_have_acl)
    old_mask_expiry = clock.get_time() + kWakeUpTimeout;
  can_have_acl =
      attributes.has_extended_attributes() || (can_have_acl && !is_changed);
}

void KernelInodes::Inode::observe_attributes(
    const proto::Attributes& attributes, Scheduler& clock) {
  observe_mode(attributes, clock);
  const Permissions new_permissions = extract_permissions(attributes);
  if (permissions.mode != 0) {
    if (size != attributes.size()) {
      ++version;
      was_resized = true;
      earlier_sizes.add_size(size);
    }
    if (permissions != new_permissions) permission_version = ++version;
    if (permissions.uid != attributes.uid() ||
        permissions.gid != attributes.gid()) {
      is_owner_certain = false;
      record_earlier_state();
    }
    if (!has_same_writers(permissions.mode, attributes.mode(), acl_version) ||
        acl_version != attributes.acl_version()) {
      record_earlier_state();
    }
  }
  acl_version = attributes.acl_version();
  set_size(attributes.size());
  permissions = new_permissions;
}

Task<void> KernelInodes::stop() {
  is_stopped_ = true;
  while (!refreshing_nodes_.empty()) co_await refresh_ended_.wait();
}

void KernelInodes::add_lookup(fuse_ino_t node,
                              const proto::Attributes& attributes) {
  Inode& inode = inodes_[node];
  ++inode.lookup_count;
  inode.observe_attributes(attributes, runtime_);
  record_path_reply(node);
}

void KernelInodes::forget_lookups(fuse_ino_t node, uint64_t lookup_count) {
  Inode& inode = inodes_[node];
  if (inode.lookup_count <= lookup_count) {
    inodes_.erase(node);
  } else {
    inode.lookup_count -= lookup_count;
  }
}

Task<Result<void>> KernelInodes::update_inode(
    fuse_ino_t node, const proto::Attributes& attributes, Usage usage,
    pid_t caller_id) {
  if (!has_node(node)) co_return {};
  observe_attributes(node, attributes);
  co_return co_await wait_for_refresh(node, usage, caller_id);
}

bool KernelInodes::has_refreshed_size(fuse_ino_t node, uint64_t size) const {
  const auto position = inodes_.find(node);
  if (position == inodes_.end()) return true;
  const Inode& inode = position->second;
  return inode.size == size && !inode.extender_id &&
         inode.refreshed_version >= inode.version;
}

void KernelInodes::expect_truncation(fuse_ino_t node,
                                     std::optional<pid_t> thread_id) {
  Inode& inode = inodes_[node];
  inode.truncator_id = inode.needs_size ? std::nullopt : thread_id;
  inode.needs_size = true;
}

void KernelInodes::cancel_truncation(fuse_ino_t node, pid_t thread_id) {
  Inode& inode = inodes_[node];
  if (inode.truncator_id == thread_id) inode.needs_size = false;
}

Task<Result<void>> KernelInodes::wait_for_refresh(fuse_ino_t node, Usage usage,
                                                  pid_t caller_id) {
  auto position = inodes_.find(node);
  if (position == inodes_.end()) co_return {};
  Inode& record = position->second;
  const bool needs_size = usage != Usage::kPermissions || record.needs_size;
  if (needs_size && record.extender_id && !is_own_thread(caller_id)) {
    // Until that thread has applied its reply, the kernel can hide the size.
    if (record.extender_id != caller_id) ++record.version;
    record.extender_id.reset();
  }
  const uint64_t version =
      needs_size ? record.version : record.permission_version;
  for (; !is_stopped_ && position != inodes_.end();
       position = inodes_.find(node)) {
    const Inode& inode = position->second;
    // After a lazy unmount, only a caller's descriptor reaches the file.
    const bool can_retry = inode.is_unverified && usage == Usage::kDescriptor;
    if (inode.refreshed_version >= version && !can_retry) break;
    if (is_own_thread(caller_id)) break;
    if (!is_refreshing(node)) co_return co_await run_refresh(node, caller_id);
    co_await refresh_ended_.wait();
  }
  co_return {};
}

Task<void> KernelInodes::wait_until_idle(fuse_ino_t node) {
  // Successive refreshes must not starve a write.
  const uint64_t version = inodes_[node].refreshed_version;
  while (is_refreshing(node) && inodes_[node].refreshed_version == version) {
    co_await refresh_ended_.wait();
  }
}

void KernelInodes::begin_overwrite(fuse_ino_t node,
                                   const proto::Attributes& attributes,
                                   pid_t thread_id) {
  Inode& inode = inodes_[node];
  if (attributes.size() > inode.size) inode.extender_id = thread_id;
  inode.set_size(attributes.size());
  // The caller holds the inode's lock, and the kernel applies the size.
  inode.earlier_sizes = {};
  inode.unverified_states = PermissionStates();
  inode.observe_mode(attributes, runtime_);
  inode.permissions = extract_permissions(attributes);
  inode.acl_version = attributes.acl_version();
  // The caller holds the inode's lock, so the previous overwrite is applied.
  inode.overwriter_id = thread_id;
  inode.overwritten_size = attributes.size();
  ++inode.overwrite_count;
  ++inode.overwrite_sequence;
  ++inode.lookup_count;
}

void KernelInodes::end_overwrite(fuse_ino_t node) {
  --inodes_.at(node).overwrite_count;
  forget_lookups(node, 1);
  overwrite_ended_.notify_all();
}

void KernelInodes::extend_size(fuse_ino_t node, uint64_t min_size) {
  Inode& inode = inodes_[node];
  // The caller holds the inode's lock, so the last overwrite is applied.
  inode.overwriter_id = 0;
  inode.size = std::max(inode.size, min_size);
  inode.earlier_sizes.raise_sizes(min_size);
}

bool KernelInodes::forget_earlier_sizes(fuse_ino_t node) {
  Inode& inode = inodes_[node];
  if (inode.is_unverified || inode.refreshed_version < inode.version) {
    return false;
  }
  inode.earlier_sizes = {};
  return true;
}

void KernelInodes::record_first_open(fuse_ino_t node) {
  inodes_[node].was_resized = !forget_earlier_sizes(node);
}

PermissionStates KernelInodes::list_cached_states(fuse_ino_t node) {
  PermissionStates states = list_states(node);
  for (const PermissionState& state : inodes_[node].unverified_states) {
    add_permission_state(states, state);
  }
  return states;
}

PermissionStates KernelInodes::list_states(fuse_ino_t node) {
  const Inode& inode = inodes_[node];
  PermissionStates states = inode.earlier_states;
  states.push_back(inode.get_permission_state());
  return states;
}

void KernelInodes::confirm_permissions(fuse_ino_t node) {
  Inode& inode = inodes_[node];
  if (inode.refreshed_version >= inode.permission_version) {
    inode.is_owner_certain = true;
    inode.earlier_states = PermissionStates();
  }
  if (inode.verified_version >= inode.permission_version) {
    inode.unverified_states = PermissionStates();
  }
}

bool KernelInodes::can_use_mask_as_mode(fuse_ino_t node, uint32_t mode) const {
  const auto position = inodes_.find(node);
  if (position == inodes_.end()) return false;
  const Inode& inode = position->second;
  return (inode.can_have_acl && inode.permissions.mode != mode) ||
         (inode.old_mask_expiry != TimePoint::min() &&
          runtime_.get_time() < inode.old_mask_expiry);
}

bool KernelInodes::are_permissions_unverified(fuse_ino_t node) const {
  const auto position = inodes_.find(node);
  return position != inodes_.end() && position->second.is_unverified &&
         position->second.permission_version >
             position->second.verified_version;
}

bool KernelInodes::can_overwrite_size(fuse_ino_t node, uint64_t size) const {
  const auto position = inodes_.find(node);
  return position != inodes_.end() && position->second.overwriter_id != 0 &&
         position->second.overwritten_size != size;
}

Task<CallerSet::Outcome> KernelInodes::wait_for_overwriter(
    fuse_ino_t node, std::function<bool()> is_cancelled) {
  // Keeps the record through a FORGET.
  ++inodes_.at(node).lookup_count;
  while (inodes_.at(node).overwrite_count > 0) co_await overwrite_ended_.wait();
  const pid_t thread_id = inodes_.at(node).overwriter_id;
  const uint16_t sequence = inodes_.at(node).overwrite_sequence;
  CallerSet callers(runtime_);
  callers.add_thread(thread_id);
  const auto outcome = co_await callers.wait_for_runnable_threads(is_cancelled);
  Inode& inode = inodes_.at(node);
  // A later overwrite can have replaced it.
  if (outcome == CallerSet::Outcome::kPassed &&
      inode.overwrite_sequence == sequence) {
    inode.overwriter_id = 0;
  }
  forget_lookups(node, 1);
  co_return outcome;
}

Task<void> KernelInodes::wait_for_overwrite(fuse_ino_t node, pid_t caller_id) {
  while (inodes_.at(node).overwrite_count > 0) co_await overwrite_ended_.wait();
  if (inodes_.at(node).overwriter_id == caller_id) co_return;
  const TimePoint deadline = runtime_.get_time() + kWakeUpTimeout;
  const std::function<bool()> is_cancelled = [&] {
    return is_stopped_ || runtime_.get_time() >= deadline;
  };
  while (true) {
    const auto outcome = co_await wait_for_overwriter(node, is_cancelled);
    if (outcome != CallerSet::Outcome::kBlocked) co_return;
    co_await runtime_.sleep_for(kBlockedPollInterval);
  }
}

Task<Result<void>> KernelInodes::run_refresh(fuse_ino_t node, pid_t caller_id) {
  COUNT_EVENT("fuse.inode_refreshed");
  refreshing_nodes_.insert(node);
  // Keeps the record through a FORGET.
  ++inodes_.at(node).lookup_count;
  const uint64_t version = inodes_.at(node).version;
  co_await wait_for_overwrite(node, caller_id);
  const Semaphore::Permit permit = co_await refresh_permits_.acquire();
  const auto min_size = std::make_shared<std::atomic<uint64_t>>(
      S_ISREG(inodes_.at(node).permissions.mode) ? inodes_.at(node).size : 0);
  inodes_.at(node).min_refresh_size = min_size;
  RefreshOutcome outcome{};
  const auto refresh = [&] {
    outcome = refresh_inode(mount_, node, caller_id, *min_size);
  };
  co_await runtime_.run_blocking(refresh);
  inodes_.at(node).min_refresh_size.reset();
  if (outcome != RefreshOutcome::kFailed) {
    Inode& inode = inodes_.at(node);
    inode.refreshed_version = version;
    inode.is_unverified = outcome == RefreshOutcome::kUnverified;
    if (!inode.is_unverified) inode.verified_version = version;
  }
  forget_lookups(node, 1);
  refreshing_nodes_.erase(node);
  refresh_ended_.notify_all();
  if (outcome != RefreshOutcome::kFailed) co_return {};
  co_return make_error(ErrorCode::kIoError, "cannot refresh node={}", node);
}

}  // namespace arenafs::fuse
