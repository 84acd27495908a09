#pragma once

#include <algorithm>
#include <functional>

#include "base/identifiers.h"
#include "net/leader_channel.h"
#include "runtime/synchronization.h"

namespace arenafs {

// Identifies the thread that waits for an operation. Zero is none.
enum class CallerId : uint32_t {};

// How long an operation continues for a caller that has been killed.
inline constexpr Duration kKilledCallerTimeout = 2s;
// How often a wait tests whether its caller has been killed.
inline constexpr Duration kKillPollInterval = 200ms;

// The scope of one piece of work. Every wait and retry in the client checks it.
// A foreground operation serves a caller: it fails at its deadline and as soon
// as the lease has lapsed. A background operation finishes accepted work: it
// waits out a suspension. Both end with their generation.
struct Operation {
  Generation generation{};
  TimePoint deadline = kNoDeadline;
  // False if the deadline is not that of operation_timeout.
  bool is_extensible = false;
  // See Membership::watch_caller().
  CallerId caller_id{};
  TimePoint killed_caller_deadline = kNoDeadline;

  bool is_background() const { return deadline == kNoDeadline; }
  // For a wait behind writes that advance.
  void extend_deadline(TimePoint time) {
    if (is_extensible) deadline = std::max(deadline, time);
  }
};

// Joins the cluster, renews the lease, and rejoins after a fence.
class Membership {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    // Adds the cache session to a renewal that is about to be sent.
    virtual void prepare_renewal(proto::Renew& request) = 0;
    virtual void complete_renewal(const proto::Renew& request,
                                  const proto::Renewed& response,
                                  TimePoint send_time) = 0;
  };

  Membership(Runtime& runtime, const TimerConfig& timers, LeaderChannel& leader)
      : runtime_(runtime), timers_(timers), leader_(leader) {}

  // `on_fence` runs when a generation ends, before the next one starts.
  void start(Observer& observer, std::function<void()> on_fence);
  // Stops renewing and rejoining.
  void stop() { is_stopped_ = true; }
  // `source` supplies Renew.activity.
  void set_activity_source(std::function<std::string()> source) {
    activity_source_ = std::move(source);
  }

  // Zero between generations.
  Generation get_generation() const { return generation_; }
  bool is_live() const { return runtime_.get_time() < lease_expiry_; }
  TimePoint get_lease_expiry() const { return lease_expiry_; }
  // Returns when the lease last began, or resumed after a lapse.
  TimePoint get_live_start_time() const { return live_start_time_; }
  // Whether the store has been unable to confirm its epoch for so long that a
  // restore can have replaced it. The lease continues, but the store answers no
  // query.
  bool has_epoch_lapsed() const { return runtime_.get_time() >= epoch_expiry_; }
  // Also true for one operation_timeout after such a lapse, because the block
  // servers return one by one.
  bool has_recent_epoch_lapse() const {
    return has_epoch_lapsed() ||
           runtime_.get_time() < epoch_resume_time_ + timers_.operation_timeout;
  }
  // Returns a value that changes with each such lapse.
  TimePoint get_epoch_lapse_time() const {
    return has_epoch_lapsed() ? epoch_expiry_ : previous_epoch_lapse_time_;
  }
  // Of a join or a renewal.
  const Error& get_last_error() const { return last_error_; }
  // On failure, returns the last error of a join or a renewal.
  Task<Result<void>> wait_until_live(TimePoint deadline);

  Result<Operation> begin_operation() const;
  Operation begin_background_operation() const { return {generation_}; }
  void set_kill_detector(std::function<bool(CallerId)> is_killed) {
    is_killed_ = std::move(is_killed);
  }
  // Shortens the timeout of `operation` to kKilledCallerTimeout once
  // `caller_id` is killed.
  void watch_caller(Operation& operation, CallerId caller_id) const;
  bool is_caller_killed(const Operation& operation) const;
  // Returns kFenced, kSuspended or kTimeout if `operation` must end.
  Result<void> check_operation(const Operation& operation) const;
  // Returns the time by which a wait must end to check `operation` again.
  TimePoint get_wait_deadline(const Operation& operation) const;
  // Returns the deadline of one request to the leader, which may hold it for
  // longer than the rest of the lease. A lapse cancels the request.
  TimePoint get_request_deadline(const Operation& operation) const;
  // Extends `operation` for one more request, after the leader has refused a
  // write lease. It revokes that of a holder whose writes do not advance.
  void extend_lease_wait(Operation& operation) const {
    operation.extend_deadline(runtime_.get_time() + timers_.membership_lease);
  }
  // Waits on `condition` once, then checks `operation`. Call it in a loop.
  Task<Result<void>> wait_for_change(Condition& condition, Operation operation);
  // Sleeps before a retry, then checks `operation`.
  Task<Result<void>> wait_before_retry(Operation operation);
  // Succeeds once `operation` may send a request.
  Task<Result<void>> wait_for_lease(Operation operation);

  // Sends a renewal now, unless one is in progress.
  void request_renewal() { renewal_requested_.notify_all(); }
  // Ends `generation` if a server answered with kFenced.
  void observe_error(Generation generation, const Error& error);

 private:
  friend class ClientTransfer;

  Task<void> run();
  // Ends the requests in flight whenever the lease lapses.
  Task<void> cancel_requests_on_lapse();
  Task<Result<void>> join();
  void update_epoch_expiry(const proto::Renewed& renewed, TimePoint send_time);
  // Returns the time of the next renewal.
  Task<Result<TimePoint>> renew();

  Runtime& runtime_;
  TimerConfig timers_;
  LeaderChannel& leader_;
  Observer* observer_ = nullptr;
  std::function<void()> on_fence_;
  std::function<bool(CallerId)> is_killed_;
  std::function<std::string()> activity_source_;

  uint64_t process_id_ = 0;
  uint64_t join_id_ = 1;
  Generation generation_{};
  TimePoint lease_expiry_ = TimePoint::min();
  TimePoint live_start_time_;
  TimePoint epoch_expiry_ = TimePoint::min();
  TimePoint previous_epoch_lapse_time_ = TimePoint::min();
  TimePoint epoch_resume_time_ = TimePoint::min();
  bool is_stopped_ = false;
  Error last_error_{ErrorCode::kTimeout, "no metadata server has answered"};
  Condition state_changed_{runtime_};
  Condition renewal_requested_{runtime_};
};

}  // namespace arenafs
