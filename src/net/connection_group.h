#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <deque>

#include "net/server_call.h"
#include "runtime/runtime.h"
#include "runtime/stream_set.h"

namespace arenafs {

// Authenticated connections that one task serves in exchanges. An exchange
// sends all queued replies and receives a batch of requests, without the lock
// and under load on another thread. The holder of the lock thus does no work
// per connection. See journal/leader-throughput.md.
//
// Replies are copied, and must have no pinned payload.
class ConnectionGroup {
 public:
  // In one exchange, a connection has one turn at most. Bulk connections take
  // theirs last and in rotation, until the exchange has kBulkRequestLimit.
  static constexpr size_t kMaxRequestsPerTurn = 32;
  static constexpr size_t kBulkRequestLimit = 256;

  using ErrorHandler = std::function<void(const Error&)>;

  // `handle_error` receives the cause of each connection's end. The group must
  // outlive the runtime's tasks.
  ConnectionGroup(Runtime& runtime, const ServiceMap& services,
                  std::unique_ptr<StreamSet> streams,
                  ErrorHandler handle_error);
  ~ConnectionGroup();

  // `received_bytes` precede the bytes of `stream`.
  Result<void> add_connection(std::unique_ptr<Stream> stream,
                              Principal principal, ByteSpan received_bytes);

 private:
  class Connection;
  using ConnectionPointer = std::shared_ptr<Connection>;

  struct QueuedReply {
    ServerCall call;
    // If null, the reply is the next `size` bytes of Outbox::reply_bytes.
    std::unique_ptr<DeferredReply> deferred;
    size_t size = 0;
  };

  // The input of an exchange.
  struct Outbox {
    std::vector<ConnectionPointer> added_connections;
    std::vector<QueuedReply> replies;
    std::string reply_bytes;
  };

  Task<void> run_exchanges();
  void dispatch_requests();

  // The steps of an exchange.
  void send_replies();
  void handle_events();
  void receive_requests(std::deque<ConnectionPointer>& queue,
                        size_t request_limit);
  Result<void> take_turn(const ConnectionPointer& connection);
  // Flushes the output, and queues the connection if a turn can progress.
  void update_connection(Connection& connection);
  void close_connection(Connection& connection, Error cause);

  Runtime& runtime_;
  const ServiceMap& services_;
  const std::unique_ptr<StreamSet> streams_;
  const ErrorHandler handle_error_;
  uint64_t last_stream_id_ = 0;
  Outbox next_outbox_;

  // While an exchange runs, only it accesses the following members.
  ABSL_CACHELINE_ALIGNED Outbox outbox_;
  absl::btree_map<uint64_t, ConnectionPointer> connections_;
  // The connections that wait for a turn.
  std::deque<ConnectionPointer> priority_queue_;
  std::deque<ConnectionPointer> bulk_queue_;
  std::vector<ServerCall> received_calls_;
  std::vector<Error> errors_;
  const Buffer scratch_ = Buffer::allocate(64 * kKiB);
};

}  // namespace arenafs
