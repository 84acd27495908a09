#pragma once

#include <deque>

#include "raft/replica_context.h"

namespace arenafs::raft {

// Delivers committed entries and leadership changes to the application, in log
// order, and completes the reads that wait for them.
class Applier {
 public:
  explicit Applier(ReplicaContext& context);

  // Never completes.
  Task<void> run_apply_loop();
  // Call after each Core::advance_state().
  void wake_waiters();
  // Tells the application if its leadership has ended.
  void report_lost_leadership();

  // See Replica.
  bool is_leader() const;
  Task<Result<void>> confirm_leadership(bool waits_for_apply);
  Error make_not_leader_error() const;

 private:
  bool has_work() const;
  Result<void> apply_entry(LogPosition position, std::string_view command);
  Result<void> apply_cached_entries();
  Task<Result<void>> apply_stored_entries();

  ReplicaContext& context_;
  // The term in which the application believes that it leads, or zero.
  uint64_t reported_term_ = 0;
  Condition work_available_;
  Condition applied_;
  // One element for each waiter of `round_confirmed_`, in the same order.
  std::deque<uint64_t> awaited_rounds_;
  Condition round_confirmed_;
};

}  // namespace arenafs::raft
