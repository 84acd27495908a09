#include "net/server.h"

#include <absl/container/btree_map.h>
#include <spdlog/spdlog.h>

#include <deque>
#include <list>

#include "base/counter.h"
#include "base/identifiers.h"
#include "net/connection_group.h"
#include "net/frame_writer.h"
#include "net/handshake.h"

namespace arenafs {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
// Beyond this count, a new connection evicts the oldest unauthenticated one.
constexpr size_t kMaxHandshakeCount = 4096;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kWarningInterval = 1s;

// The bytes of the running requests of all connections.
struct RequestBudget {
  explicit RequestBudget(Scheduler& scheduler) : available(scheduler) {}

  void release_bytes(uint64_t size) {
    used_size -= size;
    // In order of arrival. A woken connection can have nothing to send.
    if (used_size < limit / 2) {
      available.notify_all();
    } else if (used_size < limit) {
      available.notify_one();
    }
  }

  uint64_t limit = UINT64_MAX;
  uint64_t used_size = 0;
  Condition available;
};

// Shared by the connection's reader, its writer and its requests.
struct AcceptedConnection final : ServerConnection {
  AcceptedConnection(Scheduler& scheduler, const ServiceMap& services,
                     RequestBudget& budget, std::unique_ptr<Stream> accepted)
      : ServerConnection(scheduler, services),
        budget(budget),
        stream(std::move(accepted)),
        reader(scheduler, *stream),
        writer(scheduler),
        request_completed(scheduler) {}

  void send_reply(ServerCall&& call, EncodedFrame reply) override {
    writer.enqueue_frame(std::move(reply));
    flow_control.remove_request(call);
    budget.release_bytes(call.get_request_size());
    request_completed.notify_one();
    if (!writer.is_stopped() &&
        FlowControl::has_reply_overflow(writer.get_unsent_byte_count())) {
      close();
    }
  }

  void close() {
    writer.stop();
    if (stream != nullptr) stream->close();
    request_completed.notify_all();
  }

  RequestBudget& budget;
  // Null once a group has taken it.
  std::unique_ptr<Stream> stream;
  FrameReader reader;
  FrameWriter writer;
  FlowControl flow_control;
  Condition request_completed;
};

Task<void> write_replies(std::shared_ptr<AcceptedConnection> connection) {
  const Result<void> result =
      co_await connection->writer.write_frames(*connection->stream);
  if (result.has_error()) connection->close();
}

}  // namespace

class Server::Implementation {
 public:
  Implementation(Runtime& runtime, const Key& cluster_key,
                 std::string volume_id)
      : runtime_(runtime),
        cluster_key_(cluster_key),
        volume_id_(std::move(volume_id)) {}

  void add_service(ServiceId service_id, Handler<Buffer, Buffer> handler) {
    const bool is_new =
        services_.emplace(to_integer(service_id), Service{std::move(handler)})
            .second;
    CHECK(is_new, "service_id={} already has a handler", service_id);
  }

  void set_filter(ServiceId service_id,
                  std::function<void(ServerCall)> filter) {
    services_.at(to_integer(service_id)).filter = std::move(filter);
  }

  void group_connections(Role role) { grouped_role_ = role; }

  void limit_request_bytes(uint64_t size) { budget_.limit = size; }

  uint64_t get_delivered_size() const {
    uint64_t size = closed_delivered_size_;
    for (const auto& connection : connections_) {
      if (const auto open = connection.lock())
        size += open->stream->get_delivered_size();
    }
    return size;
  }

  Result<void> listen(const std::string& address) {
    ASSIGN_OR_RETURN(std::unique_ptr<Listener> listener,
                     runtime_.get_network().listen(address));
    runtime_.spawn(accept_connections(std::move(listener)));
    return {};
  }

 private:
  struct Handshake {
    TimePoint deadline;
    std::weak_ptr<AcceptedConnection> connection;
  };

  Task<void> accept_connections(std::unique_ptr<Listener> listener) {
    while (true) {
      Result<std::unique_ptr<Stream>> stream = co_await listener->accept();
      if (stream.has_error()) {
        COUNT_EVENT("net.accept_failed");
        log_warning(stream.get_error());
        co_await runtime_.sleep_for(kAcceptRetryDelay);
        continue;
      }
      runtime_.spawn(serve_connection(std::make_shared<AcceptedConnection>(
          runtime_, services_, budget_, std::move(stream.get_value()))));
    }
  }

  Task<void> serve_connection(std::shared_ptr<AcceptedConnection> connection) {
    Result<void> result = co_await authenticate(connection);
    if (!result.has_error() && connection->principal.role == grouped_role_) {
      result = move_to_group(*connection);
    } else if (!result.has_error()) {
      runtime_.spawn(write_replies(connection));
      const auto position = connections_.insert(connections_.end(), connection);
      result = co_await receive_requests(connection);
      closed_delivered_size_ += connection->stream->get_delivered_size();
      connections_.erase(position);
    }
    if (result.has_error()) report_error(result.get_error());
    connection->close();
  }

