#include "metadata_server/pipeline/proposer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "base/prefetch.h"
#include "metadata/size_limit.h"

namespace arenafs::metadata_server {

PreparedCommand prepare_command(const proto::Command& command) {
  // Covers the header of every command but a volume's first.
  constexpr size_t kHeaderSize = 24;
  PreparedCommand prepared;
  const size_t size = command.ByteSizeLong();
  prepared.bytes.reserve(size + kHeaderSize);
  prepared.bytes.resize(size);
  command.SerializeWithCachedSizesToArray(
      reinterpret_cast<uint8_t*>(prepared.bytes.data()));
  const proto::Mutation& mutation = command.mutation();
  if (mutation.has_link()) {
    prepared.linked_inode_id = InodeId{mutation.link().inode_id()};
  } else if (command.trash().has_restore()) {
    prepared.linked_inode_id = InodeId{command.trash().restore().inode_id()};
  } else if (mutation.commit().release_write_lease()) {
    prepared.released_inode_id = InodeId{mutation.commit().inode_id()};
  }
  return prepared;
}

void prefetch_command(const PreparedCommand& command) {
  prefetch_bytes(command.bytes.data(),
                 std::min(command.bytes.capacity(), 4 * kCacheLineSize));
}

Error make_not_leader_error() {
  return make_error(ErrorCode::kNotLeader, "this replica is not the leader");
}

Task<Result<AppliedCommand>> Proposer::execute_command(proto::Command command) {
  Proposal proposal(runtime_);
  CO_ASSIGN_OR_RETURN(proposal.log_index,
                      propose_command(prepare_command(command)));
  proposals_.push_back(&proposal);
  co_await proposal.finished.wait();
  if (!proposal.applied.has_value()) co_return make_not_leader_error();
  co_return std::move(*proposal.applied);
}

void Proposer::complete_command(AppliedCommand applied) {
  CHECK(
      !proposals_.empty() && proposals_.front()->log_index == applied.log_index,
      "log_index={} was not the next proposal", applied.log_index);
  proposals_.front()->applied = std::move(applied);
  proposals_.front()->finished.notify_all();
  proposals_.pop_front();
}

void Proposer::abandon_commands() {
  is_abandoned_ = true;
  for (Proposal* proposal : proposals_) proposal->finished.notify_all();
  proposals_.clear();
}

Result<uint64_t> Proposer::propose_command(PreparedCommand command) {
  if (is_abandoned_) return make_not_leader_error();
  append_header(command.bytes);
  const Result<raft::LogPosition> position =
      replica_.propose(std::move(command.bytes));
  if (position.has_error(ErrorCode::kBusy)) {
    COUNT_EVENT("metadata_server.backlog_full");
    return Error{ErrorCode::kUnavailable, position.get_error().message};
  }
  if (position.has_error()) return position.get_error();
  last_index_ = position.get_value().index;
  if (command.linked_inode_id != InodeId{}) {
    record_last_command(links_, command.linked_inode_id);
  }
  if (command.released_inode_id != InodeId{}) {
    record_last_command(releases_, command.released_inode_id);
  }
  return last_index_;
}

// A parser merges concatenated messages.
void Proposer::append_header(std::string& bytes) {
  if (header_index_ != state_.get_applied_index()) {
    header_index_ = state_.get_applied_index();
    header_.Clear();
    header_.set_rules_version(metadata::kRulesVersion);
    header_.set_state_size_limit(replica_.compute_state_size_limit());
    warn_if_state_full(header_.state_size_limit());
    if (!state_.is_initialized()) {
      std::string& entropy = *header_.mutable_entropy();
      entropy.resize(metadata::kEntropySize);
      runtime_.fill_random(std::as_writable_bytes(std::span(entropy)));
      header_.set_trash_keep_seconds(initial_trash_seconds_);
    }
  }
  header_.set_wall_time_ns(runtime_.get_wall_time_ns());
  header_.AppendToString(&bytes);
}

// An application sees only ENOSPC, which does not name the cause.
void Proposer::warn_if_state_full(uint64_t state_size_limit) {
  constexpr Duration kWarningInterval = 60s;
  if (state_size_limit == 0) return;
  const uint64_t size = metadata::compute_state_size(*state_.get_state());
  if (size < state_size_limit || runtime_.get_time() < next_warning_time_) {
    return;
  }
  next_warning_time_ = runtime_.get_time() + kWarningInterval;
  spdlog::warn(
      "the metadata has size={} and limit={}, so new files and changes to "
      "files of snapshots fail with ENOSPC: delete snapshots or other files, "
      "or give the replicas more memory",
      size, state_size_limit);
}

void Proposer::record_last_command(InodeCommands& commands,
                                   InodeId inode_id) const {
  const uint64_t applied_index = state_.get_applied_index();
  while (!commands.empty() && commands.front().first <= applied_index) {
    commands.pop_front();
  }
  commands.emplace_back(last_index_, inode_id);
}

bool Proposer::has_pending_command(const InodeCommands& commands,
                                   InodeId inode_id) const {
  const uint64_t applied_index = state_.get_applied_index();
  return std::ranges::any_of(commands, [&](const auto& command) {
    return command.second == inode_id && command.first > applied_index;
  });
}

bool Proposer::has_pending_link(InodeId inode_id) const {
  return has_pending_command(links_, inode_id);
}

bool Proposer::has_pending_release(InodeId inode_id) const {
  return has_pending_command(releases_, inode_id);
}

}  // namespace arenafs::metadata_server
