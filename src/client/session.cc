#include "client/session.h"

#include "base/counter.h"
#include "protocol/limits.h"

namespace arenafs {

proto::Query make_inode_query(InodeId inode_id) {
  proto::Query query;
  query.mutable_get_inode()->set_inode_id(to_integer(inode_id));
  return query;
}

void Session::start(Delegate& delegate) {
  delegate_ = &delegate;
  runtime_.spawn(run());
  runtime_.spawn(run_closed_reporter());
}

void Session::reset() {
  cache_.clear();
  if (external_cache_ != nullptr) external_cache_->recall_all();
  id_ = 0;
  processed_sequence_ = 0;
  acknowledged_sequence_ = 0;
  last_recall_sequence_ = 0;
  cache_expiry_ = TimePoint::min();
  closed_inode_ids_.clear();
}

TimePoint Session::get_lease_expiry(const proto::Attributes& attributes) {
  const SharedQueryResult cached =
      cache_.find(make_inode_query(InodeId{attributes.inode_id()}));
  const bool is_current = cached && use_cache() &&
                          cached->attributes().SerializeAsString() ==
                              attributes.SerializeAsString();
  return is_current ? cache_expiry_ : TimePoint::min();
}

Task<void> Session::complete_recalls() {
  const uint64_t session_id = id_;
  const uint64_t sequence = processed_sequence_;
  if (external_cache_ != nullptr) co_await external_cache_->wait_for_recalls();
  if (id_ == session_id) {
    acknowledged_sequence_ = std::max(acknowledged_sequence_, sequence);
  }
}

Task<Result<uint64_t>> Session::wait_for_id(Operation operation) {
  while (id_ == 0) {
    CO_RETURN_IF_ERROR(
        co_await membership_.wait_for_change(session_started_, operation));
  }
  co_return id_;
}

Task<Result<SharedQueryResult>> Session::read(Operation operation,
                                              proto::Query query) {
  if (use_cache()) {
    if (SharedQueryResult result = cache_.find(query)) {
      COUNT_EVENT("client.cache_hit");
      co_return std::move(result);
    }
    query.set_has_cache_lease(true);
  }
  co_return co_await fetch(operation, std::move(query));
}

std::optional<InodeId> Session::find_entry(uint64_t parent_id,
                                           const std::string& name) {
  if (!use_cache()) return std::nullopt;
  return cache_.find_entry(parent_id, name);
}

Task<Result<SharedQueryResult>> Session::fetch(Operation operation,
                                               proto::Query query) {
  query.set_session_id(id_);
  CO_ASSIGN_OR_RETURN(proto::QueryResult fetched,
                      co_await metadata_.run_query(operation, query));
  SharedQueryResult result =
      std::make_shared<proto::QueryResult>(std::move(fetched));
  if (result->notice_sequence() < last_recall_sequence_) {
    COUNT_EVENT("client.reply_overtaken");
  } else if (id_ != 0 && id_ == query.session_id()) {
    cache_.insert(query, result);
  }
  co_return std::move(result);
}

void Session::report_closed(InodeId inode_id) {
  if (id_ == 0) return;
  closed_inode_ids_.push_back(to_integer(inode_id));
  inode_closed_.notify_all();
}

void Session::prepare_renewal(proto::Renew& request) {
  if (!std::exchange(is_active_, false)) return;
  request.set_session_id(id_);
  request.set_acknowledged_sequence(acknowledged_sequence_);
}

void Session::complete_renewal(const proto::Renew& request,
                               const proto::Renewed& response,
                               TimePoint send_time) {
  if (id_ == 0 || request.session_id() != id_) return;
  if (response.cache_lease_ns() == 0) {
    reset();
    return;
  }
  process_notices(response.notices());
  cache_expiry_ = send_time + Duration(response.cache_lease_ns());
}

bool Session::use_cache() {
  is_active_ = true;
  if (runtime_.get_time() < cache_expiry_) return metadata_.is_settled();
  if (id_ != 0) membership_.request_renewal();
  return false;
}

Task<void> Session::run() {
  while (true) {
    Result<void> result = co_await membership_.wait_until_live(kNoDeadline);
    const uint64_t session_id = id_;
    // A poll acknowledges recalls, and a new session those of the last one.
    co_await complete_recalls();
    if (id_ != session_id) continue;
    const Operation operation = membership_.begin_background_operation();
    if (!result.has_error() && id_ == 0) {
      result = co_await open_session(operation);
    } else if (!result.has_error()) {
      result = co_await poll(operation);
    }
    if (result.has_error() &&
        !result.has_error(ErrorCode::kFailedPrecondition)) {
      co_await runtime_.sleep_for(20ms);
    }
  }
}

// The poll in run() may be waiting at the leader, so reports get their own.
Task<void> Session::run_closed_reporter() {
  while (true) {
    co_await inode_closed_.wait();
    runtime_.spawn(send_closed_report());
  }
}

Task<void> Session::send_closed_report() {
  if (closed_inode_ids_.empty()) co_return;
  std::ignore = co_await poll(membership_.begin_background_operation());
}

Task<Result<void>> Session::open_session(Operation operation) {
  proto::MetadataRequest request;
  proto::StartSession& start = *request.mutable_start_session();
  start.set_generation(to_integer(operation.generation));
  start.set_session_id(++last_requested_id_);
  const std::vector<uint64_t> inode_ids = delegate_->list_open_inodes();
  start.mutable_open_inode_ids()->Add(inode_ids.begin(), inode_ids.end());
  CO_RETURN_IF_ERROR(co_await send(operation, request));
  COUNT_EVENT("client.session_started");
  id_ = start.session_id();
  session_started_.notify_all();
  co_return {};
}

Task<Result<void>> Session::poll(Operation operation) {
  proto::MetadataRequest request;
  proto::Poll& poll = *request.mutable_poll();
  poll.set_generation(to_integer(operation.generation));
  poll.set_session_id(id_);
  poll.set_acknowledged_sequence(acknowledged_sequence_);
  // If the request is lost, the leader asks about these inodes again.
  poll.mutable_closed_inode_ids()->Add(closed_inode_ids_.begin(),
                                       closed_inode_ids_.end());
  closed_inode_ids_.clear();

  const Result<proto::MetadataResponse> response =
      co_await send(operation, request);
  if (id_ != poll.session_id()) co_return {};
  if (response.has_error(ErrorCode::kFailedPrecondition)) reset();
  if (response.has_error()) co_return response.get_error();
  process_notices(response.get_value().notices().notices());
  co_return {};
}

Task<Result<proto::MetadataResponse>> Session::send(
    Operation operation, const proto::MetadataRequest& request) {
  Result<proto::MetadataResponse> response = co_await leader_.call_once(
      request, runtime_.get_time() + 2 * kMaxServerWait,
      LeaderChannel::Lane::kLeases);
  if (response.has_error()) {
    membership_.observe_error(operation.generation, response.get_error());
  }
  CO_RETURN_IF_ERROR(membership_.check_operation(operation));
  co_return std::move(response);
}

void Session::process_notices(
    const google::protobuf::RepeatedPtrField<proto::Notice>& notices) {
  for (const proto::Notice& notice : notices) {
    if (notice.sequence() <= processed_sequence_) continue;
    processed_sequence_ = notice.sequence();
    if (notice.has_recall()) {
      COUNT_EVENT("client.recall");
      last_recall_sequence_ = notice.sequence();
      for (const proto::CacheKey& key : notice.recall().keys()) {
        cache_.erase(key);
        if (external_cache_ != nullptr && key.name().empty()) {
          external_cache_->recall_inode(InodeId{key.inode_id()});
        }
      }
    } else {
      delegate_->handle_notice(notice);
    }
  }
}

}  // namespace arenafs
