#include "net/channel.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_map.h>

#include "base/counter.h"
#include "base/identifiers.h"
#include "net/frame_writer.h"
#include "net/handshake.h"

namespace arenafs {
namespace {

constexpr Duration kConnectTimeout = 5s;
// Payloads queue for the link, and a timeout would make the caller add them to
// the queue again. So the timeout of a call with a payload restarts when an
// earlier one is answered, up to this multiple in all (journal/scale.md).
constexpr int kMaxTimeoutFactor = 8;

// One connection, from the attempt to open it until its failure. Its tasks and
// its calls share ownership. Calls wait only for their own condition, so no
// blocked connect or write delays their deadline.
class CallerConnection {
 public:
  CallerConnection(Runtime& runtime, std::string address)
      : runtime_(runtime), address_(std::move(address)), writer_(runtime) {}

  static Task<void> run_reader(std::shared_ptr<CallerConnection> self,
                               Credentials credentials) {
    Result<void> result = co_await self->open_stream(credentials);
    if (result.has_error(ErrorCode::kUnauthenticated)) {
      COUNT_EVENT("net.authentication_refused");
      self->close(ErrorCode::kUnauthenticated, result.get_error().message);
      co_return;
    }
    if (!result.has_error()) {
      self->is_established_ = true;
      self->runtime_.spawn(run_writer(self));
      result = co_await self->receive_replies();
    }
    if (!self->is_closed()) COUNT_EVENT("net.connection_failed");
    const bool is_handshake_error = self->stream_ && !self->is_established_;
    self->close(ErrorCode::kUnavailable,
                (is_handshake_error ? "cannot connect: handshake: " : "") +
                    result.get_error().message);
  }

  static Task<Result<Reply<Buffer>>> call(
      std::shared_ptr<CallerConnection> self, EncodedFrame frame,
      bool has_payload, TimePoint deadline, DeadlineExtension extension) {
    const uint64_t request_id = frame.request_id;
    const uint64_t initial_byte_count = self->get_received_byte_count();
    PendingCall pending_call(self->runtime_, has_payload);
    self->pending_calls_.emplace(request_id, &pending_call);
    const absl::Cleanup unregister = [&] {
      if (!pending_call.result) self->pending_calls_.erase(request_id);
    };
    self->writer_.enqueue_frame(std::move(frame));

    const TimePoint start_time =
        has_payload ? self->runtime_.get_time() : TimePoint();
    co_await pending_call.completed.wait(deadline);
    while (!pending_call.result) {
      TimePoint later_deadline = extension ? extension() : deadline;
      if (pending_call.restart_time) {
        const Duration timeout = deadline - start_time;
        later_deadline = std::max(
            later_deadline, std::min(*pending_call.restart_time + timeout,
                                     start_time + kMaxTimeoutFactor * timeout));
      }
      if (later_deadline <= self->runtime_.get_time()) break;
      co_await pending_call.completed.wait(later_deadline);
    }
    if (pending_call.result) co_return std::move(*pending_call.result);

    COUNT_EVENT("net.call_timeout");
    self->writer_.cancel_frame(request_id);
    if (self->get_received_byte_count() == initial_byte_count) {
      self->close(ErrorCode::kUnavailable, "the peer is unresponsive");
    }
    co_return make_error(ErrorCode::kTimeout, "call to {} timed out{}",
                         self->address_,
                         self->is_established_ ? "" : ": cannot connect");
  }

  bool is_closed() const { return writer_.is_stopped(); }

  TimePoint get_receive_time() const {
    return reader_ ? reader_->get_receive_time() : TimePoint::min();
  }

  void close(ErrorCode code, std::string_view reason) {
    writer_.stop();
    if (stream_) stream_->close();
    for (const auto& [request_id, pending_call] : pending_calls_) {
      pending_call->complete(
          make_error(code, "connection to {}: {}", address_, reason));
    }
    pending_calls_.clear();
  }

 private:
  struct PendingCall {
    PendingCall(Scheduler& scheduler, bool has_payload)
        : has_payload(has_payload), completed(scheduler) {}

    void complete(Result<Reply<Buffer>> outcome) {
      result.emplace(std::move(outcome));
      completed.notify_one();
    }

    const bool has_payload;
    std::optional<TimePoint> restart_time;
    std::optional<Result<Reply<Buffer>>> result;
    Condition completed;
  };

  static Task<void> run_writer(std::shared_ptr<CallerConnection> self) {
    const Result<void> result =
        co_await self->writer_.write_frames(*self->stream_);
    if (result.has_error()) {
      self->close(ErrorCode::kUnavailable, result.get_error().message);
    }
  }

