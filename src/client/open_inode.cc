#include "client/open_inode.h"

namespace arenafs {
namespace {

// Runs after the uploaders that are ready, so that accepted data gets its space
// and need not wait for the next grant.
Task<void> retire_grants(Allocator& allocator) {
  allocator.retire_grants();
  co_return;
}

}  // namespace

OpenInode::~OpenInode() {
  table.inodes_.erase(id);
  table.closing_deadlines_.erase(id);
  if (writer) {
    --table.writer_count_;
    table.writer_end_clocks_[OpenInodeTable::get_slot_index(id)] =
        ++table.writer_clock_;
    if (!table.pending_create_ids_.empty())
      table.ended_writers_.emplace_back(table.last_create_id_, id);
  }
  if (is_close_awaited) table.session_.report_closed(id);
}

OpenInodeTable::OpenInodeTable(WriterContext& context, Session& session)
    : context_(context), session_(session) {
  context_.failures.set_unknown_lease_handler(
      [this](InodeId inode_id, LeaseEpoch epoch) {
        const auto inode = acquire(inode_id);
        get_writer(inode).hand_over(epoch, /*erases_data=*/false);
      });
}

std::shared_ptr<OpenInode> OpenInodeTable::acquire(InodeId inode_id) {
  std::shared_ptr<OpenInode> inode = find(inode_id);
  if (!inode) {
    inode = std::make_shared<OpenInode>(*this, inode_id);
    inodes_.emplace(inode_id, inode);
  }
  return inode;
}

std::shared_ptr<OpenInode> OpenInodeTable::find(InodeId inode_id) const {
  const auto inode = inodes_.find(inode_id);
  return inode == inodes_.end() ? nullptr : inode->second.lock();
}

FileWriter& OpenInodeTable::get_writer(
    const std::shared_ptr<OpenInode>& inode) {
  if (!inode->writer) {
    inode->writer = std::make_unique<FileWriter>(context_, inode->id, inode);
    ++writer_count_;
    session_.drop_mirrored_inode(inode->id);
  }
  return *inode->writer;
}

std::vector<std::shared_ptr<OpenInode>> OpenInodeTable::list_written_inodes()
    const {
  std::vector<std::shared_ptr<OpenInode>> inodes;
  for (const auto& [inode_id, reference] : inodes_) {
    std::shared_ptr<OpenInode> inode = reference.lock();
    if (inode->writer) inodes.push_back(std::move(inode));
  }
  return inodes;
}

std::vector<uint64_t> OpenInodeTable::list_open_inodes() {
  last_unlisted_create_id_ = last_create_id_;
  std::vector<uint64_t> inode_ids;
  for (const auto& [inode_id, reference] : inodes_) {
    // The new session's leader asks again.
    reference.lock()->is_close_awaited = false;
    inode_ids.push_back(to_integer(inode_id));
  }
  return inode_ids;
}

uint64_t OpenInodeTable::begin_create() {
  pending_create_ids_.insert(++last_create_id_);
  return last_create_id_;
}

void OpenInodeTable::end_create(uint64_t create_id) {
  pending_create_ids_.erase(create_id);
  const uint64_t first_id =
      pending_create_ids_.empty() ? UINT64_MAX : *pending_create_ids_.begin();
  while (!ended_writers_.empty() && ended_writers_.front().first < first_id)
    ended_writers_.pop_front();
  create_ended_.notify_all();
}

bool OpenInodeTable::has_had_writer(const OpenInode& inode) const {
  return inode.writer ||
         std::ranges::any_of(ended_writers_, [&](const auto& ended) {
           return ended.second == inode.id;
         });
}

void OpenInodeTable::handle_notice(const proto::Notice& notice) {
  if (notice.has_release_grants()) {
    request_commits();
    context_.runtime.spawn(retire_grants(context_.allocator));
  } else if (notice.has_check_releases()) {
    if (release_check_handler_) release_check_handler_(notice.check_releases());
  } else if (notice.has_compact()) {
    const proto::Notice::FileRange& range = notice.compact();
    context_.compactor.record_change(InodeId{range.inode_id()}, range.offset(),
                                     range.length());
  } else {
    context_.runtime.spawn(
        process_notice(notice, session_.get_id(), last_create_id_));
  }
}

void OpenInodeTable::request_commits() {
  for (const auto& inode : list_written_inodes()) {
    inode->writer->request_commit(/*release=*/false);
  }
}

void OpenInodeTable::free_write_memory() {
  // Every waiting write calls this, and the scan visits every written file.
  MemoryBudget& budget = context_.budget;
  if (budget.get_max_idle_size() <= budget.get_limit() / 8 * 5) return;
  std::multimap<uint64_t, std::shared_ptr<OpenInode>, std::greater<>> by_memory;
  uint64_t total_size = 0;
  for (const auto& inode : list_written_inodes()) {
    const uint64_t size = inode->writer->get_unsealed_memory();
    if (size > 0) by_memory.emplace(size, inode);
    total_size += size;
  }
  for (const auto& [size, inode] : by_memory) {
    if (total_size <= context_.budget.get_limit() / 2) break;
    inode->writer->request_commit(/*release=*/false);
    total_size -= size;
  }
  budget.set_idle_size(total_size);
}

Task<void> OpenInodeTable::process_notice(proto::Notice notice,
                                          uint64_t session_id,
                                          uint64_t last_create_id) {
  while (has_pending_create(last_create_id)) co_await create_ended_.wait();
  if (session_.get_id() != session_id) co_return;
  if (notice.has_handover()) {
    const auto inode = acquire(InodeId{notice.handover().inode_id()});
    get_writer(inode).hand_over(LeaseEpoch{notice.handover().lease_epoch()},
                                notice.handover().erases_data());
  }
  for (const uint64_t inode_id : notice.report_when_closed().inode_ids()) {
    // Reported by the destructor, at once if this is the only reference.
    const auto inode = acquire(InodeId{inode_id});
    inode->is_close_awaited = true;
    if (is_closing(inode->id)) {
      closing_deadlines_.try_emplace(
          inode->id,
          context_.runtime.get_time() + context_.timers.operation_timeout / 3);
    }
    // Nobody can read the writes of a deleted file without handles, and they
    // can wait for the space of that file. The leader repeats the notice.
    if (inode->handle_count == 0 && inode->writer &&
        inode->writer->is_stalled()) {
      inode->writer->fail({ErrorCode::kStaleInode, "the file was deleted"});
    }
    if (inode->handle_count == 0 && reclaim_observer_ != nullptr &&
        reclaim_observer_->retain_inode(inode->id, inode)) {
      // The leader waits for the report, and would refuse a query for an open.
      inode->validated_generation = context_.membership.get_generation();
    }
  }
  if (!notice.has_report_when_closed()) co_return;
  co_await wait_for_closing_inodes();
  if (session_.get_id() == session_id)
    session_.report_answered(notice.sequence());
}

bool OpenInodeTable::is_closing(InodeId inode_id) const {
  const std::shared_ptr<OpenInode> inode = find(inode_id);
  return inode && inode->handle_count == inode->closing_handle_count &&
         inode->writer && inode->writer->has_lease();
}

// After an answer, the leader takes each unreported file as open, and refuses
// the writes that need its space. An answer also covers the earlier notices.
Task<void> OpenInodeTable::wait_for_closing_inodes() {
  constexpr Duration kPollInterval = 20ms;
  const std::map<InodeId, TimePoint> deadlines = closing_deadlines_;
  for (const auto& [inode_id, deadline] : deadlines) {
    while (is_closing(inode_id) && context_.runtime.get_time() < deadline)
      co_await context_.runtime.sleep_for(kPollInterval);
  }
}

}  // namespace arenafs
