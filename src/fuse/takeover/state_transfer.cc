#include "fuse/takeover/state_transfer.h"

#include <spdlog/spdlog.h>

namespace arenafs::fuse {
namespace {

// Their transfer takes about 0.15 s.
constexpr size_t kMaxUnprunedInodeCount = 200'000;

}  // namespace

void StateTransfer::set_preparing(bool is_preparing) {
  file_system_.entry_cache.is_suspended_ = is_preparing;
  if (is_preparing) {
    client_.request_commits();
  } else {
    client_.restore_write_budget();
  }
}

Task<void> StateTransfer::prune_inodes(const MountLocation& mount) {
  const size_t inode_count = file_system_.kernel_inodes.inodes_.size();
  if (inode_count <= kMaxUnprunedInodeCount) co_return;
  spdlog::info("pruning the kernel's cache of inode_count={}", inode_count);
  const auto prune = [&] {
    run_on_isolated_thread([&] { prune_entries(mount); });
  };
  co_await file_system_.barrier.run_system_calls(prune);
}

std::string_view StateTransfer::advance_preparation() {
  if (has_cached_entries()) return "the kernel has cached entries";
  if (file_system_.sync_barrier.method_ == SyncBarrier::Method::kUnknown)
    return "the mount is starting";
  if (!file_system_.gate.is_closed()) return {};
  // A request in progress can need its write lease again.
  if (file_system_.active_request_count_ > 0) {
    client_.request_commits();
    return "requests are in progress";
  }
  client_.release_leases();
  return find_pending_work();
}

Task<void> StateTransfer::check_held_pages() {
  HeldPages& held_pages = file_system_.page_writer.held_pages_;
  std::set<InodeId> inode_ids;
  for (const auto& range : held_pages.ranges_)
    inode_ids.insert(range->inode_id);
  for (const InodeId inode_id : inode_ids)
    co_await held_pages.check_pages(inode_id);
}

void StateTransfer::save_state(proto::MountState& state) {
  // A new member needs a place in find_pending_work() or in `state`, unless it
  // is a cache or belongs to the requests in progress.
  [[maybe_unused]] const auto& [runtime, replies, client, device_descriptor,
                                needs_shared_mmap, attachments, gate,
                                block_stores, nodes, barrier, timeouts,
                                entry_cache, directories, mover,
                                attribute_cache, kernel_inodes, inspector,
                                origins, lookups, short_offsets,
                                race_loss_times, file_names, removal_tracker,
                                temporary_files, unnamed_files, copy_targets,
                                listed_pages, writeback, pages, owners,
                                sync_barrier, page_writer, mapping_owner,
                                truncations, buffers_io, handles, open_inodes,
                                fifo_attributes, active_request_count,
                                requests_completed, is_draining,
                                last_timeout_time, timed_out_thread_id,
                                next_warning_time] = file_system_;
  client_.save_state(*state.mutable_client());
  save_nodes(*state.mutable_nodes());
  save_files(*state.mutable_files());
  for (const std::string& request : file_system_.gate.get_queue())
    state.add_requests(request);
}

void StateTransfer::load_state(const proto::MountState& state) {
  client_.load_state(state.client());
  load_nodes(state.nodes());
  load_files(state.files());
  file_system_.gate.get_queue().assign(state.requests().begin(),
                                       state.requests().end());
}

bool StateTransfer::has_cached_entries() {
  bool has_entries = false;
  for (const auto& [id, directory] : file_system_.entry_cache.directories_) {
    for (const auto& [name, entry] : directory.entries) {
      if (!entry.is_cached()) continue;
      has_entries = true;
      file_system_.timeouts.get_poll_time(*entry.timeout);
    }
  }
  return has_entries;
}

std::string_view StateTransfer::find_pending_work() {
  SyncBarrier& sync_barrier = file_system_.sync_barrier;
  if (sync_barrier.active_request_count_ > 0 ||
      !sync_barrier.call_permits_.try_acquire())
    return "a syncfs is in progress";
  if (file_system_.barrier.attempt_count_ > 0 ||
      !file_system_.kernel_inodes.refreshing_nodes_.empty())
    return "the daemon is updating inodes in the kernel";
  if (!file_system_.directories.displacements_.empty())
    return "a renamed directory is not moved yet";
  if (has_pending_page_work()) return "pages are being written or dropped";
  return client_.find_pending_work();
}

bool StateTransfer::has_pending_page_work() const {
  using State = CachedFile::LeaseState;
  const WritebackBarrier& barrier = file_system_.writeback;
  PageCache& pages = file_system_.pages;
  pages.leases_.check_for_lapse();
  const auto is_changing = [](const auto& entry) {
    const CachedFile& file = *entry.second;
    return !file.is_open ||
           file.size_update_count + file.lock_pass_count +
                   file.erased_drop_count >
               0 ||
           (file.state != State::kNone &&
            (file.state != State::kHeld || file.is_recalled));
  };
  const auto is_writing = [](const auto& entry) {
    const PageWriter::File& file = *entry.second;
    return file.is_invalidation_pending || file.purge_count > 0 ||
           !file.deferred_pages.empty() || !file.borrowed_handles.empty();
  };
  return barrier.thread_count_ > 0 || !barrier.write_counts_.empty() ||
         pages.notifier_.notification_count_ > 0 ||
         std::ranges::any_of(pages.files_, is_changing) ||
         std::ranges::any_of(file_system_.page_writer.files_, is_writing);
}

}  // namespace arenafs::fuse
