#pragma once

#include <deque>
#include <optional>

#include "metadata/state_machine.h"
#include "metadata_server/coherence/barrier.h"
#include "raft/replica.h"
#include "runtime/runtime.h"

namespace arenafs::metadata_server {

struct AppliedCommand {
  uint64_t log_index = 0;
  Result<proto::MetadataResponse> result;
  // A reply that reveals `result` must wait for this.
  BarrierPointer barrier;
  bool is_retry = false;
};

// A command that lacks the fields of the proposer.
struct PreparedCommand {
  std::string bytes;
  // The inode to which it gives a name, or zero.
  InodeId linked_inode_id{};
  // The inode whose write lease it releases, or zero.
  InodeId released_inode_id{};
};

// Needs no lock.
PreparedCommand prepare_command(const proto::Command& command);
// Shortens a following Proposer::propose_command().
void prefetch_command(const PreparedCommand& command);

// The error of every request that a replica cannot finish as the leader.
Error make_not_leader_error();

// Proposes the commands of one term and hands each its outcome.
class Proposer {
 public:
  // The references must outlive the proposer.
  Proposer(Runtime& runtime, raft::Replica& replica,
           const metadata::StateMachine& state)
      : runtime_(runtime), replica_(replica), state_(state) {}

  // For the first command of a new volume.
  void set_initial_trash_seconds(uint64_t seconds) {
    initial_trash_seconds_ = seconds;
  }

  // Adds the wall time to `command`, proposes it without suspending, and waits
  // until it is applied.
  //
  // Errors:
  //   kNotLeader:       the outcome is unknown.
  //   kUnavailable:     the log's backlog is full.
  //   kInvalidArgument: the command is too large.
  Task<Result<AppliedCommand>> execute_command(proto::Command command);
  // The same without the wait. Returns the log index.
  Result<uint64_t> propose_command(PreparedCommand command);

  // The commands that are proposed and not yet applied.
  uint64_t get_pending_count() const {
    return last_index_ - std::min(last_index_, state_.get_applied_index());
  }

  // Whether such a command gives the inode a name.
  bool has_pending_link(InodeId inode_id) const;
  // Whether such a commit releases the inode's write lease.
  bool has_pending_release(InodeId inode_id) const;

  // Must receive every command of execute_command() that is applied.
  void complete_command(AppliedCommand applied);
  // Fails current and later calls with kNotLeader.
  void abandon_commands();

 private:
  struct Proposal {
    explicit Proposal(Scheduler& scheduler) : finished(scheduler) {}

    uint64_t log_index = 0;
    std::optional<AppliedCommand> applied;
    Condition finished;
  };

  // The log index and the inode of recent commands, in log order.
  using InodeCommands = std::deque<std::pair<uint64_t, InodeId>>;

  void record_last_command(InodeCommands& commands, InodeId inode_id) const;
  bool has_pending_command(const InodeCommands& commands,
                           InodeId inode_id) const;
  void append_header(std::string& bytes);
  void warn_if_state_full(uint64_t state_size_limit);

  Runtime& runtime_;
  raft::Replica& replica_;
  const metadata::StateMachine& state_;
  // In log order. Each lives in the frame of its execute_command().
  std::deque<Proposal*> proposals_;
  InodeCommands links_;
  InodeCommands releases_;
  // The fields that every command gets, as of `header_index_`.
  proto::Command header_;
  std::optional<uint64_t> header_index_;
  uint64_t initial_trash_seconds_ = 0;
  uint64_t last_index_ = 0;
  TimePoint next_warning_time_{};
  bool is_abandoned_ = false;
};

}  // namespace arenafs::metadata_server
