#include "client/array/array_client.h"

#include <spdlog/spdlog.h>

#include "base/counter.h"
#include "protocol/limits.h"
#include "protocol/lun_paths.h"
#include "protocol/priority.h"
#include "protocol/request_metrics.h"

namespace arenafs {
namespace {

constexpr uint64_t kBulkTransferSize = ServerConnections::kBulkTransferSize;
// Bounds the descriptors that no request has needed yet.
constexpr size_t kMaxPreconnectedServerCount = 256;
// Each connection can start a thread for its name's lookup. On a starved
// machine, hundreds at once would delay the renewal of the membership lease.
constexpr size_t kPreconnectionBatchSize = 8;
constexpr Duration kPreconnectionInterval = 5ms;
constexpr Duration kProbeInterval = 100ms;
// A probe only reads, so it cannot tell when a failing disk takes writes again.
constexpr Duration kDiskErrorDelay = 5s;
// A backlog that has not advanced for this long is stalled.
constexpr Duration kBacklogTimeout = 3s;
// On a slow array, it must also be idle for this multiple of a disk call.
constexpr int kStallRatio = 3;
constexpr Duration kStallCheckInterval = 500ms;
// A connection without a reply for this long is dead, even if its server
// answers on another one.
constexpr Duration kConnectionTimeout = 15s;
constexpr Duration kSlowServerPeriod = 300s;
// Of a write of 1 MiB.
constexpr Duration kMinLagDuration = 100ms;
constexpr int kLagRatio = 3;
constexpr Duration kReloadInterval = 250ms;
constexpr Duration kStallSuspicion = 750ms;

bool is_server_error(const Error& error) {
  return is_transport_error(error) || error.code == ErrorCode::kUnauthenticated;
}

}  // namespace

ArrayClient::ArrayClient(Runtime& runtime, const Config& config,
                         Credentials credentials, Membership& membership,
                         MetadataClient& metadata)
    : runtime_(runtime),
      credentials_(std::move(credentials)),
      membership_(membership),
      metadata_(metadata),
      addresses_(config.block_servers),
      max_backlog_wait_(config.timers.operation_timeout / 4 * 3),
      has_priority_(config.mount.has_priority) {
  if (has_priority_) runtime_.spawn(announce_priority());
}

Task<Result<Buffer>> ArrayClient::read_blocks(Operation operation,
                                              proto::ReadBlocks request) {
  const LunId lun_id = get_lun_id(request.ranges(0).address());
  uint64_t expected_size = 0;
  for (const proto::Range& range : request.ranges()) {
    expected_size += range.length();
  }
  request.set_generation(to_integer(operation.generation));
  request.set_has_priority(has_priority_);
  proto::BlockRequest envelope;
  *envelope.mutable_read() = std::move(request);
  operation.extend_deadline(get_queued_read_deadline(lun_id));
  while (true) {
    Result<Reply<proto::BlockResponse>> reply =
        co_await send_read(operation, lun_id, envelope);
    if (!reply.has_error()) {
      if (reply.get_value().payload.size() != expected_size) {
        co_return make_error(ErrorCode::kIoError,
                             "lun_id={} returned {} bytes, expected {}", lun_id,
                             reply.get_value().payload.size(), expected_size);
      }
      co_return std::move(reply.get_value().payload);
    }
    if (!is_transport_error(reply.get_error())) co_return reply.get_error();
    COUNT_EVENT("client.read_retried");
    envelope.mutable_read()->set_is_repetition(true);
    operation.extend_deadline(get_queued_read_deadline(lun_id));
    CO_RETURN_IF_ERROR(co_await membership_.wait_before_retry(operation));
  }
}

TimePoint ArrayClient::get_queued_read_deadline(LunId lun_id) const {
  if (queued_read_deadlines_.empty()) return TimePoint::min();
  const auto lun = luns_.find(lun_id);
  if (lun == luns_.end()) return TimePoint::min();
  const auto deadline = queued_read_deadlines_.find(lun->second.server_name());
  return deadline == queued_read_deadlines_.end() ? TimePoint::min()
                                                  : deadline->second;
}

Task<PathSelector::Response> ArrayClient::send_read(
    Operation operation, LunId lun_id, const proto::BlockRequest& request) {
  CO_ASSIGN_OR_RETURN(const proto::Lun* const lun,
                      co_await find_lun(operation, lun_id));
  // After a checksum mismatch, the owner's read is the most conclusive.
  if (lun->paths().empty() || request.read().bypasses_cache()) {
    PathSelector::Response response = co_await call(
        operation, lun_id, request, membership_.get_wait_deadline(operation));
    if (!response.has_error() || !is_transport_error(response.get_error()) ||
        lun->paths_size() < 2) {
      co_return std::move(response);
    }
  }
  PathSelector::Sender send = [this, operation, lun_id,
                               request](const proto::LunPath& path) mutable {
    operation.extend_deadline(get_queued_read_deadline(lun_id));
    return call(operation, lun_id, request,
                membership_.get_wait_deadline(operation), {}, {}, &path);
  };
  co_return co_await path_selector_.send_read(*lun, std::move(send));
}

Task<Result<WriteScheduler::Slot>> ArrayClient::acquire_write_slot(
    Operation operation, LunId lun_id, uint64_t size) {
  // Its writer waits for it, and it has a connection of its own.
  if (size < kBulkTransferSize) co_return WriteScheduler::Slot();
  CO_ASSIGN_OR_RETURN(const proto::Lun* const lun,
                      co_await find_lun(operation, lun_id));
  WriteScheduler::Slot slot =
      co_await writes_.acquire_slot(lun->server_name(), lun_id, size);
  if (slot.has_waited()) COUNT_EVENT("client.write_delayed");
  if (slot.has_waited() && is_avoided(lun_id)) {
    co_return make_error(ErrorCode::kUnavailable,
                         "lun_id={} has failed or is slow", lun_id);
  }
  co_return std::move(slot);
}

Task<Result<proto::BlockResponse>> ArrayClient::write_blocks(
    Operation operation, proto::WriteBlocks request, BufferList payload,
    WriteAttempt attempt) {
  CO_RETURN_IF_ERROR(co_await membership_.wait_for_lease(operation));
  const LunId lun_id = get_lun_id(request.address());
  request.set_generation(to_integer(operation.generation));
  proto::BlockRequest envelope;
  *envelope.mutable_write() = std::move(request);
  const Result<Reply<proto::BlockResponse>> reply = co_await call(
      operation, lun_id, envelope, runtime_.get_time() + attempt.timeout,
      std::move(payload), attempt);
  if (!reply.has_error()) co_return reply.get_value().message;
  co_await handle_write_error(lun_id, reply.get_error());
  co_return reply.get_error();
}

Task<Result<void>> ArrayClient::flush_lun(Operation operation, LunId lun_id,
                                          uint64_t incarnation,
                                          WriteAttempt attempt) {
  proto::BlockRequest request;
  request.mutable_flush()->set_generation(to_integer(operation.generation));
  request.mutable_flush()->set_lun_id(to_integer(lun_id));
  request.mutable_flush()->set_incarnation(incarnation);
  const Result<Reply<proto::BlockResponse>> reply =
      co_await call(operation, lun_id, request,
                    runtime_.get_time() + attempt.timeout, {}, attempt);
  if (!reply.has_error()) co_return {};
  co_await handle_write_error(lun_id, reply.get_error());
  co_return reply.get_error();
}

// Each silent server would otherwise cost an upload its next, doubled timeout.
Task<void> ArrayClient::handle_write_error(LunId lun_id, Error error) {
  const bool is_further_timeout = error.code == ErrorCode::kTimeout &&
                                  !suspended_luns_.empty() &&
                                  !suspended_luns_.contains(lun_id);
  suspend_lun(lun_id, error);
  if (error.code != ErrorCode::kTimeout) co_return;
  const TimePoint failure_time = runtime_.get_time();
  const Semaphore::Permit permit = co_await verification_mutex_.acquire();
  if (!is_further_timeout || verification_end_time_ >= failure_time) co_return;
  COUNT_EVENT("client.servers_verified");
  std::set<std::string> server_names;
  // A long disk call is no reason for a suspension: the whole array can be
  // slow.
  const auto probe_server = [this](LunId other_id) -> Task<void> {
    const auto backlog = co_await probe_backlog(other_id, kBacklogTimeout);
    if (backlog.has_error()) suspend_lun(other_id, backlog.get_error());
  };
  std::vector<Task<void>> probes;
  for (const auto& [other_id, lun] : luns_) {
    if (!suspended_luns_.contains(other_id) && !is_removed(other_id) &&
        server_names.insert(lun.server_name()).second) {
      probes.push_back(probe_server(other_id));
    }
  }
  co_await run_all(runtime_, std::move(probes));
  verification_end_time_ = runtime_.get_time();
}

Task<Result<Reply<proto::BlockResponse>>> ArrayClient::call(
    Operation operation, LunId lun_id, const proto::BlockRequest& request,
    TimePoint deadline, BufferList payload, WriteAttempt attempt,
    const proto::LunPath* path) {
  CO_RETURN_IF_ERROR(membership_.check_operation(operation));
  CO_ASSIGN_OR_RETURN(const proto::Lun* const lun,
                      co_await find_lun(operation, lun_id));
  const uint64_t transfer_size = request.read().ranges().empty()
                                     ? get_total_size(payload)
                                     : request.read().ranges(0).length();
  const TimePoint start_time = runtime_.get_time();
  // The server verifies the checksums of a write, and `payload` keeps its
  // bytes.
  const PayloadMode mode =
      !payload.empty() && transfer_size >= kBulkTransferSize
          ? PayloadMode::kByReference
          : PayloadMode::kCopy;
  const bool is_for_standby =
      path != nullptr && path->server_name() != lun->server_name();
  ProgressMonitor& monitor =
      is_for_standby ? get_standby_monitor(lun_id, path->server_name())
                     : get_monitor(lun_id);
  const std::string& address =
      is_for_standby ? addresses_.resolve_address(path->server_name(),
                                                  path->server_address())
                     : addresses_.resolve_address(lun->server_name(),
                                                  lun->server_address());
  ConnectionPool& pool =
      request.has_write() ? write_connections_ : connections_;
  ServerConnections::Transfer transfer(get_connections(pool, address),
                                       transfer_size);
  const Connection& connection = transfer.get_connection();
  if (transfer_size > 0) connect_owners(pool, transfer_size);
  std::optional<decltype(monitor.track_request())> tracking;
  DeadlineExtension extension;
  if (request.has_read() || request.has_write() || request.has_flush()) {
    tracking.emplace(monitor.track_request());
    extension = [&] {
      const TimePoint queue_deadline = request.has_read()
                                           ? get_queued_read_deadline(lun_id)
                                           : TimePoint::min();
      operation.extend_deadline(queue_deadline);
      return std::min(
          operation.deadline,
          request.has_read()
              ? std::min(
                    std::max(start_time + max_backlog_wait_, queue_deadline),
                    std::max(monitor.get_progress_time(),
                             connection.channel->get_receive_time()) +
                        kBacklogTimeout)
              : extend_write(lun_id,
                             request.has_write() ? &connection : nullptr,
                             start_time, attempt));
    };
  }
  Result<Reply<proto::BlockResponse>> reply =
      co_await connection.channel->call<proto::BlockResponse>(
          ServiceId::kBlock, request, deadline, payload, mode, extension);
  if (reply.has_error()) {
    membership_.observe_error(operation.generation, reply.get_error());
    const bool has_paths = !lun->paths().empty();
    if (is_server_error(reply.get_error())) {
      start_lun_reload();
      if (has_paths)
        reachability_.check_server(path != nullptr ? path->server_name()
                                                   : lun->server_name());
    } else if (has_paths && reply.has_error(ErrorCode::kIoError)) {
      start_lun_reload();
    }
  } else {
    transfer.record_reply();
    if (reply.get_value().message.is_standby() && !is_for_standby &&
        !lun->paths().empty()) {
      start_lun_reload();
    }
    if (request.has_write() && !attempt.is_failing())
      upload_progress_time_ = connection.last_reply_time;
    if (request.write().should_flush() || request.has_flush()) {
      disk_calls_[lun->server_name()].record_flush(
          connection.last_reply_time - start_time, connection.last_reply_time);
    }
    if (!is_for_standby) {
      latencies_.record_request(lun_id, request.has_write(), transfer_size,
                                runtime_.get_time() - start_time);
    }
    if (request.has_read() &&
        connection.last_reply_time - start_time >= max_backlog_wait_ / 3) {
      queued_read_deadlines_[lun->server_name()] =
          connection.last_reply_time + max_backlog_wait_ / 3 * 2;
    }
    if (request.has_read() && transfer_size < kBulkTransferSize) {
      read_delays_.record_read(connection.last_reply_time - start_time,
                               connection.last_reply_time);
    }
    record_request(request, transfer_size, runtime_.get_time() - start_time);
  }
  co_return std::move(reply);
}

TimePoint ArrayClient::extend_write(LunId lun_id, const Connection* connection,
                                    TimePoint start_time,
                                    WriteAttempt attempt) {
  const TimePoint now = runtime_.get_time();
  const ProgressMonitor& monitor = get_monitor(lun_id);
  TimePoint deadline = monitor.get_progress_time() + kBacklogTimeout;
  if (connection != nullptr) {
    const TimePoint link_deadline =
        std::min(monitor.get_no_backlog_time() + kBacklogTimeout,
                 std::max(start_time, connection->last_reply_time) +
                     std::max(kConnectionTimeout, attempt.timeout));
    deadline = std::max(deadline, link_deadline);
  }
  if (deadline <= now) {
    // The wait for a long disk call is no progress. It requires a server that
    // answers probes.
    return std::min({monitor.get_progress_time() +
                         compute_stall_timeout(luns_.at(lun_id).server_name()),
                     monitor.get_backlog_time() + kBacklogTimeout,
                     now + kStallCheckInterval});
  }
  if (!attempt.is_failing()) upload_progress_time_ = now;
  if (now - start_time >= max_backlog_wait_ / 3) {
    slow_server_expiries_[luns_.at(lun_id).server_name()] =
        now + kSlowServerPeriod;
  }
  // A resend to a server that is as slow would only lengthen the queues.
  if (attempt.failure_count > 1 || !has_fast_server()) return deadline;
  return std::min(deadline, start_time + max_backlog_wait_);
}

// A resend helps only if some server can have shorter disk calls.
Duration ArrayClient::compute_stall_timeout(const std::string& server_name) {
  const TimePoint now = runtime_.get_time();
  std::optional<Duration> min_duration;
  for (const auto& [lun_id, lun] : luns_) {
    if (is_removed(lun_id) || lun.server_name() == server_name) continue;
    const DiskCallMeter& meter = disk_calls_[lun.server_name()];
    const Duration duration = std::max(meter.get_completed_call_duration(now),
                                       meter.get_running_call_duration(now));
    if (duration == Duration() && suspended_luns_.contains(lun_id)) continue;
    min_duration = std::min(min_duration.value_or(duration), duration);
  }
  // Without another server, the write would go to another LUN of this one.
  const Duration call_duration = min_duration.value_or(
      disk_calls_[server_name].get_completed_call_duration(now));
  return std::max(kBacklogTimeout, std::min(kStallRatio * call_duration,
                                            max_backlog_wait_ / 3 * 2));
}

bool ArrayClient::has_fast_server() const {
  return std::ranges::any_of(luns_, [this](const auto& entry) {
    const auto expiry = slow_server_expiries_.find(entry.second.server_name());
    return !suspended_luns_.contains(entry.first) &&
           !removed_luns_.contains(entry.first) &&
           (expiry == slow_server_expiries_.end() ||
            expiry->second <= runtime_.get_time());
  });
}

std::vector<LunId> ArrayClient::list_avoided_luns() const {
  std::vector<LunId> lun_ids;
  for (const auto& [lun_id, lun] : luns_) {
    if (is_avoided(lun_id)) lun_ids.push_back(lun_id);
  }
  return lun_ids;
}

uint64_t ArrayClient::get_window_size(LunId lun_id) const {
  const auto lun = luns_.find(lun_id);
  return lun == luns_.end()
             ? TransferWindow::kInitialLimit
             : writes_.get_window_size(lun->second.server_name());
}

Duration ArrayClient::estimate_write_duration(LunId lun_id,
                                              uint64_t unwritten_size) const {
  const auto lun = luns_.find(lun_id);
  return writes_.estimate_duration(
      lun == luns_.end() ? std::string_view() : lun->second.server_name(),
      unwritten_size);
}

bool ArrayClient::is_server_lagging(LunId lun_id) const {
  return estimate_write_duration(lun_id, kMiB) >
         std::max(kMinLagDuration, kLagRatio * writes_.estimate_duration(
                                                   /*server_name=*/{}, kMiB));
}

bool ArrayClient::have_same_server(LunId lun_id, LunId other_id) const {
  const auto lun = luns_.find(lun_id);
  const auto other = luns_.find(other_id);
  return lun_id == other_id ||
         (lun != luns_.end() && other != luns_.end() &&
          lun->second.server_name() == other->second.server_name());
}

std::vector<LunId> ArrayClient::list_luns() const {
  std::vector<LunId> lun_ids;
  lun_ids.reserve(luns_.size());
  for (const auto& [lun_id, lun] : luns_) lun_ids.push_back(lun_id);
  return lun_ids;
}

Task<void> ArrayClient::report_slow_lun(LunId lun_id, Duration period) {
  proto::BlockRequest request;
  request.set_probe_lun_id(to_integer(lun_id));
  request.set_avoidance_period_ms(static_cast<uint32_t>(period / 1ms));
  std::ignore = co_await call(membership_.begin_background_operation(), lun_id,
                              request, runtime_.get_time() + max_backlog_wait_);
}

void ArrayClient::leave_slow_server(const std::string& server_name,
                                    Duration period) {
  COUNT_EVENT("client.slow_server_left");
  for (const auto& [lun_id, lun] : luns_) {
    if (lun.server_name() != server_name ||
        writes_.is_lun_fast(server_name, lun_id)) {
      continue;
    }
    spdlog::warn("lun_id={} on {} is slow, so writes go to other LUNs", lun_id,
                 server_name);
    avoidance_expiries_[lun_id] = runtime_.get_time() + period;
    runtime_.spawn(report_slow_lun(lun_id, period));
  }
}

void ArrayClient::abandon_writes(const std::string& server_name) {
  const proto::Lun* slow_lun = nullptr;
  for (const auto& [lun_id, lun] : luns_) {
    if (lun.server_name() != server_name) continue;
    if (!is_slow(lun_id)) return;
    slow_lun = &lun;
  }
  // If all disk calls are long, the rates have too few samples.
  if (slow_lun == nullptr ||
      compute_stall_timeout(server_name) > kBacklogTimeout)
    return;
  COUNT_EVENT("client.stuck_writes_abandoned");
  get_owner_connections(write_connections_, *slow_lun).disconnect();
}

bool ArrayClient::is_slow(LunId lun_id) const {
  const auto expiry = avoidance_expiries_.find(lun_id);
  return expiry != avoidance_expiries_.end() &&
         runtime_.get_time() < expiry->second;
}

bool ArrayClient::is_avoided(LunId lun_id) const {
  return suspended_luns_.contains(lun_id) || is_slow(lun_id);
}

void ArrayClient::accept_slow_luns() {
  if (!avoidance_expiries_.empty()) writes_.accept_slow_servers();
  avoidance_expiries_.clear();
}

Task<Result<const proto::Lun*>> ArrayClient::find_lun(Operation operation,
                                                      LunId lun_id) {
  if (!luns_.contains(lun_id) || removed_luns_.contains(lun_id))
    CO_RETURN_IF_ERROR(co_await load_luns(operation));
  const auto lun = luns_.find(lun_id);
  // After this error, a reader fetches its extent map again.
  if (lun == luns_.end() || removed_luns_.contains(lun_id)) {
    co_return make_error(ErrorCode::kIoError, "unknown lun_id={}", lun_id);
  }
  co_return &lun->second;
}

Task<Result<void>> ArrayClient::load_luns(Operation operation) {
  proto::Query query;
  query.mutable_list_luns();
  CO_ASSIGN_OR_RETURN(const proto::QueryResult result,
                      co_await metadata_.run_query(operation, query));
  for (const auto& [lun_id, lun] : luns_) removed_luns_.insert(lun_id);
  for (const proto::Lun& lun : result.luns()) {
    removed_luns_.erase(LunId{lun.lun_id()});
    addresses_.forget_addresses(lun.server_name(), lun.former_addresses());
    const proto::Lun previous = std::exchange(luns_[LunId{lun.lun_id()}], lun);
    if (!previous.paths().empty() &&
        previous.server_name() != lun.server_name()) {
      COUNT_EVENT("client.lun_moved");
      avoidance_expiries_.erase(LunId{lun.lun_id()});
      get_owner_connections(connections_, previous).disconnect();
      get_owner_connections(write_connections_, previous).disconnect();
    }
  }
  co_return {};
}

const std::shared_ptr<ServerConnections>& ArrayClient::get_connections(
    ConnectionPool& pool, const std::string& address) {
  std::shared_ptr<ServerConnections>& connections = pool.servers[address];
  if (!connections) {
    connections =
        std::make_shared<ServerConnections>(runtime_, credentials_, address);
  }
  return connections;
}

ServerConnections& ArrayClient::get_owner_connections(ConnectionPool& pool,
                                                      const proto::Lun& lun) {
  return *get_connections(pool, addresses_.resolve_address(
                                    lun.server_name(), lun.server_address()));
}

void ArrayClient::connect_owners(ConnectionPool& pool, uint64_t transfer_size) {
  if (!std::exchange(transfer_size < kBulkTransferSize
                         ? pool.has_small_connections
                         : pool.has_bulk_connections,
                     true)) {
    runtime_.spawn(open_owner_connections(pool, transfer_size));
  }
}

Task<void> ArrayClient::open_owner_connections(ConnectionPool& pool,
                                               uint64_t transfer_size) {
  std::set<std::string> server_names;
  for (const LunId lun_id : list_luns()) {
    if (server_names.size() == kMaxPreconnectedServerCount) break;
    const auto lun = luns_.find(lun_id);
    if (lun == luns_.end() || is_removed(lun_id) ||
        !server_names.insert(lun->second.server_name()).second) {
      continue;
    }
    get_owner_connections(pool, lun->second).connect(transfer_size);
    if (server_names.size() % kPreconnectionBatchSize == 0)
      co_await runtime_.sleep_for(kPreconnectionInterval);
  }
}

void ArrayClient::start_lun_reload() {
  if (!std::exchange(is_reloading_luns_, true)) runtime_.spawn(reload_luns());
}

Task<void> ArrayClient::poll_routes(std::weak_ptr<void> probe,
                                    std::string server_name) {
  while (true) {
    co_await runtime_.sleep_for(kProbeInterval);
    if (probe.expired()) co_return;
    start_lun_reload();
    reachability_.check_server(server_name);
  }
}

Task<void> ArrayClient::wait_for_new_route(LunId lun_id, Duration duration) {
  const TimePoint end_time = runtime_.get_time() + duration;
  const proto::Lun& lun = luns_.at(lun_id);
  const uint64_t incarnation = lun.incarnation();
  while (!lun.paths().empty() && runtime_.get_time() < end_time) {
    start_lun_reload();
    co_await runtime_.sleep_for(kProbeInterval);
    if (lun.incarnation() != incarnation) co_return;
  }
  co_await runtime_.sleep_until(end_time);
}

std::optional<ReachabilityMonitor::Target> ArrayClient::find_probe_target(
    const std::string& server_name) {
  for (const auto& [lun_id, lun] : luns_) {
    if (removed_luns_.contains(lun_id) || lun.paths_size() < 2 ||
        find_lun_path(lun, server_name) == nullptr) {
      continue;
    }
    ReachabilityMonitor::Target target{.lun_id = lun_id,
                                       .receive_time = TimePoint::min()};
    for (const proto::LunPath& path : lun.paths()) {
      (path.server_name() == server_name
           ? target.address
           : target.other_addresses.emplace_back()) =
          addresses_.resolve_address(path.server_name(), path.server_address());
    }
    target.receive_time = std::max(
        get_connections(connections_, target.address)->get_receive_time(),
        get_connections(write_connections_, target.address)
            ->get_receive_time());
    return target;
  }
  return std::nullopt;
}

Task<void> ArrayClient::reload_luns() {
  COUNT_EVENT("client.luns_reloaded");
  std::ignore = co_await load_luns(membership_.begin_background_operation());
  co_await runtime_.sleep_for(kReloadInterval);
  is_reloading_luns_ = false;
}

ProgressMonitor& ArrayClient::get_monitor(LunId lun_id) {
  // A timeout can close the connection, so it must not precede those of the
  // requests that share it.
  const auto probe = [this, lun_id] {
    return probe_backlog(lun_id, max_backlog_wait_,
                         /*has_overdue_request=*/true);
  };
  return monitors_.try_emplace(lun_id, runtime_, probe).first->second;
}

ProgressMonitor& ArrayClient::get_standby_monitor(
    LunId lun_id, const std::string& server_name) {
  const auto probe = [this, lun_id, server_name] {
    return probe_backlog(lun_id, max_backlog_wait_,
                         /*has_overdue_request=*/false, server_name);
  };
  return standby_monitors_.try_emplace({lun_id, server_name}, runtime_, probe)
      .first->second;
}

Task<Result<std::optional<Duration>>> ArrayClient::probe_backlog(
    LunId lun_id, Duration timeout, bool has_overdue_request,
    std::string standby_name) {
  proto::BlockRequest request;
  request.set_has_overdue_request(has_overdue_request);
  request.set_probe_lun_id(to_integer(lun_id));
  const auto lifetime = std::make_shared<bool>();
  const bool has_paths =
      luns_.contains(lun_id) && !luns_.at(lun_id).paths().empty();
  std::optional<proto::LunPath> standby;
  if (!standby_name.empty()) {
    const proto::LunPath* path = find_lun_path(luns_.at(lun_id), standby_name);
    if (path == nullptr)
      co_return Error{ErrorCode::kUnavailable,
                      "the standby has left the route"};
    standby = *path;
  }
  if (has_paths) {
    runtime_.spawn(poll_routes(
        lifetime, standby ? standby_name : luns_.at(lun_id).server_name()));
  }
  const proto::LunPath* const path = standby ? &*standby : nullptr;
  const Result<Reply<proto::BlockResponse>> reply =
      co_await call(membership_.begin_background_operation(), lun_id, request,
                    runtime_.get_time() + timeout, {}, {}, path);
  if (reply.has_error()) co_return reply.get_error();
  const proto::BlockResponse& response = reply.get_value().message;
  std::optional<Duration> idle_duration;
  if (response.has_backlog_idle_ms()) {
    idle_duration = 1ms * response.backlog_idle_ms();
    // A stalled disk loses its LUN, which can happen before the next probe.
    if (has_paths && *idle_duration >= kStallSuspicion)
      runtime_.spawn(wait_for_new_route(lun_id, kStallSuspicion));
  }
  if (!standby) {
    disk_calls_[luns_.at(lun_id).server_name()].record_probe(
        lun_id, idle_duration.value_or(Duration()), runtime_.get_time());
  }
  co_return idle_duration;
}

Task<bool> ArrayClient::verify_lun(LunId lun_id) {
  const Result<std::optional<Duration>> backlog =
      co_await probe_backlog(lun_id, kBacklogTimeout);
  if (backlog.has_error()) {
    suspend_lun(lun_id, backlog.get_error());
  } else if (backlog.get_value().value_or(Duration()) >= kBacklogTimeout) {
    suspend_lun(lun_id, {ErrorCode::kIoError, "its disk is stalled"});
  }
  co_return !suspended_luns_.contains(lun_id);
}

void ArrayClient::record_durable_extent(uint64_t length) {
  if (length >= kMiB)
    upload_progress_time_ = durable_extent_time_ = runtime_.get_time();
}

Error ArrayClient::explain_write_error(Error error) const {
  if (error.code != ErrorCode::kTimeout || !lacks_backing_storage()) {
    return error;
  }
  return make_error(ErrorCode::kNoSpace,
                    "the storage that backs a LUN is full: {}", error.message);
}

void ArrayClient::suspend_lun(LunId lun_id, const Error& error) {
  if (error.code == ErrorCode::kNoSpace) {
    // Outlasts the suspension, after which a write is tried again.
    no_space_expiry_ = runtime_.get_time() + 3 * kDiskErrorDelay;
  }
  const bool is_disk_error =
      error.code == ErrorCode::kIoError || error.code == ErrorCode::kNoSpace;
  if (!luns_.contains(lun_id) || (!is_disk_error && !is_server_error(error))) {
    return;
  }
  for (const auto& [other_id, other] : luns_) {
    const bool is_affected =
        other_id == lun_id ||
        (is_server_error(error) &&
         other.server_name() == luns_.at(lun_id).server_name());
    if (is_affected && suspended_luns_.insert(other_id).second) {
      COUNT_EVENT("client.lun_suspended");
      spdlog::warn("lun_id={} takes no writes: {}", other_id, error.message);
      runtime_.spawn(
          probe_lun(other_id, is_disk_error ? kDiskErrorDelay : Duration{}));
    }
  }
  // A slow LUN is better than none.
  if (list_avoided_luns().size() == luns_.size()) avoidance_expiries_.clear();
}

Task<Result<Reply<proto::BlockResponse>>> ArrayClient::read_first_block(
    LunId lun_id) {
  const Operation operation = membership_.begin_background_operation();
  proto::BlockRequest request;
  request.mutable_read()->set_generation(to_integer(operation.generation));
  request.mutable_read()->set_has_priority(has_priority_);
  proto::Range& range = *request.mutable_read()->add_ranges();
  range.set_address(
      make_address(lun_id, luns_.at(lun_id).first_arena_offset()));
  range.set_length(kBlockSize);
  co_return co_await call(operation, lun_id, request,
                          runtime_.get_time() + 2 * kMaxServerWait);
}

Task<void> ArrayClient::announce_priority() {
  while (true) {
    const TimePoint next_time =
        runtime_.get_time() + kPriorityAnnouncementInterval;
    if (membership_.is_live()) {
      std::ignore =
          co_await load_luns(membership_.begin_background_operation());
      std::vector<Task<Result<Reply<proto::BlockResponse>>>> reads;
      for (const auto& [lun_id, lun] : luns_)
        reads.push_back(read_first_block(lun_id));
      std::ignore = co_await collect_all(runtime_, std::move(reads));
    }
    co_await runtime_.sleep_until(next_time);
  }
}

Task<void> ArrayClient::probe_lun(LunId lun_id, Duration delay) {
  co_await wait_for_new_route(lun_id, delay);
  while (true) {
    co_await runtime_.sleep_for(kProbeInterval);
    const Result<Reply<proto::BlockResponse>> reply =
        co_await read_first_block(lun_id);
    if (removed_luns_.contains(lun_id)) break;
    // A LUN whose sync hangs still answers reads.
    const Result<std::optional<Duration>> backlog =
        co_await probe_backlog(lun_id, 2 * kMaxServerWait);
    if (backlog.has_error() ||
        backlog.get_value().value_or(Duration()) >= kMaxServerWait) {
      continue;
    }
    // A damaged first block must not exclude the whole LUN for ever, nor a
    // read that times out in a backlog that advances.
    if (!reply.has_error() || reply.has_error(ErrorCode::kIoError) ||
        (reply.has_error(ErrorCode::kTimeout) && backlog.get_value())) {
      break;
    }
  }
  spdlog::info("lun_id={} takes writes again", lun_id);
  suspended_luns_.erase(lun_id);
}

}  // namespace arenafs
