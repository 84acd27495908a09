#include "fuse/page_cache.h"

#include "base/counter.h"

namespace arenafs::fuse {
namespace {

constexpr Duration kRevalidationInterval = 1s;

}  // namespace

Task<void> PageCache::stop() {
  const std::vector<InodeId> inode_ids = list_inodes();
  for (const InodeId inode_id : inode_ids) co_await invalidate_pages(inode_id);
  const Semaphore::Permit permit = co_await invalidation_mutex_.acquire();
  session_ = nullptr;
}

void PageCache::add_inode(InodeId inode_id, uint64_t data_version) {
  data_versions_.try_emplace(inode_id, data_version);
  if (!std::exchange(is_revalidation_running_, true)) {
    runtime_.spawn(run_revalidation());
  }
}

Task<Result<void>> PageCache::revalidate_pages(InodeId inode_id) {
  if (!data_versions_.contains(inode_id)) co_return {};
  CO_ASSIGN_OR_RETURN(const uint64_t data_version,
                      co_await client_.get_remote_data_version(inode_id));
  auto entry = data_versions_.find(inode_id);
  if (entry == data_versions_.end() || entry->second >= data_version) {
    co_return {};
  }
  // An access to a mapping past the kernel's size raises SIGBUS.
  CO_ASSIGN_OR_RETURN(const proto::Attributes attributes,
                      co_await client_.get_attributes(inode_id));
  CO_RETURN_IF_ERROR(co_await inodes_.update_inode(
      to_integer(inode_id), attributes, KernelInodes::Usage::kOpenFile,
      /*caller_id=*/0));
  co_await invalidate_pages(inode_id);
  entry = data_versions_.find(inode_id);
  if (entry != data_versions_.end()) entry->second = data_version;
  co_return {};
}

Task<void> PageCache::invalidate_pages(InodeId inode_id, uint64_t offset,
                                       uint64_t length) {
  if (!data_versions_.contains(inode_id)) co_return;
  const Semaphore::Permit permit = co_await invalidation_mutex_.acquire();
  if (session_ == nullptr) co_return;
  COUNT_EVENT("fuse.pages_invalidated");
  // Fails only if the kernel has no such inode or no such mount any more.
  const auto invalidate = [&] {
    fuse_lowlevel_notify_inval_inode(session_, to_integer(inode_id), offset,
                                     length);
  };
  co_await runtime_.run_blocking(invalidate);
}

void PageCache::invalidate_attributes(fuse_ino_t node) {
  if (session_ == nullptr) return;
  fuse_lowlevel_notify_inval_inode(session_, node, -1, 0);
}

Task<void> PageCache::run_revalidation() {
  while (!data_versions_.empty()) {
    co_await runtime_.sleep_for(kRevalidationInterval);
    const std::vector<InodeId> inode_ids = list_inodes();
    for (const InodeId inode_id : inode_ids) {
      if (session_ == nullptr) co_return;
      // The next round repeats a check that fails.
      std::ignore = co_await revalidate_pages(inode_id);
    }
  }
  is_revalidation_running_ = false;
}

std::vector<InodeId> PageCache::list_inodes() const {
  std::vector<InodeId> inode_ids;
  inode_ids.reserve(data_versions_.size());
  for (const auto& [inode_id, data_version] : data_versions_) {
    inode_ids.push_back(inode_id);
  }
  return inode_ids;
}

}  // namespace arenafs::fuse
