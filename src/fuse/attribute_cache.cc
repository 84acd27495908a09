#include "fuse/attribute_cache.h"

#include <sys/stat.h>

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

// The longest delay of a change of cached attributes.
constexpr Duration kMaxTimeout = 250ms;
// At most 10 MiB. Half of the records are reserved for directories.
constexpr uint64_t kMaxInodeCount = 64 * 1024;

}  // namespace

AttributeCache::AttributeCache(Runtime& runtime, Client& client,
                               TimeoutTracker& timeouts, KernelCacheMode mode)
    : runtime_(runtime),
      client_(client),
      timeouts_(timeouts),
      is_enabled_(mode == KernelCacheMode::kAll) {
  if (is_enabled_) client_.set_external_cache(*this);
}

AttributeCache::Grant AttributeCache::grant_timeout(
    const proto::Attributes& attributes, pid_t thread_id) {
  if (!is_enabled_) return {};
  const TimePoint now = runtime_.get_time();
  const TimePoint lease_expiry = client_.get_lease_expiry(attributes);
  const TimePoint latest_start = now + timeouts_.get_rounding_margin();
  if (lease_expiry <= latest_start) return {};
  const InodeId inode_id{attributes.inode_id()};
  if (inodes_.size() >= kMaxInodeCount / (S_ISDIR(attributes.mode()) ? 1 : 2) &&
      !inodes_.contains(inode_id)) {
    return {};
  }
  if (!std::exchange(is_eviction_running_, true)) {
    runtime_.spawn(run_eviction());
  }

  // Half of the lease is left for the reply and for the caller's wake-up.
  const Duration remaining_lease = lease_expiry - latest_start;
  Inode& inode = inodes_[inode_id];
  const Duration duration =
      inode.policy.record_use(now, std::min(kMaxTimeout, remaining_lease / 2));
  if (duration == Duration::zero()) return {};
  COUNT_EVENT("fuse.attributes_cached");
  if (!inode.timeout) inode.timeout = std::make_shared<KernelTimeout>();
  inode.lease_expiry = lease_expiry;
  return {timeouts_.add_reply(thread_id, inode.timeout, duration),
          now + remaining_lease / 8};
}

void AttributeCache::recall_inode(InodeId inode_id) {
  auto node = inodes_.extract(inode_id);
  if (node.empty() || !is_cached(node.mapped())) return;
  COUNT_EVENT("fuse.attribute_expiry_awaited");
  recalled_inodes_.push_back(std::move(node.mapped()));
}

void AttributeCache::recall_all() {
  for (auto& [inode_id, inode] : inodes_) {
    if (is_cached(inode)) recalled_inodes_.push_back(std::move(inode));
  }
  inodes_.clear();
}

Task<void> AttributeCache::wait_for_recalls() {
  const uint64_t end_count = completed_count_ + recalled_inodes_.size();
  while (completed_count_ < end_count) {
    const Inode& inode = recalled_inodes_.front();
    if (is_cached(inode)) {
      co_await runtime_.sleep_until(timeouts_.get_poll_time(*inode.timeout));
    } else {
      recalled_inodes_.pop_front();
      ++completed_count_;
    }
  }
}

// Once the lease has expired, the leader no longer waits for this member.
bool AttributeCache::is_cached(const Inode& inode) const {
  return inode.timeout && !TimeoutTracker::has_expired(*inode.timeout) &&
         runtime_.get_time() < inode.lease_expiry;
}

Task<void> AttributeCache::run_eviction() {
  while (!inodes_.empty()) {
    co_await runtime_.sleep_for(TimeoutPolicy::kIdleTime / 2);
    const TimePoint now = runtime_.get_time();
    absl::erase_if(inodes_, [&](const auto& item) {
      return item.second.policy.is_idle(now) && !is_cached(item.second);
    });
  }
  is_eviction_running_ = false;
}

}  // namespace arenafs::fuse
