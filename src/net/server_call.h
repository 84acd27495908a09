#pragma once

#include <functional>
#include <map>
#include <memory>

#include "net/credentials.h"
#include "net/frame.h"
#include "runtime/scheduler.h"

namespace arenafs {

class ServerConnection;

// A reply that another thread may encode and destroy, without the lock.
class DeferredReply {
 public:
  virtual ~DeferredReply() = default;

  virtual EncodedFrame encode_reply(uint64_t request_id) = 0;
};

// A request that a Server has received and not answered. Its owner must end it
// with send_reply() or run_handler(), unless the process stops.
class ServerCall {
 public:
  ServerCall(std::shared_ptr<ServerConnection> connection, ReceivedFrame frame)
      : connection_(std::move(connection)), frame_(std::move(frame)) {}

  ServerConnection& get_connection() const { return *connection_; }
  const Principal& get_principal() const;
  uint64_t get_request_id() const { return frame_.header.request_id; }
  uint64_t get_request_size() const {
    return frame_.header.message_size + frame_.header.payload_size;
  }
  ByteSpan get_message() const { return frame_.message.get_span(); }

  // `reply` must carry get_request_id().
  void send_reply(EncodedFrame reply) &&;
  void send_reply(std::unique_ptr<DeferredReply> reply) &&;
  // Passes the call to the filter of its service, or else to the handler.
  void dispatch_request() &&;
  // Spawns the handler of the request's service.
  void run_handler() &&;

 private:
  static Task<void> serve_request(ServerCall call);

  std::shared_ptr<ServerConnection> connection_;
  ReceivedFrame frame_;
};

struct Service {
  std::function<Task<Result<Reply<Buffer>>>(const Principal& principal,
                                            Buffer request, Buffer payload)>
      handler;
  std::function<void(ServerCall)> filter;
};
// Running requests refer to the elements.
using ServiceMap = std::map<uint16_t, Service>;

// The receiver of a ServerCall's reply.
class ServerConnection {
 public:
  ServerConnection(Scheduler& scheduler, const ServiceMap& services)
      : scheduler(scheduler), services(services) {}
  virtual ~ServerConnection() = default;

  virtual void send_reply(ServerCall&& call, EncodedFrame reply) = 0;
  virtual void send_deferred_reply(ServerCall&& call,
                                   std::unique_ptr<DeferredReply> reply);
  // In a ConnectionGroup, makes the later requests take turns with those of
  // other such connections, so that their backlog does not delay the rest.
  virtual void mark_as_bulk() {}

  Scheduler& scheduler;
  const ServiceMap& services;
  Principal principal;
};

// Bounds the memory of one connection's requests and replies.
class FlowControl {
 public:
  void add_request(const ServerCall& call);
  void remove_request(const ServerCall& call);

  // In both cases, further requests must stay in the stream.
  bool has_request_backlog() const;
  static bool has_reply_backlog(uint64_t unsent_byte_count);
  // Admitted requests can still add replies. True if the connection must close.
  static bool has_reply_overflow(uint64_t unsent_byte_count);

 private:
  uint64_t request_count_ = 0;
  uint64_t request_byte_count_ = 0;
};

// Returns the reply frame for `result`. Needs no lock.
template <typename Message>
EncodedFrame encode_result(uint64_t request_id, const Result<Message>& result) {
  if (result.has_error()) {
    return encode_error_frame(request_id, result.get_error());
  }
  return encode_reply_frame(request_id, result.get_value());
}

}  // namespace arenafs
