#include "client/session/session.h"

#include "base/counter.h"
#include "protocol/directory_snapshot.h"
#include "protocol/key_query.h"
#include "protocol/limits.h"
#include "protocol/permission_key.h"

namespace arenafs {

proto::Query make_inode_query(InodeId inode_id) {
  proto::Query query;
  query.mutable_get_inode()->set_inode_id(to_integer(inode_id));
  return query;
}

void Session::start(Delegate& delegate) {
  delegate_ = &delegate;
  metadata_.set_cache_observer(*this);
  runtime_.spawn(run());
  runtime_.spawn(run_closed_reporter());
}

void Session::drop_all_keys() {
  cache_.clear();
  for (CacheMirror* mirror : mirrors_) mirror->drop_all_keys();
  if (external_cache_ != nullptr) external_cache_->recall_all();
  if (observer_ != nullptr) observer_->end_all_leases();
}

void Session::reset() {
  drop_all_keys();
  id_ = 0;
  processed_sequence_ = 0;
  changing_sequences_.clear();
  change_applied_.notify_all();
  last_recall_sequence_ = 0;
  dropped_keys_.clear_recalls();
  cache_expiry_ = TimePoint::min();
  update_usability();
  closed_inode_ids_.clear();
  answered_sequence_ = 0;
  unused_inode_ids_.clear();
}

TimePoint Session::get_lease_expiry(const proto::Attributes& attributes) {
  const SharedQueryResult cached =
      cache_.find(make_inode_query(InodeId{attributes.inode_id()}));
  const bool is_current = cached && use_cache() &&
                          cached->attributes().SerializeAsString() ==
                              attributes.SerializeAsString();
  return is_current ? cache_expiry_ : TimePoint::min();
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
  if (SharedQueryResult result = find_leased_result(query)) {
    COUNT_EVENT("client.cache_hit");
    co_return std::move(result);
  }
  const std::string key = PendingMisses::make_key(query);
  if (const auto miss = pending_misses_.find_miss(key); miss && use_cache()) {
    do {
      CO_RETURN_IF_ERROR(
          co_await membership_.wait_for_change(*miss, operation));
    } while (pending_misses_.find_miss(key) == miss);
    if (SharedQueryResult result = find_leased_result(query)) {
      COUNT_EVENT("client.query_shared");
      co_return std::move(result);
    }
  }
  query.set_has_cache_lease(use_cache());
  if (key.empty()) co_return co_await fetch(operation, std::move(query));

  const bool is_pending = pending_misses_.begin_miss(key);
  Result<SharedQueryResult> result =
      co_await fetch_with_prefetch(operation, query);
  pending_misses_.record_result(key, cache_.find(query) != nullptr);
  if (is_pending) pending_misses_.end_miss(key);
  co_return std::move(result);
}

Task<Result<SharedQueryResult>> Session::fetch_with_prefetch(
    Operation operation, proto::Query query) {
  if (query.has_get_inode()) co_return co_await fetch(operation, query);
  const TimePoint now = runtime_.get_time();
  const uint64_t directory_id = query.has_lookup()
                                    ? query.lookup().parent_id()
                                    : query.list_directory().inode_id();
  const bool has_listing = cache_.has_listing(directory_id);
  bool is_new_key = true;
  if (query.has_lookup()) {
    prefetcher_.extend_query(query, cache_, now);
    query.set_has_listing(has_listing);
    is_new_key = !cache_.find_entry(directory_id, query.lookup().name());
  } else {
    query.set_has_listing(
        prefetcher_.is_listed(cache_.find_parent_id(directory_id), now));
  }
  PrefetchBudget& tokens = cache_.get_prefetch_budget();
  const uint32_t budget = is_new_key ? tokens.reserve_tokens() : 0;
  query.set_prefetch_budget(budget);
  if (!has_listing) siblings_.extend_query(query, directory_id, cache_, now);
  Result<SharedQueryResult> result =
      co_await fetch(operation, std::move(query));
  tokens.return_tokens(
      budget, result.has_error() ? 0 : result.get_value()->prefetch_cost());
  co_return std::move(result);
}

void Session::record_listing(const proto::Query::ListDirectory& request,
                             const proto::QueryResult& page) {
  prefetcher_.record_page(request, page, runtime_.get_time());
}

std::optional<InodeId> Session::find_entry(uint64_t parent_id,
                                           const std::string& name) {
  if (!use_cache()) return std::nullopt;
  return cache_.find_entry(parent_id, name);
}

SharedQueryResult Session::find_permissions(InodeId inode_id) {
  SharedQueryResult result = cache_.find_permissions(to_integer(inode_id));
  if (!result || cache_.has_attributes(to_integer(inode_id)) || !use_cache()) {
    return nullptr;
  }
  return result;
}

Task<Result<SharedQueryResult>> Session::fetch(Operation operation,
                                               proto::Query query) {
  query.set_session_id(id_);
  const RequestStart start{id_, dropped_keys_.get_clock()};
  CO_ASSIGN_OR_RETURN(proto::QueryResult result,
                      co_await metadata_.run_query(operation, query));
  store_prefetched_keys(std::move(*result.mutable_prefetched_keys()), start);
  co_return store_result(query, std::move(result), start);
}

void Session::report_closed(InodeId inode_id) {
  if (id_ == 0) return;
  closed_inode_ids_.push_back(to_integer(inode_id));
  inode_closed_.notify_all();
}

void Session::report_answered(uint64_t sequence) {
  answered_sequence_ = std::max(answered_sequence_, sequence);
  inode_closed_.notify_all();
}

void Session::prepare_renewal(proto::Renew& request) {
  for (CacheMirror* mirror : mirrors_) is_active_ |= mirror->poll_activity();
  // Without a lease, the leader would not wait for a kernel's new size.
  if (change_handler_ && delegate_->has_open_inodes()) is_active_ = true;
  if (!std::exchange(is_active_, false)) return;
  request.set_session_id(id_);
  request.set_acknowledged_sequence(get_acknowledged_sequence());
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
  update_usability();
}

void Session::update_usability() {
  const TimePoint expiry =
      metadata_.is_settled()
          ? std::min(cache_expiry_, membership_.get_lease_expiry())
          : TimePoint::min();
  for (CacheMirror* mirror : mirrors_) mirror->set_lease_expiry(expiry);
}

uint64_t Session::begin_update(proto::Mutation& mutation) {
  // Makes the leader ignore delayed copies of the abandoned mutations' updates.
  if (mutation.has_barrier()) mutation.mutable_cache_update();
  // A member that does not read has no lease, and nothing to gain.
  if (runtime_.get_time() < cache_expiry_) {
    proto::CacheUpdate update = plan_cache_update(mutation, cache_);
    if (!prefetches_updates_) update.clear_prefetched_keys();
    if (update.dropped_keys_size() + update.prefetched_keys_size() > 0) {
      dropped_keys_.begin_mutation(update);
      for (const proto::CacheKey& key : update.dropped_keys()) {
        drop_key(key, /*is_recall=*/false);
      }
      *mutation.mutable_cache_update() = std::move(update);
    }
  }
  if (mutation.has_cache_update()) {
    mutation.mutable_cache_update()->set_session_id(id_);
  }
  return dropped_keys_.get_clock();
}

void Session::end_update(const proto::CacheUpdate& update, uint64_t token,
                         proto::MetadataResponse* response) {
  dropped_keys_.end_mutation(update);
  if (response != nullptr) {
    store_prefetched_keys(std::move(*response->mutable_prefetched_keys()),
                          {update.session_id(), token});
  }
  dropped_keys_.reject_earlier_results(update);
}

SharedQueryResult Session::store_result(const proto::Query& query,
                                        proto::QueryResult result,
                                        RequestStart start,
                                        bool is_speculative) {
  const auto is_still_leased = [&](uint64_t inode_id, std::string_view name) {
    if (dropped_keys_.is_recalled_after(inode_id, name,
                                        result.notice_sequence())) {
      COUNT_EVENT("client.reply_overtaken");
      return false;
    }
    return dropped_keys_.is_cacheable(inode_id, name, start.clock);
  };
  const uint64_t inode_id = result.attributes().inode_id();
  result.set_is_entry_leased(
      result.is_entry_leased() &&
      (query.has_lookup()
           ? is_still_leased(query.lookup().parent_id(), query.lookup().name())
           : is_still_leased(inode_id, kPermissionKeyName)));
  result.set_is_inode_leased(result.is_inode_leased() &&
                             is_still_leased(inode_id, ""));
  SharedQueryResult shared =
      std::make_shared<proto::QueryResult>(std::move(result));
  if (shared->notice_sequence() < last_recall_sequence_) {
    COUNT_EVENT("client.reply_overtaken");
  } else if (id_ != 0 && id_ == start.session_id) {
    cache_.insert(query, shared, is_speculative);
  }
  return shared;
}

void Session::store_prefetched_keys(
    google::protobuf::RepeatedPtrField<proto::PrefetchedKey> keys,
    RequestStart start) {
  for (proto::PrefetchedKey& key : keys) {
    proto::Query query = make_key_query(key.key());
    if (key.is_listing()) {
      query.mutable_list_directory()->set_inode_id(key.key().inode_id());
    }
    store_result(query, std::move(*key.mutable_result()), start,
                 key.is_speculative());
  }
}

void Session::drop_key(const proto::CacheKey& key, bool is_recall) {
  if (key.name() == kSnapshotKeyName) {
    // Only a deletion recalls it, and only from the members that have read it.
    drop_all_keys();
    last_recall_sequence_ = processed_sequence_;
    metadata_.get_snapshot_inodes().remove_snapshot(key.inode_id());
    return;
  }
  if (is_recall) dropped_keys_.record_recall(key, processed_sequence_);
  if (cache_.erase(key) && is_recall) {
    COUNT_EVENT("client.speculative_result_recalled");
    cache_.get_prefetch_budget().record_unused_recall();
    unused_inode_ids_.push_back(key.inode_id());
  }
  for (CacheMirror* mirror : mirrors_) {
    mirror->drop_key(InodeId{key.inode_id()}, key.name());
  }
  if (observer_ != nullptr && !key.name().empty()) {
    observer_->end_lease(InodeId{key.inode_id()}, key.name(), is_recall);
  }
  if (external_cache_ != nullptr && key.name().empty()) {
    external_cache_->recall_inode(InodeId{key.inode_id()});
  }
}

bool Session::use_cache() {
  is_active_ = true;
  if (runtime_.get_time() < cache_expiry_) return metadata_.is_settled();
  if (id_ != 0) membership_.request_renewal();
  return false;
}

uint64_t Session::get_acknowledged_sequence() const {
  return changing_sequences_.empty() ? processed_sequence_
                                     : *changing_sequences_.begin() - 1;
}

void Session::start_change(const proto::Notice& notice) {
  const proto::Notice::InodeChange& change = notice.apply_change();
  // After the lease, the file can have been truncated again.
  const bool is_awaited = runtime_.get_time() < cache_expiry_;
  if (!change_handler_ ||
      (change.has_size() &&
       !(is_awaited && delegate_->is_open(InodeId{change.inode_id()})))) {
    return;
  }
  if (is_awaited) {
    changing_sequences_.insert(notice.sequence());
    change_deadline_ = cache_expiry_;
  }
  runtime_.spawn(apply_change(change, id_, notice.sequence()));
}

Task<void> Session::apply_change(proto::Notice::InodeChange change,
                                 uint64_t session_id, uint64_t sequence) {
  // The handler can query a directory's parent, which waits for the
  // acknowledgement of the preceding recall.
  if (change.has_uid()) runtime_.spawn(send_poll());
  co_await change_handler_(std::move(change));
  if (id_ == session_id) changing_sequences_.erase(sequence);
  change_applied_.notify_all();
}

Task<void> Session::run() {
  while (true) {
    Result<void> result = co_await membership_.wait_until_live(kNoDeadline);
    const Operation operation = membership_.begin_background_operation();
    if (!result.has_error() && id_ == 0) {
      result = co_await open_session(operation);
    } else if (!result.has_error()) {
      result = co_await poll(operation);
      // A poll returns at once while a notice is unacknowledged.
      while (!changing_sequences_.empty()) {
        const bool is_notified =
            co_await change_applied_.wait(change_deadline_);
        if (!is_notified) changing_sequences_.clear();
      }
    }
    if (result.has_error() &&
        !result.has_error(ErrorCode::kFailedPrecondition)) {
      co_await runtime_.sleep_for(20ms);
    }
  }
}

// The poll in run() may be waiting at the leader, so reports get their own.
// Only one is in flight, because each reply can repeat all open inodes.
Task<void> Session::run_closed_reporter() {
  while (true) {
    while (closed_inode_ids_.empty() && answered_sequence_ == 0)
      co_await inode_closed_.wait();
    co_await send_poll();
  }
}

Task<void> Session::send_poll() {
  std::ignore = co_await poll(membership_.begin_background_operation());
}

Task<Result<void>> Session::open_session(Operation operation) {
  proto::MetadataRequest request;
  proto::StartSession& start = *request.mutable_start_session();
  start.set_generation(to_integer(operation.generation));
  start.set_session_id(++last_requested_id_);
  const std::vector<uint64_t> inode_ids = delegate_->list_open_inodes();
  start.mutable_open_inode_ids()->Add(inode_ids.begin(), inode_ids.end());
  page_leases_.list_shared_leases(start);
  start.set_has_unlisted_creates(delegate_->has_unlisted_creates());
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
  poll.set_acknowledged_sequence(get_acknowledged_sequence());
  poll.set_has_unlisted_creates(delegate_->has_unlisted_creates());
  // If the request is lost, the leader asks about these inodes again.
  poll.mutable_closed_inode_ids()->Add(closed_inode_ids_.begin(),
                                       closed_inode_ids_.end());
  poll.set_answered_sequence(std::exchange(answered_sequence_, 0));
  closed_inode_ids_.clear();
  // Never repeated, because the leader can prefetch these inodes again.
  poll.mutable_unused_inode_ids()->Add(unused_inode_ids_.begin(),
                                       unused_inode_ids_.end());
  unused_inode_ids_.clear();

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
  // Covers a long poll and the longest round trip that sustains the lease. A
  // timeout would close the connection of the renewals too.
  Result<proto::MetadataResponse> response = co_await leader_.call_once(
      request, runtime_.get_time() + 3 * kMaxServerWait,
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
      for (const proto::CacheKey& key : notice.recall().keys()) {
        drop_key(key, /*is_recall=*/true);
      }
    } else if (notice.has_apply_change()) {
      start_change(notice);
    } else if (notice.has_recall_pages()) {
      page_leases_.handle_recall(notice.recall_pages());
    } else {
      delegate_->handle_notice(notice);
    }
  }
}

}  // namespace arenafs
