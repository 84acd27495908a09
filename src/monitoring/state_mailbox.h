#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>

#include "monitoring/role_state.h"
#include "system/descriptor.h"
#include "system/system_runtime.h"

namespace arenafs {

// Passes the state of a role from a task to a thread outside the runtime. The
// task sleeps until the thread asks.
class StateMailbox {
 public:
  // Spawns the task, which calls `describe_state`. The mailbox must outlive it.
  StateMailbox(SystemRuntime& runtime,
               std::function<RoleState()> describe_state);

  // Returns a recent state. If the runtime does not run the task in time, the
  // state has no metrics and its problem says so. For one thread at a time.
  RoleState fetch_state();

  // Ends current and later waits of fetch_state().
  void close_mailbox();

 private:
  using Clock = std::chrono::steady_clock;

  Task<void> answer_requests(SystemRuntime& runtime,
                             std::function<RoleState()> describe_state);

  const Descriptor request_event_;
  // Guards the following members.
  std::mutex mutex_;
  std::condition_variable answered_;
  bool is_closed_ = false;
  // Set while a request is unanswered.
  std::optional<Clock::time_point> request_deadline_;
  std::shared_ptr<const RoleState> state_;
  Clock::time_point state_expiry_;
};

}  // namespace arenafs