  Task<Result<void>> open_stream(const Credentials& credentials) {
    CO_ASSIGN_OR_RETURN(stream_,
                        co_await runtime_.get_network().connect(
                            address_, runtime_.get_time() + kConnectTimeout));
    if (is_closed()) stream_->close();
    reader_.emplace(runtime_, *stream_);
    co_return co_await authenticate_server(runtime_, *stream_, *reader_,
                                           credentials);
  }

  // Returns only on failure.
  Task<Result<void>> receive_replies() {
    while (true) {
      CO_ASSIGN_OR_RETURN(ReceivedFrame frame, co_await reader_->read_frame());
      const auto position = pending_calls_.find(frame.header.request_id);
      // The call may have timed out.
      if (position == pending_calls_.end()) continue;
      if (position->second->has_payload) restart_timeouts(position->first);
      position->second->complete(decode_reply(std::move(frame)));
      pending_calls_.erase(position);
    }
  }

  void restart_timeouts(uint64_t answered_id) {
    const TimePoint now = runtime_.get_time();
    for (auto later = pending_calls_.upper_bound(answered_id);
         later != pending_calls_.end(); ++later) {
      if (later->second->has_payload) later->second->restart_time = now;
    }
  }

  uint64_t get_received_byte_count() const {
    return reader_ ? reader_->get_received_byte_count() : 0;
  }

  Runtime& runtime_;
  const std::string address_;
  std::unique_ptr<Stream> stream_;
  std::optional<FrameReader> reader_;
  // Whether the handshake has succeeded.
  bool is_established_ = false;
  FrameWriter writer_;
  absl::btree_map<uint64_t, PendingCall*> pending_calls_;
};

Task<Result<Reply<Buffer>>> fail_call(Error error) {
  co_return std::move(error);
}

}  // namespace

// Replaces a closed connection on demand.
class Channel::Implementation {
 public:
  Implementation(Runtime& runtime, Credentials credentials, std::string address)
      : runtime_(runtime),
        credentials_(std::move(credentials)),
        address_(std::move(address)) {}
  ~Implementation() { disconnect(); }

  // The task must be awaited before any other task runs.
  Task<Result<Reply<Buffer>>> call(ServiceId service_id, const Buffer& request,
                                   BufferList payload, PayloadMode payload_mode,
                                   TimePoint deadline,
                                   DeadlineExtension extension) {
    const Result<void> validity =
        check_frame_sizes(request.size(), get_total_size(payload));
    if (validity.has_error()) return fail_call(validity.get_error());
    if (deadline <= runtime_.get_time()) {
      return fail_call(make_error(ErrorCode::kTimeout,
                                  "deadline passed before the call to {}",
                                  address_));
    }
    std::shared_ptr<CallerConnection> connection = connect();
    const FrameHeader header{.service_id = to_integer(service_id),
                             .request_id = ++last_request_id_};
    const bool has_payload = !payload.empty();
    EncodedFrame frame =
        encode_frame(header, request.get_span(), std::move(payload));
    frame.payload_mode = payload_mode;
    return CallerConnection::call(std::move(connection), std::move(frame),
                                  has_payload, deadline, std::move(extension));
  }

  std::shared_ptr<CallerConnection> connect() {
    std::shared_ptr<CallerConnection> connection = connection_.lock();
    if (!connection || connection->is_closed()) {
      connection = std::make_shared<CallerConnection>(runtime_, address_);
      connection_ = connection;
      runtime_.spawn(CallerConnection::run_reader(connection, credentials_));
    }
    return connection;
  }

  TimePoint get_receive_time() const {
    const auto connection = connection_.lock();
    return connection ? connection->get_receive_time() : TimePoint::min();
  }

  void disconnect() {
    if (const auto connection = connection_.lock()) {
      connection->close(ErrorCode::kUnavailable, "closed by the caller");
    }
  }

 private:
  Runtime& runtime_;
  const Credentials credentials_;
  const std::string address_;
  // Weak, so that a failed connection releases its stream at once.
  std::weak_ptr<CallerConnection> connection_;
  uint64_t last_request_id_ = 0;
};

Channel::Channel(Runtime& runtime, Credentials credentials, std::string address)
    : implementation_(std::make_shared<Implementation>(
          runtime, std::move(credentials), std::move(address))) {}

Channel::~Channel() = default;

TimePoint Channel::get_receive_time() const {
  return implementation_->get_receive_time();
}

void Channel::connect() { implementation_->connect(); }

void Channel::disconnect() { implementation_->disconnect(); }

Task<Result<Reply<Buffer>>> Channel::call_serialized(
    ServiceId service_id, Buffer request, BufferList payload,
    PayloadMode payload_mode, TimePoint deadline, DeadlineExtension extension) {
  return implementation_->call(service_id, request, std::move(payload),
                               payload_mode, deadline, std::move(extension));
}

}  // namespace arenafs