  Result<void> move_to_group(AcceptedConnection& connection) {
    if (groups_.size() < kGroupCount) {
      ASSIGN_OR_RETURN(std::unique_ptr<StreamSet> streams,
                       runtime_.get_network().make_stream_set());
      groups_.emplace_back(
          runtime_, services_, std::move(streams),
          std::bind_front(&Implementation::report_error, this));
    }
    return groups_[grouped_connection_count_++ % kGroupCount].add_connection(
        std::move(connection.stream), connection.principal,
        connection.reader.get_buffered_bytes());
  }

  Task<Result<void>> authenticate(
      std::shared_ptr<AcceptedConnection> connection) {
    if (handshakes_.size() >= kMaxHandshakeCount) abort_oldest_handshake();
    const uint64_t handshake_id = ++last_handshake_id_;
    handshakes_[handshake_id] = {runtime_.get_time() + kHandshakeTimeout,
                                 connection};
    if (!std::exchange(is_expiry_running_, true)) {
      runtime_.spawn(expire_handshakes());
    }
    Result<Principal> principal = co_await authenticate_caller(
        runtime_, *connection->stream, connection->reader, cluster_key_,
        volume_id_);
    handshakes_.erase(handshake_id);
    CO_ASSIGN_OR_RETURN(connection->principal, std::move(principal));
    co_return {};
  }

  Task<void> expire_handshakes() {
    while (!handshakes_.empty()) {
      const TimePoint deadline = handshakes_.begin()->second.deadline;
      if (deadline <= runtime_.get_time()) {
        abort_oldest_handshake();
      } else {
        co_await runtime_.sleep_until(deadline);
      }
    }
    is_expiry_running_ = false;
  }

  void abort_oldest_handshake() {
    COUNT_EVENT("net.handshake_aborted");
    handshakes_.begin()->second.connection.lock()->close();
    handshakes_.erase(handshakes_.begin());
  }

  static Task<Result<void>> receive_requests(
      std::shared_ptr<AcceptedConnection> connection) {
    FrameWriter& writer = connection->writer;
    while (!writer.is_stopped()) {
      if (FlowControl::has_reply_backlog(writer.get_unsent_byte_count())) {
        co_await writer.wait_for_progress();
      } else if (connection->flow_control.has_request_backlog()) {
        co_await connection->request_completed.wait();
      } else {
        CO_ASSIGN_OR_RETURN(ReceivedFrame frame,
                            co_await connection->reader.read_frame());
        const bool has_payload = !frame.payload.empty();
        ServerCall call(connection, std::move(frame));
        RequestBudget& budget = connection->budget;
        budget.used_size += call.get_request_size();
        connection->flow_control.add_request(call);
        std::move(call).dispatch_request();
        if (has_payload && budget.used_size >= budget.limit) {
          COUNT_EVENT("net.payload_backpressure");
          co_await budget.available.wait();
        }
      }
    }
    co_return {};
  }

  // `error` has ended a connection.
  void report_error(const Error& error) {
    if (error.code == ErrorCode::kUnavailable) return;
    COUNT_EVENT("net.connection_rejected");
    log_warning(error);
  }

  // Rate-limited, because any host can cause these errors.
  void log_warning(const Error& error) {
    const TimePoint now = runtime_.get_time();
    if (now < next_warning_time_) return;
    next_warning_time_ = now + kWarningInterval;
    spdlog::warn("rejected a connection: {}", error.message);
  }

  Runtime& runtime_;
  const Key cluster_key_;
  const std::string volume_id_;
  ServiceMap services_;
  RequestBudget budget_{runtime_};
  // Authenticated, and in no group.
  std::list<std::weak_ptr<AcceptedConnection>> connections_;
  uint64_t closed_delivered_size_ = 0;
  std::optional<Role> grouped_role_;
  std::deque<ConnectionGroup> groups_;
  uint64_t grouped_connection_count_ = 0;
  // In order of deadline.
  absl::btree_map<uint64_t, Handshake> handshakes_;
  uint64_t last_handshake_id_ = 0;
  bool is_expiry_running_ = false;
  TimePoint next_warning_time_ = TimePoint::min();
};

Server::Server(Runtime& runtime, const Key& cluster_key, std::string volume_id)
    : implementation_(std::make_unique<Implementation>(runtime, cluster_key,
                                                       std::move(volume_id))) {}

Server::~Server() = default;

Result<void> Server::listen(const std::string& address) {
  return implementation_->listen(address);
}

void Server::limit_request_bytes(uint64_t size) {
  implementation_->limit_request_bytes(size);
}

uint64_t Server::get_delivered_size() const {
  return implementation_->get_delivered_size();
}

void Server::group_connections(Role role) {
  implementation_->group_connections(role);
}

void Server::set_filter(ServiceId service_id,
                        std::function<void(ServerCall)> filter) {
  implementation_->set_filter(service_id, std::move(filter));
}

void Server::add_serialized_service(ServiceId service_id,
                                    Handler<Buffer, Buffer> handler) {
  implementation_->add_service(service_id, std::move(handler));
}

}  // namespace arenafs
