#pragma once

#include <functional>
#include <memory>
#include <string>

#include "net/credentials.h"
#include "net/rpc.h"
#include "net/server_call.h"
#include "runtime/runtime.h"

namespace arenafs {

// Accepts connections, authenticates them and runs each request as a task, in
// order of arrival. The requests and bytes in flight are bounded per
// connection. Handlers authorize the principal.
class Server {
 public:
  template <typename Request, typename Response>
  using Handler = std::function<Task<Result<Reply<Response>>>(
      const Principal& principal, Request request, Buffer payload)>;

  // The number of threads that can serve grouped connections at once.
  static constexpr size_t kGroupCount = 7;

  Server(Runtime& runtime, const Key& cluster_key, std::string volume_id);
  ~Server();

  // `principal` stays valid until the handler's task completes. A payload whose
  // size is a multiple of kBlockSize is aligned to it.
  template <typename Request, typename Response>
  void add_service(ServiceId service_id, Handler<Request, Response> handler) {
    add_serialized_service(
        service_id,
        std::bind_front(&call_handler<Request, Response>, std::move(handler)));
  }

  // Gives each request of the service to `filter` instead of its handler. It is
  // called by the connection's reader, so it must not compute for long.
  void set_filter(ServiceId service_id, std::function<void(ServerCall)> filter);

  // Serves the connections of `role` in ConnectionGroups, which suits many
  // connections with small frames.
  void group_connections(Role role);

  // While the running requests of all connections exceed `size` bytes, those
  // that have sent a payload are not read. Excludes grouped connections.
  void limit_request_bytes(uint64_t size);
  // Returns the bytes that have reached the callers outside of groups. It takes
  // time for each connection.
  uint64_t get_delivered_size() const;

  // Serves `address` until the process stops.
  Result<void> listen(const std::string& address);

 private:
  class Implementation;

  template <typename Request, typename Response>
  static Task<Result<Reply<Buffer>>> call_handler(
      const Handler<Request, Response>& handler, const Principal& principal,
      Buffer serialized, Buffer payload) {
    Request request;
    CO_RETURN_IF_ERROR(parse_message(serialized.get_span(), request));
    CO_ASSIGN_OR_RETURN(
        Reply<Response> reply,
        co_await handler(principal, std::move(request), std::move(payload)));
    co_return Reply<Buffer>{serialize_message(reply.message),
                            std::move(reply.payload),
                            std::move(reply.pinned_payload)};
  }

  void add_serialized_service(ServiceId service_id,
                              Handler<Buffer, Buffer> handler);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace arenafs
