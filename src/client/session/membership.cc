#include "client/session/membership.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/counter.h"
#include "protocol/limits.h"

namespace arenafs {
namespace {

constexpr Duration kRetryDelay = 20ms;
// After an error that only an operator or another process can resolve.
constexpr Duration kRefusalDelay = 500ms;
// A mapping can be this stale in any case. The margin makes an outage of the
// store lapse the membership lease first.
constexpr Duration kEpochExpiryMargin = 1s;

}  // namespace

void Membership::start(Observer& observer, std::function<void()> on_fence) {
  observer_ = &observer;
  on_fence_ = std::move(on_fence);
  process_id_ = runtime_.get_random();
  runtime_.spawn(run());
  runtime_.spawn(cancel_requests_on_lapse());
}

Task<Result<void>> Membership::wait_until_live(TimePoint deadline) {
  while (!is_live()) {
    if (runtime_.get_time() >= deadline ||
        last_error_.code == ErrorCode::kUnauthenticated ||
        last_error_.code == ErrorCode::kNotPermitted) {
      co_return last_error_;
    }
    co_await state_changed_.wait(deadline);
  }
  co_return {};
}

Result<Operation> Membership::begin_operation() const {
  const Operation operation{generation_,
                            runtime_.get_time() + timers_.operation_timeout,
                            /*is_extensible=*/true};
  RETURN_IF_ERROR(check_operation(operation));
  return operation;
}

void Membership::watch_caller(Operation& operation, CallerId caller_id) const {
  if (caller_id == CallerId{} || !is_killed_) return;
  operation.caller_id = caller_id;
  operation.killed_caller_deadline = runtime_.get_time() + kKilledCallerTimeout;
}

bool Membership::is_caller_killed(const Operation& operation) const {
  return operation.caller_id != CallerId{} &&
         runtime_.get_time() >= operation.killed_caller_deadline &&
         is_killed_(operation.caller_id);
}

Result<void> Membership::check_operation(const Operation& operation) const {
  if (operation.generation != generation_ || generation_ == Generation{}) {
    return make_error(ErrorCode::kFenced, "generation={} is fenced",
                      operation.generation);
  }
  if (operation.is_background()) return {};
  const TimePoint now = runtime_.get_time();
  if (now >= lease_expiry_) {
    COUNT_EVENT("client.operation_suspended");
    return make_error(ErrorCode::kSuspended,
                      "the membership lease of generation={} has lapsed",
                      generation_);
  }
  if (now >= operation.deadline) {
    COUNT_EVENT("client.operation_timed_out");
    return make_error(ErrorCode::kTimeout, "operation_timeout has passed");
  }
  if (is_caller_killed(operation)) {
    return make_error(ErrorCode::kTimeout, "the caller was killed");
  }
  return {};
}

TimePoint Membership::get_wait_deadline(const Operation& operation) const {
  const TimePoint poll_time = std::max(operation.killed_caller_deadline,
                                       runtime_.get_time() + kKillPollInterval);
  return operation.is_background()
             ? runtime_.get_time() + timers_.membership_lease
             : std::min({operation.deadline, lease_expiry_, poll_time});
}

TimePoint Membership::get_request_deadline(const Operation& operation) const {
  return std::min(operation.deadline,
                  runtime_.get_time() +
                      std::max(timers_.membership_lease, 2 * kMaxServerWait));
}

Task<Result<void>> Membership::wait_for_change(Condition& condition,
                                               Operation operation) {
  CO_RETURN_IF_ERROR(check_operation(operation));
  co_await condition.wait(get_wait_deadline(operation));
  co_return check_operation(operation);
}

Task<Result<void>> Membership::wait_before_retry(Operation operation) {
  co_await runtime_.sleep_for(kRetryDelay);
  co_return check_operation(operation);
}

Task<Result<void>> Membership::wait_for_lease(Operation operation) {
  while (!is_live()) {
    CO_RETURN_IF_ERROR(co_await wait_for_change(state_changed_, operation));
  }
  co_return check_operation(operation);
}

void Membership::observe_error(Generation generation, const Error& error) {
  if (error.code == ErrorCode::kSuspended) request_renewal();
  if (error.code != ErrorCode::kFenced || generation != generation_ ||
      generation == Generation{}) {
    return;
  }
  if (!is_stopped_) {
    COUNT_EVENT("client.fenced");
    spdlog::warn("generation={} is fenced; rejoining", generation);
  }
  generation_ = {};
  lease_expiry_ = TimePoint::min();
  ++join_id_;
  leader_.cancel_calls(LeaderChannel::Lane::kRequests);
  on_fence_();
  state_changed_.notify_all();
  request_renewal();
}

Task<void> Membership::run() {
  while (!is_stopped_) {
    Result<void> attempt;
    if (generation_ == Generation{}) {
      attempt = co_await join();
    } else {
      const Result<TimePoint> next_time = co_await renew();
      if (next_time.has_error()) {
        attempt = next_time.get_error();
      } else {
        co_await renewal_requested_.wait(next_time.get_value());
      }
    }
    if (!attempt.has_error() || attempt.has_error(ErrorCode::kFenced)) continue;
    const Error error = attempt.get_error();
    if (error.message != last_error_.message) {
      spdlog::info("cannot obtain a membership lease: {}", error.message);
    }
    last_error_ = error;
    state_changed_.notify_all();
    const Duration delay =
        is_transport_error(error) ? kRetryDelay : kRefusalDelay;
    co_await runtime_.sleep_for(delay);
  }
}

Task<void> Membership::cancel_requests_on_lapse() {
  while (true) {
    while (!is_live()) co_await state_changed_.wait();
    // A leader with a shorter lease moves the expiry to an earlier time.
    while (is_live()) co_await state_changed_.wait(lease_expiry_);
    leader_.cancel_calls(LeaderChannel::Lane::kRequests);
  }
}

Task<Result<void>> Membership::join() {
  proto::MetadataRequest request;
  request.mutable_join()->set_process_id(process_id_);
  request.mutable_join()->set_join_id(join_id_);
  const Result<proto::MetadataResponse> response = co_await leader_.call_once(
      request, runtime_.get_time() + timers_.membership_lease,
      LeaderChannel::Lane::kLeases);
  if (response.has_error()) {
    // An earlier attempt may have started a generation that is fenced by now.
    if (!is_transport_error(response.get_error())) ++join_id_;
    co_return response.get_error();
  }
  generation_ = Generation{response.get_value().joined().generation()};
  spdlog::info("joined as generation={}", generation_);
  co_return {};
}

void Membership::update_epoch_expiry(const proto::Renewed& renewed,
                                     TimePoint send_time) {
  const Duration epoch_lease(renewed.epoch_lease_ns());
  const TimePoint expiry = send_time + epoch_lease + kEpochExpiryMargin;
  if (epoch_lease == 0s) {
    epoch_expiry_ = std::min(epoch_expiry_, expiry);
    return;
  }
  if (has_epoch_lapsed() && epoch_expiry_ != TimePoint::min())
    epoch_resume_time_ = runtime_.get_time();
  previous_epoch_lapse_time_ = get_epoch_lapse_time();
  epoch_expiry_ = expiry;
}

Task<Result<TimePoint>> Membership::renew() {
  const Generation generation = generation_;
  proto::MetadataRequest request;
  request.mutable_renew()->set_generation(to_integer(generation));
  observer_->prepare_renewal(*request.mutable_renew());
  if (activity_source_)
    request.mutable_renew()->set_activity(activity_source_());
  // A timeout closes the connection, which a slow link needs several round
  // trips to replace. Half a lease is the longest round trip that sustains the
  // lease.
  const Duration timeout =
      timers_.membership_lease / (is_transport_error(last_error_) ? 1 : 2);
  const TimePoint send_time = runtime_.get_time();
  const Result<proto::MetadataResponse> response = co_await leader_.call_once(
      request, send_time + timeout, LeaderChannel::Lane::kLeases);
  // The reply to a poll keeps the connection open, although this member's
  // packets can be in TCP's backoff.
  if (response.has_error(ErrorCode::kTimeout)) {
    leader_.cancel_calls(LeaderChannel::Lane::kLeases);
  }
  if (response.has_error()) {
    observe_error(generation, response.get_error());
    co_return response.get_error();
  }
  if (generation != generation_) co_return send_time;

  if (!is_live()) live_start_time_ = runtime_.get_time();
  if (!is_live() && lease_expiry_ != TimePoint::min()) {
    COUNT_EVENT("client.resumed");
    spdlog::warn("generation={} resumes after its lease lapsed", generation);
  }
  const proto::Renewed& renewed = response.get_value().renewed();
  const Duration membership_lease(renewed.membership_lease_ns());
  lease_expiry_ = send_time + membership_lease;
  update_epoch_expiry(renewed, send_time);
  last_error_ = {ErrorCode::kSuspended, "the membership lease has lapsed"};
  observer_->complete_renewal(request.renew(), renewed, send_time);
  state_changed_.notify_all();

  const Duration shortest_lease = renewed.cache_lease_ns() == 0
                                      ? membership_lease
                                      : Duration(renewed.cache_lease_ns());
  // The last quarter of the interval is for the reconnection after a partition,
  // so that one shorter than the rest of the lease does not lapse it.
  co_return send_time +
      std::min(timers_.membership_renewal * 3 / 4, shortest_lease / 3);
}

}  // namespace arenafs
