#include "client/session/metadata_client.h"

#include <algorithm>

#include "base/counter.h"
#include "base/metrics.h"

namespace arenafs {
namespace {

// A program that writes many files sends its next mutation sooner.
constexpr Duration kCloseReportDelay = 5ms;
constexpr int kMaxCloseReportCount = 1024;

}  // namespace

Task<Result<proto::MetadataResponse>> MetadataClient::call(
    Operation operation, proto::MetadataRequest& request) {
  CO_RETURN_IF_ERROR(snapshot_inodes_.translate_request(request));
  while (true) {
    CO_RETURN_IF_ERROR(co_await membership_.wait_for_lease(operation));
    if (request.has_mutation()) {
      request.mutable_mutation()->set_first_pending_sequence(
          *pending_sequences_.begin());
    }
    Result<proto::MetadataResponse> response = co_await leader_.call_once(
        request, membership_.get_request_deadline(operation));
    if (!response.has_error()) {
      CO_RETURN_IF_ERROR(
          snapshot_inodes_.translate_response(request, response.get_value()));
      co_return std::move(response);
    }
    const Error& error = response.get_error();
    membership_.observe_error(operation.generation, error);
    if (error.code == ErrorCode::kSuspended ||
        error.code == ErrorCode::kUnauthenticated) {
      CO_RETURN_IF_ERROR(co_await membership_.wait_before_retry(operation));
    } else if (!is_transport_error(error)) {
      co_return error;
    }
    COUNT_EVENT("client.request_retried");
  }
}

Task<Result<proto::QueryResult>> MetadataClient::run_query(Operation operation,
                                                           proto::Query query) {
  COUNT_EVENT("client.query");
  CO_RETURN_IF_ERROR(co_await wait_for_barrier(operation));
  query.set_generation(to_integer(operation.generation));
  proto::MetadataRequest request;
  *request.mutable_query() = std::move(query);
  const TimePoint start_time = runtime_.get_time();
  Result<proto::MetadataResponse> response = co_await call(operation, request);
  // The duration of a wait for a lock depends on the application.
  if (!request.query().test_lock().wait()) {
    process_metrics.queries.record_duration(runtime_.get_time() - start_time);
  }
  if (response.has_error()) co_return response.get_error();
  co_return std::move(*response.get_value().mutable_query_result());
}

Task<Result<proto::MutationResult>> MetadataClient::run_mutation(
    Operation operation, proto::Mutation mutation) {
  COUNT_EVENT("client.mutation");
  for (bool is_aborted = false;; is_aborted = true) {
    if (mutation.has_commit() && (is_aborted || !is_settled()))
      mutation.mutable_commit()->clear_attribute_update();
    CO_RETURN_IF_ERROR(co_await wait_for_barrier(operation));
    attach_close_reports(mutation);
    Result<proto::MutationResult> result =
        co_await send_mutation(operation, mutation);
    if (result.has_error(ErrorCode::kAborted)) {
      COUNT_EVENT("client.mutation_resequenced");
      continue;
    }
    // The mutation may not have reached the log. A fence closes every file.
    if (result.has_error() && !result.has_error(ErrorCode::kFenced) &&
        !mutation.commit().is_close_report()) {
      for (const proto::CloseReport& report : mutation.close_reports()) {
        report_close(InodeId{report.inode_id()},
                     LeaseEpoch{report.lease_epoch()});
      }
    }
    co_return std::move(result);
  }
}

void MetadataClient::report_close(InodeId inode_id, LeaseEpoch epoch) {
  if (close_reports_.empty())
    close_report_deadline_ = runtime_.get_time() + kCloseReportDelay;
  proto::CloseReport& report = close_reports_.emplace_back();
  report.set_inode_id(to_integer(inode_id));
  report.set_lease_epoch(to_integer(epoch));
  if (!std::exchange(is_close_reporter_running_, true))
    runtime_.spawn(run_close_reporter());
}

void MetadataClient::attach_close_reports(proto::Mutation& mutation) {
  // The leader can delay these.
  if (mutation.has_acquire_grant() || mutation.has_acquire_write_lease())
    return;
  while (!close_reports_.empty() &&
         mutation.close_reports_size() < kMaxCloseReportCount) {
    *mutation.add_close_reports() = std::move(close_reports_.back());
    close_reports_.pop_back();
  }
}

Task<void> MetadataClient::run_close_reporter() {
  while (!close_reports_.empty()) {
    if (runtime_.get_time() < close_report_deadline_) {
      co_await runtime_.sleep_until(close_report_deadline_);
      continue;
    }
    proto::Mutation mutation;
    proto::Commit& commit = *mutation.mutable_commit();
    commit.set_inode_id(close_reports_.back().inode_id());
    commit.set_lease_epoch(close_reports_.back().lease_epoch());
    commit.set_is_close_report(true);
    close_reports_.pop_back();
    attach_close_reports(mutation);
    spawn_mutation(std::move(mutation));
  }
  is_close_reporter_running_ = false;
}

void MetadataClient::abandon_sent_mutations(Generation generation) {
  start_barrier({generation, kNoDeadline}, next_sequence_ - 1);
}

void MetadataClient::start_barrier(const Operation& operation,
                                   uint64_t abandoned_sequence) {
  if (operation.generation != membership_.get_generation()) return;
  COUNT_EVENT("client.mutation_abandoned");
  last_abandoned_sequence_ =
      std::max(last_abandoned_sequence_, abandoned_sequence);
  if (barrier_generation_ != operation.generation) {
    barrier_generation_ = operation.generation;
    if (observer_ != nullptr) observer_->update_usability();
    runtime_.spawn(commit_barrier(membership_.begin_background_operation()));
  }
}

Task<Result<proto::MutationResult>> MetadataClient::run_blocking_mutation(
    Operation& operation, proto::Mutation mutation) {
  while (true) {
    Result<proto::MutationResult> result =
        co_await run_mutation(operation, mutation);
    if (!result.has_error(ErrorCode::kWouldBlock)) co_return std::move(result);
    membership_.extend_lease_wait(operation);
    co_await runtime_.sleep_for(1ms);
  }
}

void MetadataClient::spawn_mutation(proto::Mutation mutation) {
  runtime_.spawn(run_ignored_mutation(membership_.begin_background_operation(),
                                      std::move(mutation)));
}

Task<void> MetadataClient::run_ignored_mutation(Operation operation,
                                                proto::Mutation mutation) {
  std::ignore = co_await run_mutation(operation, std::move(mutation));
}

Task<Result<proto::MutationResult>> MetadataClient::send_mutation(
    Operation operation, const proto::Mutation& mutation) {
  CO_RETURN_IF_ERROR(membership_.check_operation(operation));
  const uint64_t sequence = next_sequence_++;
  pending_sequences_.insert(sequence);
  proto::MetadataRequest request;
  proto::Mutation& sent = *request.mutable_mutation() = mutation;
  sent.set_generation(to_integer(operation.generation));
  sent.set_sequence(sequence);
  const uint64_t token = observer_ ? observer_->begin_update(sent) : 0;

  const TimePoint start_time = runtime_.get_time();
  Result<proto::MetadataResponse> response = co_await call(operation, request);
  process_metrics.mutations.record_duration(runtime_.get_time() - start_time);
  pending_sequences_.erase(sequence);
  if (sent.has_cache_update()) {
    observer_->end_update(
        sent.cache_update(), token,
        response.has_error() ? nullptr : &response.get_value());
  }
  if (!response.has_error()) {
    co_return std::move(*response.get_value().mutable_mutation_result());
  }
  if (response.has_error(ErrorCode::kSuspended) ||
      response.has_error(ErrorCode::kTimeout)) {
    start_barrier(operation, sequence);
  }
  co_return response.get_error();
}

Task<Result<void>> MetadataClient::wait_for_barrier(Operation operation) {
  while (barrier_generation_ == operation.generation) {
    CO_RETURN_IF_ERROR(
        co_await membership_.wait_for_change(barrier_committed_, operation));
  }
  co_return {};
}

Task<void> MetadataClient::commit_barrier(Operation operation) {
  proto::Mutation mutation;
  mutation.mutable_barrier();
  while (barrier_generation_ == operation.generation) {
    const uint64_t sequence = next_sequence_;
    const Result<proto::MutationResult> result =
        co_await send_mutation(operation, mutation);
    if (barrier_generation_ != operation.generation) break;
    if (result.has_error(ErrorCode::kFenced) ||
        (!result.has_error() && sequence > last_abandoned_sequence_)) {
      barrier_generation_ = {};
      if (observer_ != nullptr) observer_->update_usability();
    }
  }
  barrier_committed_.notify_all();
}

}  // namespace arenafs
