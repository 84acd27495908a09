#include "net/connection_group.h"

#include <atomic>

#include "base/prefetch.h"
#include "net/frame_stream.h"

namespace arenafs {
namespace {

// The share of one request or reply in the duration of an exchange.
constexpr Duration kFrameDuration = 5us;
constexpr size_t kPrefetchDistance = 4;

}  // namespace

class ConnectionGroup::Connection final
    : public ServerConnection,
      public std::enable_shared_from_this<Connection> {
 public:
  Connection(ConnectionGroup& group, uint64_t stream_id)
      : ServerConnection(group.runtime_, group.services_),
        group(group),
        stream_id(stream_id) {}

  void send_reply(ServerCall&& call, EncodedFrame reply) override {
    CHECK(reply.pinned_payload == nullptr);
    std::string& bytes = group.next_outbox_.reply_bytes;
    const size_t offset = bytes.size();
    bytes += to_string_view(reply.prefix.get_span());
    for (const Buffer& buffer : reply.payload) {
      bytes += to_string_view(buffer.get_span());
    }
    prefetch_spare_capacity(bytes);
    queue_reply({std::move(call), nullptr, bytes.size() - offset});
  }

  void send_deferred_reply(ServerCall&& call,
                           std::unique_ptr<DeferredReply> reply) override {
    queue_reply({std::move(call), std::move(reply)});
  }

  void mark_as_bulk() override {
    if (!is_bulk) is_bulk = true;
  }

  ConnectionGroup& group;
  const uint64_t stream_id;
  std::atomic<bool> is_bulk = false;

  // Only an exchange accesses the following members. `stream` is empty once the
  // connection is closed.
  ABSL_CACHELINE_ALIGNED std::optional<FrameStream> stream;
  FlowControl flow_control;
  bool is_queued = false;
  bool has_new_reply = false;

 private:
  void queue_reply(QueuedReply&& reply) {
    std::vector<QueuedReply>& replies = group.next_outbox_.replies;
    if (replies.empty()) group.streams_->notify();
    replies.push_back(std::move(reply));
    prefetch_spare_capacity(replies);
  }
};

ConnectionGroup::ConnectionGroup(Runtime& runtime, const ServiceMap& services,
                                 std::unique_ptr<StreamSet> streams,
                                 ErrorHandler handle_error)
    : runtime_(runtime),
      services_(services),
      streams_(std::move(streams)),
      handle_error_(std::move(handle_error)) {
  runtime.spawn(run_exchanges());
}

// A ServerCall can keep its connection beyond the lifetime of `streams_`.
ConnectionGroup::~ConnectionGroup() {
  for (const auto& [stream_id, connection] : connections_) {
    connection->stream.reset();
  }
}

Result<void> ConnectionGroup::add_connection(std::unique_ptr<Stream> stream,
                                             Principal principal,
                                             ByteSpan received_bytes) {
  auto connection = std::make_shared<Connection>(*this, ++last_stream_id_);
  ASSIGN_OR_RETURN(std::unique_ptr<NonBlockingStream> added,
                   streams_->add_stream(std::move(stream), last_stream_id_));
  connection->principal = std::move(principal);
  connection->stream.emplace(std::move(added), received_bytes);
  next_outbox_.added_connections.push_back(std::move(connection));
  streams_->notify();
  return {};
}

Task<void> ConnectionGroup::run_exchanges() {
  const auto run_exchange = [this] {
    send_replies();
    handle_events();
    receive_requests(priority_queue_, /*request_limit=*/SIZE_MAX);
    receive_requests(bulk_queue_, received_calls_.size() + kBulkRequestLimit);
  };
  size_t request_count = 0;
  while (true) {
    if (priority_queue_.empty() && bulk_queue_.empty()) {
      co_await streams_->wait_for_event();
    }
    std::swap(outbox_, next_outbox_);
    co_await runtime_.run_in_parallel(
        kFrameDuration * (outbox_.replies.size() + request_count),
        run_exchange);
    request_count = received_calls_.size();
    dispatch_requests();
    // The replies of the handlers then share the next exchange.
    co_await runtime_.yield();
  }
}

void ConnectionGroup::dispatch_requests() {
  for (const Error& error : std::exchange(errors_, {})) handle_error_(error);
  for (size_t index = 0; index < received_calls_.size(); ++index) {
    if (index + kPrefetchDistance < received_calls_.size()) {
      const ServerCall& later_call = received_calls_[index + kPrefetchDistance];
      prefetch_bytes(later_call.get_message().data(), 2 * kCacheLineSize);
      prefetch_bytes(&later_call.get_connection(), 2 * kCacheLineSize);
    }
    std::move(received_calls_[index]).dispatch_request();
  }
  received_calls_.clear();
}

void ConnectionGroup::send_replies() {
  std::vector<Connection*> recipients;
  ByteSpan bytes = to_bytes(outbox_.reply_bytes);
  for (const auto& [call, deferred, size] : outbox_.replies) {
    const ByteSpan encoded = bytes.first(size);
    bytes = bytes.subspan(size);
    auto& connection = static_cast<Connection&>(call.get_connection());
    if (!connection.stream) continue;
    connection.flow_control.remove_request(call);
    if (deferred == nullptr) {
      connection.stream->append_output(encoded);
    } else {
      connection.stream->append_output(
          deferred->encode_reply(call.get_request_id()).prefix.get_span());
    }
    if (!std::exchange(connection.has_new_reply, true)) {
      recipients.push_back(&connection);
    }
  }
  for (Connection* connection : recipients) {
    connection->has_new_reply = false;
    update_connection(*connection);
  }
  outbox_.replies.clear();
  outbox_.reply_bytes.clear();
  if (outbox_.reply_bytes.capacity() > kMiB)
    outbox_.reply_bytes.shrink_to_fit();
}

void ConnectionGroup::handle_events() {
  // A new stream counts as readable, because its events may have been taken.
  for (const auto& connection : std::exchange(outbox_.added_connections, {})) {
    connections_.emplace(connection->stream_id, connection);
    update_connection(*connection);
  }
  for (const StreamEvent& event : streams_->take_events()) {
    const auto entry = connections_.find(event.stream_id);
    if (entry == connections_.end()) continue;
    const ConnectionPointer connection = entry->second;
    connection->stream->record_event(event);
    update_connection(*connection);
  }
}

void ConnectionGroup::receive_requests(std::deque<ConnectionPointer>& queue,
                                       size_t request_limit) {
  for (size_t turn_count = queue.size();
       turn_count > 0 && received_calls_.size() < request_limit; --turn_count) {
    const ConnectionPointer connection = std::move(queue.front());
    queue.pop_front();
    connection->is_queued = false;
    if (!connection->stream) continue;
    const Result<void> result = take_turn(connection);
    if (result.has_error()) {
      close_connection(*connection, result.get_error());
    } else {
      update_connection(*connection);
    }
  }
}

Result<void> ConnectionGroup::take_turn(const ConnectionPointer& connection) {
  FlowControl& flow_control = connection->flow_control;
  for (size_t count = 0;
       count < kMaxRequestsPerTurn && !flow_control.has_request_backlog();
       ++count) {
    ASSIGN_OR_RETURN(std::optional<ReceivedFrame> frame,
                     connection->stream->read_frame(scratch_.get_span()));
    if (!frame) break;
    flow_control.add_request(
        received_calls_.emplace_back(connection, std::move(*frame)));
  }
  return {};
}

void ConnectionGroup::update_connection(Connection& connection) {
  FrameStream& stream = *connection.stream;
  const Result<void> result = stream.flush_output();
  const uint64_t unsent_byte_count = stream.get_unsent_byte_count();
  if (result.has_error()) {
    close_connection(connection, result.get_error());
  } else if (FlowControl::has_reply_overflow(unsent_byte_count)) {
    close_connection(connection,
                     make_error(ErrorCode::kUnavailable,
                                "unsent_byte_count={} exceeds the limit",
                                unsent_byte_count));
  } else if (!connection.is_queued && stream.may_have_input() &&
             !FlowControl::has_reply_backlog(unsent_byte_count) &&
             !connection.flow_control.has_request_backlog()) {
    connection.is_queued = true;
    (connection.is_bulk ? bulk_queue_ : priority_queue_)
        .push_back(connection.shared_from_this());
  }
}

void ConnectionGroup::close_connection(Connection& connection, Error cause) {
  errors_.push_back(std::move(cause));
  connection.stream.reset();
  connections_.erase(connection.stream_id);
}

}  // namespace arenafs
