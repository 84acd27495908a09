#include "client/session/metadata_client.h"

#include <algorithm>

#include "base/counter.h"
#include "base/metrics.h"

namespace arenafs {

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
  while (true) {
    CO_RETURN_IF_ERROR(co_await wait_for_barrier(operation));
    Result<proto::MutationResult> result =
        co_await send_mutation(operation, mutation);
    if (!result.has_error(ErrorCode::kAborted)) co_return std::move(result);
    COUNT_EVENT("client.mutation_resequenced");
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
  if ((response.has_error(ErrorCode::kSuspended) ||
       response.has_error(ErrorCode::kTimeout)) &&
      operation.generation == membership_.get_generation()) {
    COUNT_EVENT("client.mutation_abandoned");
    last_abandoned_sequence_ = std::max(last_abandoned_sequence_, sequence);
    if (barrier_generation_ != operation.generation) {
      barrier_generation_ = operation.generation;
      if (observer_ != nullptr) observer_->update_usability();
      runtime_.spawn(commit_barrier(membership_.begin_background_operation()));
    }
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
