#pragma once

#include <functional>
#include <memory>
#include <string>

#include "net/credentials.h"
#include "net/rpc.h"
#include "runtime/runtime.h"

namespace arenafs {

// Called when the deadline of a call has passed. A future result replaces it.
using DeadlineExtension = std::function<TimePoint()>;

// The calling side of one authenticated connection, which it opens on demand.
// Calls are concurrent and pipelined, and are never retried. The channel must
// outlive them.
class Channel {
 public:
  Channel(Runtime& runtime, Credentials credentials, std::string address);
  ~Channel();

  // Returns the reply, the handler's error, or:
  //   kUnavailable:     the connection failed or disconnect() was called.
  //   kTimeout:         `deadline` passed. If nothing was received during the
  //                     whole call, the connection is closed as well.
  //   kUnauthenticated: the two sides differ in key, volume or wire version.
  // After the first two the request can still execute, at any later time.
  template <typename Response>
  Task<Result<Reply<Response>>> call(
      ServiceId service_id, const google::protobuf::MessageLite& request,
      TimePoint deadline, BufferList payload = {},
      PayloadMode payload_mode = PayloadMode::kCopy,
      DeadlineExtension extension = {}) {
    CO_ASSIGN_OR_RETURN(
        Reply<Buffer> serialized,
        co_await call_serialized(service_id, serialize_message(request),
                                 std::move(payload), payload_mode, deadline,
                                 std::move(extension)));
    Reply<Response> reply;
    reply.payload = std::move(serialized.payload);
    CO_RETURN_IF_ERROR(
        parse_message(serialized.message.get_span(), reply.message));
    co_return std::move(reply);
  }

  // Starts to open the connection, so that a later call need not wait for it.
  void connect();
  // Returns when the open connection last received bytes.
  TimePoint get_receive_time() const;
  // Fails every call in progress at once. The next call reconnects.
  void disconnect();

 private:
  class Implementation;

  Task<Result<Reply<Buffer>>> call_serialized(ServiceId service_id,
                                              Buffer request,
                                              BufferList payload,
                                              PayloadMode payload_mode,
                                              TimePoint deadline,
                                              DeadlineExtension extension);

  std::shared_ptr<Implementation> implementation_;
};

}  // namespace arenafs
