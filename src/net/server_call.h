#pragma once

#include <memory>

#include "net/credentials.h"
#include "net/frame.h"
#include "runtime/task.h"

namespace arenafs {

struct AcceptedConnection;

// A request that a Server has received and not answered. Its owner must end it
// with send_reply() or run_handler(), unless the process stops.
class ServerCall {
 public:
  ServerCall(std::shared_ptr<AcceptedConnection> connection,
             ReceivedFrame frame)
      : connection_(std::move(connection)), frame_(std::move(frame)) {}

  const Principal& get_principal() const;
  uint64_t get_request_id() const { return frame_.header.request_id; }
  ByteSpan get_message() const { return frame_.message.get_span(); }
  // Frees the request's bytes. Needs no lock, and excludes run_handler().
  void discard_message() { frame_.message = {}; }

  // Makes the connection's later requests take turns with those of other such
  // connections, so that their backlog does not delay the remaining ones.
  void mark_as_bulk();

  // `reply` must carry get_request_id().
  void send_reply(EncodedFrame reply) &&;
  // Spawns the handler of the request's service.
  void run_handler() &&;

 private:
  static Task<void> serve_request(ServerCall call);

  std::shared_ptr<AcceptedConnection> connection_;
  ReceivedFrame frame_;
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
