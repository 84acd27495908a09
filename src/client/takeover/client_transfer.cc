// The structured bindings name every field of a record, so a new field does not
// compile until it is transferred here, or named as dispensable.
#include "client/takeover/client_transfer.h"

#include "client/components.h"
#include "client/takeover/conversion.h"

namespace arenafs {
namespace {

using State = proto::ClientState;

constexpr uint64_t kMinWriteBudget = 4 * kMiB;

void save_handle(const FileHandle& handle, State::Handle& message) {
  // `reader` has only readahead.
  const auto& [inode, reader, is_writable, generation, open_cursor,
               report_cursor, write_version, lock_cursor, has_written,
               has_returned_earlier_loss, write_error, was_synced,
               is_failed_close_reported] = handle;
  message.set_handle_id(ClientTransfer::get_handle_id(&handle));
  message.set_inode_id(to_integer(inode->id));
  message.set_is_writable(is_writable);
  if (generation) message.set_generation(to_integer(*generation));
  message.set_open_cursor(to_integer(open_cursor));
  message.set_report_cursor(to_integer(report_cursor));
  message.set_write_version(std::max(write_version, inode->max_read_version));
  message.set_lock_cursor(to_integer(lock_cursor));
  message.set_has_written(has_written);
  message.set_has_returned_earlier_loss(has_returned_earlier_loss);
  if (write_error) save_error(*write_error, message.mutable_write_error());
  message.set_was_synced(was_synced);
  message.set_is_failed_close_reported(is_failed_close_reported);
}

FileHandle* load_handle(ClientComponents& client,
                        const State::Handle& message) {
  auto owner = std::make_unique<FileHandle>(
      client.reader_context, client.inodes.find(InodeId{message.inode_id()}));
  FileHandle* const handle = owner.get();
  client.handles.emplace(handle, std::move(owner));
  handle->is_writable = message.is_writable();
  if (handle->is_writable) handle->inode->writable_handles.insert(handle);
  if (message.has_generation())
    handle->generation = Generation{message.generation()};
  handle->open_cursor = LossCursor{message.open_cursor()};
  handle->report_cursor = LossCursor{message.report_cursor()};
  handle->write_version = message.write_version();
  handle->lock_cursor = LossCursor{message.lock_cursor()};
  handle->has_written = message.has_written();
  handle->has_returned_earlier_loss = message.has_returned_earlier_loss();
  if (message.has_write_error())
    handle->write_error = load_error(message.write_error());
  handle->was_synced = message.was_synced();
  handle->is_failed_close_reported = message.is_failed_close_reported();
  return handle;
}

}  // namespace

void ClientTransfer::request_commits() { client_.inodes.request_commits(); }

void ClientTransfer::reduce_write_budget() {
  MemoryBudget& budget = client_.write_budget;
  const uint64_t size = std::min(budget.get_limit(), budget.get_used_size());
  if (size >= kMinWriteBudget) budget.set_limit(size);
}

void ClientTransfer::restore_write_budget() {
  client_.divided_size = 0;
  client_.divide_memory();
}

void ClientTransfer::release_leases() {
  bool has_lease = false;
  for (const auto& inode : client_.inodes.list_written_inodes()) {
    if (!inode->writer->has_lease()) continue;
    has_lease = true;
    // A release would delay the next write until all data is committed.
    inode->writer->request_commit(!inode->writer->get_pending_attributes());
  }
  if (!has_lease) client_.allocator.retire_grants();
}

std::string_view ClientTransfer::find_pending_work() const {
  if (!client_.membership.is_live()) return "the membership lease has lapsed";
  for (const auto& [inode_id, reference] : client_.inodes.inodes_) {
    const std::shared_ptr<OpenInode> inode = reference.lock();
    if (inode->pending_unlock_count > 0) return "an unlock is pending";
    const FileWriter* writer = inode->writer.get();
    if (writer != nullptr &&
        (writer->has_lease() || writer->is_locked_ || writer->is_committing_))
      return "writes are not committed";
  }
  if (!client_.session.changing_sequences_.empty())
    return "a change of another mount is being applied";
  if (!client_.allocator.grants_.empty() ||
      client_.allocator.acquisition_count_ > 0)
    return "a grant is in use";
  if (!client_.metadata.pending_sequences_.empty() ||
      !client_.metadata.close_reports_.empty() ||
      !client_.metadata.is_settled() ||
      client_.failures.pending_report_count_ > 0 ||
      !client_.failures.loss_reports_.empty()) {
    return "a mutation is pending";
  }
  return {};
}

void ClientTransfer::save_state(State& state) {
  // A new component needs a place in find_pending_work() or in `state`, unless
  // it is a cache.
  [[maybe_unused]] const auto& [runtime, timers, memory_limit,
                                has_automatic_memory_limit, extra_cache_size,
                                shared_cache_size, divided_size,
                                data_cache_size, leader, membership, metadata,
                                failures, session, losses, array, allocator,
                                chunks, extents, compactor, write_budget,
                                readahead_budget, writer_context,
                                reader_context, inodes, unlock_completed,
                                flock_handles, lock_waits, handles] = client_;
  client_.session.drop_all_keys();
  save_membership(state);
  for (const auto& [inode_id, reference] : client_.inodes.inodes_) {
    save_inode(*reference.lock(), *state.add_inodes());
  }
  for (const auto& [handle, owner] : client_.handles) {
    save_handle(*handle, *state.add_handles());
  }
  save_losses(state);
  const Compactor& scheduled = client_.compactor;
  for (const auto* changes : {&scheduled.due_changes_, &scheduled.changes_}) {
    for (const auto& [inode_id, range] : *changes) {
      State::FileRange& message = *state.add_compaction_ranges();
      message.set_inode_id(to_integer(inode_id));
      message.set_offset(range.start);
      message.set_length(range.end - range.start);
    }
  }
}

void ClientTransfer::load_state(const State& state) {
  load_membership(state);
  for (const State::Inode& message : state.inodes()) {
    const std::shared_ptr<OpenInode>& inode = inodes_.emplace_back(
        client_.inodes.acquire(InodeId{message.inode_id()}));
    inode->validated_generation = Generation{message.validated_generation()};
    inode->is_close_awaited = message.is_close_awaited();
    if (message.has_writer())
      load_writer(message.writer(), client_.inodes.get_writer(inode));
  }
  for (const State::Handle& message : state.handles()) {
    handles_[message.handle_id()] = load_handle(client_, message);
  }
  for (const State::Inode& message : state.inodes()) {
    for (const State::LockOwner& owner : message.lock_owners()) {
      FileHandle* const handle = get_loaded_handle(owner.handle_id());
      handle->inode->lock_owners[{owner.owner(), owner.is_flock()}] = handle;
    }
  }
  load_losses(state);
  for (const State::FileRange& range : state.compaction_ranges()) {
    client_.compactor.record_change(InodeId{range.inode_id()}, range.offset(),
                                    range.length());
  }
  client_.divide_memory();
}

std::shared_ptr<const void> ClientTransfer::get_loaded_inode(
    InodeId inode_id) const {
  return client_.inodes.find(inode_id);
}

void ClientTransfer::save_membership(State& state) const {
  const Membership& membership = client_.membership;
  State::Membership& message = *state.mutable_membership();
  message.set_generation(to_integer(membership.generation_));
  message.set_process_id(membership.process_id_);
  message.set_join_id(membership.join_id_);
  message.set_lease_expiry(save_time(membership.lease_expiry_));
  message.set_live_start_time(save_time(membership.live_start_time_));
  message.set_epoch_expiry(save_time(membership.epoch_expiry_));
  message.set_previous_epoch_lapse_time(
      save_time(membership.previous_epoch_lapse_time_));
  message.set_epoch_resume_time(save_time(membership.epoch_resume_time_));
  message.set_next_sequence(client_.metadata.next_sequence_);
  const Session& session = client_.session;
  message.set_session_id(session.last_requested_id_);
  State::Session& saved_session = *state.mutable_session();
  saved_session.set_id(session.id_);
  saved_session.set_processed_sequence(session.processed_sequence_);
  saved_session.set_last_recall_sequence(session.last_recall_sequence_);
  saved_session.set_cache_expiry(save_time(session.cache_expiry_));

  const PageLeases& leases = client_.session.get_page_leases();
  message.set_page_lease_id(leases.last_lease_id_);
  for (const auto& [inode_id, lease] : leases.shared_leases_) {
    if (lease.generation != membership.generation_) continue;
    (*state.mutable_shared_page_leases())[to_integer(inode_id)] = lease.id;
  }
  const SnapshotInodeTable& snapshots = client_.metadata.get_snapshot_inodes();
  message.set_snapshot_range_index(snapshots.last_range_index_);
  for (const auto& [source, range_index] : snapshots.range_indexes_) {
    State::SnapshotRange& range = *state.add_snapshot_ranges();
    range.set_range_index(range_index);
    range.set_snapshot_id(source.first);
    range.set_first_inode_id(source.second);
  }
}

void ClientTransfer::load_membership(const State& state) {
  Membership& membership = client_.membership;
  const State::Membership& message = state.membership();
  membership.generation_ = Generation{message.generation()};
  membership.process_id_ = message.process_id();
  membership.join_id_ = message.join_id();
  membership.lease_expiry_ = load_time(message.lease_expiry());
  membership.live_start_time_ = load_time(message.live_start_time());
  membership.epoch_expiry_ = load_time(message.epoch_expiry());
  membership.previous_epoch_lapse_time_ =
      load_time(message.previous_epoch_lapse_time());
  membership.epoch_resume_time_ = load_time(message.epoch_resume_time());
  client_.metadata.next_sequence_ = message.next_sequence();
  Session& session = client_.session;
  session.last_requested_id_ = message.session_id();
  session.id_ = state.session().id();
  session.processed_sequence_ = state.session().processed_sequence();
  session.last_recall_sequence_ = state.session().last_recall_sequence();
  session.cache_expiry_ = load_time(state.session().cache_expiry());
  // The first renewal includes the cache lease.
  session.is_active_ = true;

  PageLeases& leases = client_.session.get_page_leases();
  leases.last_lease_id_ = message.page_lease_id();
  for (const auto& [inode_id, lease_id] : state.shared_page_leases()) {
    leases.shared_leases_[InodeId{inode_id}] = {lease_id,
                                                membership.generation_};
  }
  SnapshotInodeTable& snapshots = client_.metadata.get_snapshot_inodes();
  snapshots.last_range_index_ = message.snapshot_range_index();
  for (const State::SnapshotRange& range : state.snapshot_ranges()) {
    const std::pair source(range.snapshot_id(), range.first_inode_id());
    snapshots.range_indexes_[source] = range.range_index();
    snapshots.range_sources_[range.range_index()] = source;
  }
}

void ClientTransfer::save_inode(const OpenInode& inode, State::Inode& message) {
  // The handles give the counts, and have `max_read_version`.
  const auto& [table, id, validated_generation, is_close_awaited, writer,
               lock_owners, pending_unlock_count, handle_count,
               closing_handle_count, writable_handles, read_retry_end,
               max_read_version] = inode;
  message.set_inode_id(to_integer(id));
  message.set_validated_generation(to_integer(validated_generation));
  message.set_is_close_awaited(is_close_awaited);
  if (writer) save_writer(*writer, *message.mutable_writer());
  for (const auto& [key, handle] : lock_owners) {
    State::LockOwner& owner = *message.add_lock_owners();
    owner.set_owner(key.first);
    owner.set_is_flock(key.second);
    owner.set_handle_id(get_handle_id(handle));
  }
}

void ClientTransfer::save_writer(const FileWriter& writer,
                                 State::Writer& message) {
  message.set_is_file_open(writer.is_file_open_);
  if (writer.open_release_epoch_)
    message.set_open_release_epoch(to_integer(*writer.open_release_epoch_));
  message.set_write_version(writer.write_version_);
  const auto& [sequence, last_failure, last_write_loss, last_loss, cause] =
      writer.loss_state_;
  message.set_loss_sequence(sequence);
  message.set_last_failure(to_integer(last_failure));
  message.set_last_write_loss(to_integer(last_write_loss));
  message.set_last_loss(to_integer(last_loss));
  save_error(cause, message.mutable_cause());
}

void ClientTransfer::load_writer(const State::Writer& message,
                                 FileWriter& writer) {
  writer.is_file_open_ = message.is_file_open();
  if (message.has_open_release_epoch())
    writer.open_release_epoch_ = LeaseEpoch{message.open_release_epoch()};
  writer.write_version_ = message.write_version();
  LossState& losses = writer.loss_state_;
  losses.sequence_ = message.loss_sequence();
  losses.last_failure_ = LossCursor{message.last_failure()};
  losses.last_write_loss_ = LossCursor{message.last_write_loss()};
  losses.last_loss_ = LossCursor{message.last_loss()};
  losses.cause_ = load_error(message.cause());
}

void ClientTransfer::save_losses(State& state) {
  const auto save_loss = [&](InodeId inode_id, const WriteLoss& loss) {
    // `loss_id` only orders the calls in progress.
    const auto& [cause, first_offset, missing_ranges, write_version,
                 is_reported, is_written_again, lease_epoch, loss_id] = loss;
    State::Loss& message = *state.add_losses();
    message.set_inode_id(to_integer(inode_id));
    save_error(cause, message.mutable_cause());
    message.set_first_offset(first_offset);
    message.set_write_version(write_version);
    message.set_is_reported(is_reported);
    message.set_is_written_again(is_written_again);
    message.set_is_rewritten(missing_ranges->empty());
    message.mutable_missing_ranges()->insert(
        missing_ranges->get_ranges().begin(),
        missing_ranges->get_ranges().end());
    message.set_lease_epoch(to_integer(lease_epoch));
  };
  visit_items(client_.losses.losses_, save_loss);
  if (client_.losses.last_cause_)
    save_error(*client_.losses.last_cause_, state.mutable_last_loss_cause());
}

void ClientTransfer::load_losses(const State& state) {
  LostWriteTable& table = client_.losses;
  for (const State::Loss& loss : state.losses()) {
    auto ranges = std::make_shared<RangeSet>();
    if (!loss.is_rewritten() && loss.missing_ranges().empty()) {
      ranges->insert(loss.first_offset(), 1);
    }
    for (const auto& [start, end] : loss.missing_ranges()) {
      ranges->insert(start, end - start);
    }
    table.insert_loss(
        InodeId{loss.inode_id()},
        {load_error(loss.cause()), loss.first_offset(), std::move(ranges),
         loss.write_version(), loss.is_reported(), loss.is_written_again(),
         LeaseEpoch{loss.lease_epoch()}, ++table.last_loss_id_});
  }
  if (state.has_last_loss_cause())
    table.last_cause_ = load_error(state.last_loss_cause());
}

}  // namespace arenafs
