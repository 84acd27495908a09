#include "net/server.h"

#include <absl/container/btree_map.h>
#include <spdlog/spdlog.h>

#include <map>

#include "base/counter.h"
#include "base/identifiers.h"
#include "net/frame_writer.h"
#include "net/handshake.h"
#include "net/round_robin.h"

namespace arenafs {
namespace {

constexpr Duration kHandshakeTimeout = 5s;
// Beyond this count, a new connection evicts the oldest unauthenticated one.
constexpr size_t kMaxHandshakeCount = 4096;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr Duration kWarningInterval = 1s;

// At any of these limits, a connection's requests stay in the stream.
constexpr uint64_t kMaxActiveRequestCount = 8192;
constexpr uint64_t kMaxActiveRequestBytes = 64 * kMiB;
constexpr uint64_t kMaxUnsentReplyBytes = 32 * kMiB;
// Admitted requests can still add replies. This many close the connection.
constexpr uint64_t kReplyOverflowBytes = 512 * kMiB;

struct Service {
  Server::Handler<Buffer, Buffer> handler;
  std::function<void(ServerCall)> filter;
};
// Running requests refer to the elements.
using ServiceMap = std::map<uint16_t, Service>;

}  // namespace

// Shared by the connection's reader, its writer and its requests.
struct AcceptedConnection {
  AcceptedConnection(Scheduler& scheduler, const ServiceMap& services,
                     std::unique_ptr<Stream> accepted)
      : scheduler(scheduler),
        services(services),
        stream(std::move(accepted)),
        reader(scheduler, *stream),
        writer(scheduler),
        request_completed(scheduler) {}

  void close() {
    writer.stop();
    stream->close();
    request_completed.notify_all();
  }

  Scheduler& scheduler;
  const ServiceMap& services;
  std::unique_ptr<Stream> stream;
  FrameReader reader;
  FrameWriter writer;
  Principal principal;
  uint64_t active_request_count = 0;
  uint64_t active_request_bytes = 0;
  Condition request_completed;
  bool is_bulk = false;
};

namespace {

Task<void> write_replies(std::shared_ptr<AcceptedConnection> connection) {
  const Result<void> result =
      co_await connection->writer.write_frames(*connection->stream);
  if (result.has_error()) connection->close();
}

EncodedFrame encode_reply(uint64_t request_id, Result<Reply<Buffer>> result) {
  if (result.has_error()) {
    return encode_error_frame(request_id, result.get_error());
  }
  Reply<Buffer>& reply = result.get_value();
  const Result<void> validity =
      check_frame_sizes(reply.message.size(), reply.payload.size());
  if (validity.has_error()) {
    return encode_error_frame(request_id, validity.get_error());
  }
  BufferList payload;
  if (!reply.payload.empty()) payload.push_back(std::move(reply.payload));
  return encode_frame({.request_id = request_id}, reply.message.get_span(),
                      std::move(payload), std::move(reply.pinned_payload));
}

}  // namespace

const Principal& ServerCall::get_principal() const {
  return connection_->principal;
}

void ServerCall::mark_as_bulk() { connection_->is_bulk = true; }

void ServerCall::send_reply(EncodedFrame reply) && {
  AcceptedConnection& connection = *connection_;
  connection.writer.enqueue_frame(std::move(reply));
  --connection.active_request_count;
  connection.active_request_bytes -=
      frame_.header.message_size + frame_.header.payload_size;
  connection.request_completed.notify_one();
  if (!connection.writer.is_stopped() &&
      connection.writer.get_unsent_byte_count() >= kReplyOverflowBytes) {
    COUNT_EVENT("net.reply_overflow");
    connection.close();
  }
}

void ServerCall::run_handler() && {
  Scheduler& scheduler = connection_->scheduler;
  scheduler.spawn(serve_request(std::move(*this)));
}

Task<void> ServerCall::serve_request(ServerCall call) {
  ReceivedFrame& frame = call.frame_;
  const ServiceMap& services = call.connection_->services;
  const auto service = services.find(frame.header.service_id);
  if (service == services.end()) {
    EncodedFrame refusal = encode_error_frame(
        call.get_request_id(),
        make_error(ErrorCode::kNotSupported, "the server has no service_id={}",
                   frame.header.service_id));
    std::move(call).send_reply(std::move(refusal));
    co_return;
  }
  Result<Reply<Buffer>> result = co_await service->second.handler(
      call.get_principal(), std::move(frame.message), std::move(frame.payload));
  EncodedFrame reply = encode_reply(call.get_request_id(), std::move(result));
  std::move(call).send_reply(std::move(reply));
}

class Server::Implementation {
 public:
  Implementation(Runtime& runtime, const Key& cluster_key,
                 std::string volume_id)
      : runtime_(runtime),
        cluster_key_(cluster_key),
        volume_id_(std::move(volume_id)),
        bulk_turns_(runtime) {}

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
          runtime_, services_, std::move(stream.get_value()))));
    }
  }

  Task<void> serve_connection(std::shared_ptr<AcceptedConnection> connection) {
    Result<void> result = co_await authenticate(connection);
    if (!result.has_error()) {
      runtime_.spawn(write_replies(connection));
      result = co_await receive_requests(connection);
    }
    if (result.has_error() && !result.has_error(ErrorCode::kUnavailable)) {
      COUNT_EVENT("net.connection_rejected");
      log_warning(result.get_error());
    }
    connection->close();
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

  Task<Result<void>> receive_requests(
      std::shared_ptr<AcceptedConnection> connection) {
    uint64_t pass = 0;
    while (!connection->writer.is_stopped()) {
      if (connection->writer.get_unsent_byte_count() >= kMaxUnsentReplyBytes) {
        COUNT_EVENT("net.reply_backpressure");
        co_await connection->writer.wait_for_progress();
      } else if (connection->active_request_count >= kMaxActiveRequestCount ||
                 connection->active_request_bytes >= kMaxActiveRequestBytes) {
        COUNT_EVENT("net.request_backpressure");
        co_await connection->request_completed.wait();
      } else {
        CO_ASSIGN_OR_RETURN(ReceivedFrame frame,
                            co_await connection->reader.read_frame());
        if (connection->is_bulk && pass != bulk_turns_.get_pass()) {
          if (!bulk_turns_.try_take_turn()) {
            co_await bulk_turns_.wait_for_turn();
          }
          pass = bulk_turns_.get_pass();
        }
        start_request(connection, std::move(frame));
      }
    }
    co_return {};
  }

  void start_request(const std::shared_ptr<AcceptedConnection>& connection,
                     ReceivedFrame frame) {
    ++connection->active_request_count;
    connection->active_request_bytes +=
        frame.message.size() + frame.payload.size();
    const auto service = services_.find(frame.header.service_id);
    ServerCall call(connection, std::move(frame));
    if (service != services_.end() && service->second.filter) {
      service->second.filter(std::move(call));
    } else {
      std::move(call).run_handler();
    }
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
  RoundRobin bulk_turns_;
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

void Server::set_filter(ServiceId service_id,
                        std::function<void(ServerCall)> filter) {
  implementation_->set_filter(service_id, std::move(filter));
}

void Server::add_serialized_service(ServiceId service_id,
                                    Handler<Buffer, Buffer> handler) {
  implementation_->add_service(service_id, std::move(handler));
}

}  // namespace arenafs
