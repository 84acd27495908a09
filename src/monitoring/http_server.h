#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "base/result.h"
#include "config/values.h"
#include "system/descriptor.h"

struct event;
struct event_base;
struct evconnlistener;
struct evhttp;
struct evhttp_request;

namespace arenafs {

struct HttpRequest {
  std::string path;
  // The Host header, without its port. Empty if absent.
  std::string host;
};

struct HttpResponse {
  int status = 200;
  std::string body;
  std::string content_type = "text/plain; charset=utf-8";
};

// Serves GET and HEAD on one thread of its own, which sleeps while no client
// sends. A slow client occupies a socket and a bounded buffer, and delays no
// other. Responses forbid caching, framing and resources of other origins.
class HttpServer {
 public:
  // Runs on the server's thread.
  using Handler = std::function<HttpResponse(const HttpRequest&)>;

  explicit HttpServer(Handler handler);
  // Waits for a running handler, and closes every connection.
  ~HttpServer();

  // Starts to serve, and returns the port, which is a free one if
  // `endpoint.port` is 0. kBusy if the port is in use. May be called again
  // after an error.
  Result<uint16_t> listen(const Endpoint& endpoint);

 private:
  template <typename T>
  using Handle = std::unique_ptr<T, void (*)(T*)>;

  void serve_request(evhttp_request* request);
  void limit_connections();

  const Handler handler_;
  const Descriptor stop_descriptor_;
  const Handle<event_base> base_;
  const Handle<evhttp> http_;
  const Handle<event> stop_event_;
  const Handle<event> resume_event_;
  // Owned by `http_`.
  evconnlistener* listener_ = nullptr;
  std::thread thread_;
};

}  // namespace arenafs
