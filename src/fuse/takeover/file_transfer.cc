// The part of StateTransfer for open files, their pages and their mappings.
#include "client/session/membership.h"
#include "client/takeover/conversion.h"
#include "fuse/takeover/state_transfer.h"

namespace arenafs::fuse {

using proto::FileState;

void StateTransfer::save_files(FileState& state) const {
  save_handles(state);
  save_pages(state);
  save_mappings(state);
  for (const InodeId inode_id : file_system_.truncations.direct_inode_ids_)
    state.add_direct_inode_ids(to_integer(inode_id));
  for (const auto& [inode_id, file] : file_system_.unnamed_files) {
    (*state.mutable_unnamed_files())[to_integer(inode_id)] =
        ClientTransfer::get_handle_id(file);
  }
  const SyncBarrier& barrier = file_system_.sync_barrier;
  state.set_sync_method(static_cast<uint32_t>(barrier.method_));
  state.set_sync_error_number(barrier.pending_error_number_);
}

void StateTransfer::load_files(const FileState& state) {
  load_handles(state);
  load_pages(state);
  load_mappings(state);
  for (const uint64_t inode_id : state.direct_inode_ids())
    file_system_.truncations.add_inode(InodeId{inode_id});
  for (const auto& [inode_id, handle_id] : state.unnamed_files()) {
    file_system_.unnamed_files[InodeId{inode_id}] =
        client_.get_loaded_handle(handle_id);
  }
  SyncBarrier& barrier = file_system_.sync_barrier;
  barrier.inherited_method_ =
      static_cast<SyncBarrier::Method>(state.sync_method());
  barrier.pending_error_number_ = state.sync_error_number();
}

void StateTransfer::save_handles(FileState& state) const {
  state.set_handle_tag(handle_ids.tag);
  for (const OpenHandle& handle : file_system_.handles_) {
    const auto& [id, file, inode_id, can_dirty_pages, is_buffered, split_append,
                 stale_append_end, stream, opener_id, is_listed,
                 has_short_offsets, is_closing, position] = handle;
    FileState::Handle& message = *state.add_handles();
    message.set_id(id);
    message.set_client_handle_id(ClientTransfer::get_handle_id(file));
    message.set_inode_id(to_integer(inode_id));
    message.set_can_dirty_pages(can_dirty_pages);
    message.set_is_buffered(is_buffered);
    message.set_append_thread_id(split_append.thread_id);
    message.set_append_length(split_append.length);
    message.set_append_remaining_length(split_append.remaining_length);
    if (stale_append_end) message.set_stale_append_end(*stale_append_end);
    message.set_opener_id(opener_id);
    message.set_is_listed(is_listed);
    message.set_has_short_offsets(has_short_offsets);
  }
}

void StateTransfer::load_handles(const FileState& state) {
  handle_ids.tag = state.handle_tag() + 1;
  for (const FileState::Handle& message : state.handles()) {
    OpenHandle& handle = file_system_.handles_.emplace_front();
    handle.position = file_system_.handles_.begin();
    handle.id = message.id();
    handle.file = client_.get_loaded_handle(message.client_handle_id());
    handle.inode_id = InodeId{message.inode_id()};
    handle.can_dirty_pages = message.can_dirty_pages();
    handle.is_buffered = message.is_buffered();
    handle.split_append = {message.append_thread_id(), message.append_length(),
                           message.append_remaining_length()};
    if (message.has_stale_append_end())
      handle.stale_append_end = message.stale_append_end();
    handle.opener_id = message.opener_id();
    handle.is_listed = message.is_listed();
    handle.has_short_offsets = message.has_short_offsets();
    file_system_.open_inodes_[handle.inode_id].insert(&handle);
    handle_ids.inherited_handles[handle.id] = &handle;
  }
}

void StateTransfer::save_pages(FileState& state) const {
  const PageCache& pages = file_system_.pages;
  for (const auto& [inode_id, file] : pages.open_files_.get_files())
    state.add_open_regular_files(to_integer(inode_id));
  for (const auto& [inode_id, file] : pages.files_) {
    // has_pending_page_work() is false, so the omitted fields are idle.
    const auto& [id, is_open, lease_state, generation, is_exclusive,
                 is_recalled, has_expired_pages, first_load_time, drop_duration,
                 waiter_count, waiting_write_count, waiting_erasure_count,
                 failure_count, last_failure, timeout_expiry, reads,
                 total_read_count, load_count, loaded_end, loaded_ranges,
                 readers, buffered_readers, zero_offset, change_count,
                 data_change_count, attribute_change_count,
                 buffered_write_count, neutral_change_count, setattr_count,
                 applied_setattr_count, lock_pass_count, lock_passer_id,
                 unleased_setattr_count, pinning_setattr_count,
                 erased_drop_count, kernel_size, caller_id, is_unreachable,
                 writers, written_end, unanswered_write_count,
                 size_update_count, total_update_count, next_update_time,
                 remaining_lowering_count, size_updater_ids,
                 unleased_raise_count, total_unleased_raise_count,
                 has_excessive_size, early_refresh, changed] = *file;
    FileState::CachedFile& message = *state.add_cached_files();
    message.set_inode_id(to_integer(id));
    message.set_has_lease(lease_state == CachedFile::LeaseState::kHeld);
    message.set_is_exclusive(is_exclusive);
    message.set_has_expired_pages(has_expired_pages);
    message.set_total_read_count(total_read_count);
    message.set_loaded_end(loaded_end);
    for (const auto& [start, end] : loaded_ranges.get_ranges())
      (*message.mutable_loaded_ranges())[start] = end;
    for (const CallerSet* callers : {&readers, &buffered_readers}) {
      message.mutable_reader_ids()->Add(callers->get_thread_ids().begin(),
                                        callers->get_thread_ids().end());
    }
    message.set_zero_offset(zero_offset);
    message.set_setattr_count(setattr_count);
    message.set_applied_setattr_count(applied_setattr_count);
    message.set_unleased_setattr_count(unleased_setattr_count);
    message.set_caller_id(caller_id);
    message.set_is_unreachable(is_unreachable);
    message.mutable_writer_ids()->Add(writers.get_thread_ids().begin(),
                                      writers.get_thread_ids().end());
    message.set_written_end(written_end);
  }
}

void StateTransfer::load_pages(const FileState& state) {
  PageCache& pages = file_system_.pages;
  for (const uint64_t inode_id : state.open_regular_files()) {
    proto::Attributes attributes;
    attributes.set_inode_id(inode_id);
    attributes.set_mode(S_IFREG);
    pages.add_inode(attributes);
  }
  for (const FileState::CachedFile& message : state.cached_files()) {
    const FilePointer file = pages.get_file(InodeId{message.inode_id()});
    file->is_exclusive = message.is_exclusive();
    file->has_expired_pages = message.has_expired_pages();
    file->total_read_count = message.total_read_count();
    file->loaded_end = message.loaded_end();
    for (const auto& [start, end] : message.loaded_ranges())
      file->loaded_ranges.insert(start, end - start);
    for (const pid_t thread_id : message.reader_ids())
      file->buffered_readers.add_thread(thread_id);
    file->zero_offset = message.zero_offset();
    file->setattr_count = message.setattr_count();
    file->applied_setattr_count = message.applied_setattr_count();
    file->unleased_setattr_count = message.unleased_setattr_count();
    file->caller_id = message.caller_id();
    file->is_unreachable = message.is_unreachable();
    for (const pid_t thread_id : message.writer_ids())
      file->writers.add_thread(thread_id);
    file->written_end = message.written_end();
    if (message.has_lease()) pages.leases_.adopt_lease(file);
  }
}

void StateTransfer::save_mappings(FileState& state) const {
  const PageWriter& writer = file_system_.page_writer;
  state.set_page_failure_count(writer.failure_count_);
  for (const auto& [inode_id, file] : writer.files_) {
    const auto& [id, handles, failure_count, last_failure,
                 is_invalidation_pending, purge_count, opener_ids,
                 buffered_offset, buffered_end, has_omitted_stores,
                 has_loaded_pages, has_written_pages, has_locks, deferred_pages,
                 is_writing_deferred_pages, active_write_count,
                 serial_write_count, last_write_offset, last_write_time,
                 timeout_expiry, borrowed_handles, changed] = *file;
    FileState::MappableFile& message = *state.add_mappable_files();
    message.set_inode_id(to_integer(id));
    for (const auto& [handle, open_failure_count] : handles) {
      FileState::MappableHandle& item = *message.add_handles();
      item.set_client_handle_id(ClientTransfer::get_handle_id(handle));
      item.set_failure_count(open_failure_count);
      item.set_opener_id(opener_ids.at(handle));
    }
    message.set_failure_count(failure_count);
    save_error(last_failure, message.mutable_last_failure());
    message.set_has_loaded_pages(has_loaded_pages);
    message.set_has_written_pages(has_written_pages);
    message.set_has_locks(has_locks);
  }
  for (const auto& [inode_id, handles] : writer.locking_handles_) {
    for (const auto& [handle, locking] : handles) {
      const auto& [owner, failure_count] = locking;
      FileState::LockingHandle& message = *state.add_locking_handles();
      message.set_inode_id(to_integer(inode_id));
      message.set_client_handle_id(ClientTransfer::get_handle_id(handle));
      message.set_owner(owner);
      message.set_failure_count(failure_count);
    }
  }
  for (const auto& [inode_id, file] : file_system_.mapping_owner.files_) {
    const auto& [shared_locks, handle, generation, claim_mutex, has_warned] =
        *file;
    FileState::OwnedMapping& message = *state.add_owned_mappings();
    message.set_inode_id(to_integer(inode_id));
    for (const auto& [owner, locks] : shared_locks)
      message.mutable_shared_locks()->Add(locks.begin(), locks.end());
    message.set_client_handle_id(ClientTransfer::get_handle_id(handle));
    message.set_generation(to_integer(generation));
  }
}

void StateTransfer::load_mappings(const FileState& state) {
  PageWriter& writer = file_system_.page_writer;
  writer.failure_count_ = state.page_failure_count();
  for (const FileState::MappableFile& message : state.mappable_files()) {
    const InodeId inode_id{message.inode_id()};
    const auto file = std::make_shared<PageWriter::File>(file_system_.runtime);
    writer.files_[inode_id] = file;
    file->inode_id = inode_id;
    for (const FileState::MappableHandle& item : message.handles()) {
      FileHandle* handle = client_.get_loaded_handle(item.client_handle_id());
      file->handles[handle] = item.failure_count();
      file->opener_ids[handle] = item.opener_id();
    }
    file->failure_count = message.failure_count();
    file->last_failure = load_error(message.last_failure());
    file->has_loaded_pages = message.has_loaded_pages();
    if (file->has_loaded_pages) ++writer.loaded_file_count_;
    file->has_written_pages = message.has_written_pages();
    file->has_locks = message.has_locks();
  }
  for (const FileState::LockingHandle& message : state.locking_handles()) {
    FileHandle* handle = client_.get_loaded_handle(message.client_handle_id());
    writer.locking_handles_[InodeId{message.inode_id()}][handle] = {
        message.owner(), message.failure_count()};
  }
  for (const FileState::OwnedMapping& message : state.owned_mappings()) {
    const auto file =
        std::make_shared<MappingOwner::File>(file_system_.runtime);
    file_system_.mapping_owner.files_[InodeId{message.inode_id()}] = file;
    for (const proto::FileLock& lock : message.shared_locks())
      file->shared_locks[lock.owner()].push_back(lock);
    if (message.client_handle_id() != 0)
      file->handle = client_.get_loaded_handle(message.client_handle_id());
    file->generation = Generation{message.generation()};
  }
}

}  // namespace arenafs::fuse
