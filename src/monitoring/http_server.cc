#include "monitoring/http_server.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/strip.h>
#include <event2/buffer.h>
#include <event2/bufferevent.h>
#include <event2/event.h>
#include <event2/http.h>
#include <event2/listener.h>
#include <netinet/in.h>
#include <sys/eventfd.h>

#include <array>

namespace arenafs {
namespace {

// A browser sends the cookies of every other service on the host.
constexpr size_t kMaxHeaderSize = 16 * kKiB;
constexpr size_t kMaxInputSize = 2 * kMaxHeaderSize;
constexpr int kIdleTimeoutSeconds = 5;
// A connection has an I/O event and a timeout. Further clients wait in the
// kernel's backlog, so they cannot exhaust the descriptors of the process.
constexpr int kMaxEventCount = 1024;
constexpr timeval kAcceptDelay = {.tv_sec = 0, .tv_usec = 100'000};

constexpr std::array<std::pair<const char*, const char*>, 5> kHeaders = {{
    {"Cache-Control", "no-store"},
    {"Connection", "close"},
    {"Content-Security-Policy",
     "default-src 'none'; script-src 'self'; style-src 'self'; "
     "connect-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; "
     "frame-ancestors 'none'"},
    {"Cross-Origin-Resource-Policy", "same-origin"},
    {"X-Content-Type-Options", "nosniff"},
}};

// libevent buffers without a limit an unterminated chunk header, and whatever
// arrives while it sends a response.
void limit_input(evbuffer* input, const evbuffer_cb_info* /*change*/,
                 void* connection) {
  if (evbuffer_get_length(input) <= kMaxInputSize) return;
  const int socket = bufferevent_getfd(static_cast<bufferevent*>(connection));
  // libevent then reads the end of the stream, and its close sends a reset.
  const linger reset{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &reset, sizeof(reset));
  shutdown(socket, SHUT_RDWR);
}

uint16_t get_local_port(evconnlistener* listener) {
  // sockaddr_in has its port at the same offset.
  sockaddr_in6 address{};
  socklen_t length = sizeof(address);
  getsockname(evconnlistener_get_fd(listener),
              reinterpret_cast<sockaddr*>(&address), &length);
  return ntohs(address.sin6_port);
}

Result<evconnlistener*> open_listener(event_base* base,
                                      const Endpoint& endpoint) {
  const std::string host(
      absl::StripSuffix(absl::StripPrefix(endpoint.host, "["), "]"));
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* addresses = nullptr;
  const int status = getaddrinfo(
      host.c_str(), std::to_string(endpoint.port).c_str(), &hints, &addresses);
  if (status != 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot resolve {}: {}",
                      endpoint.host, gai_strerror(status));
  }
  const absl::Cleanup free_addresses = [&] { freeaddrinfo(addresses); };
  evconnlistener* listener = evconnlistener_new_bind(
      base, nullptr, nullptr,
      LEV_OPT_CLOSE_ON_EXEC | LEV_OPT_CLOSE_ON_FREE | LEV_OPT_REUSEABLE,
      SOMAXCONN, addresses->ai_addr, addresses->ai_addrlen);
  if (listener != nullptr) return listener;
  const int error_number = errno;
  return make_error(
      error_number == EADDRINUSE ? ErrorCode::kBusy : ErrorCode::kUnavailable,
      "cannot listen on {}:{}: {}", endpoint.host, endpoint.port,
      describe_errno(error_number));
}

}  // namespace

HttpServer::HttpServer(Handler handler)
    : handler_(std::move(handler)),
      stop_descriptor_(eventfd(0, EFD_CLOEXEC)),
      base_(event_base_new(), event_base_free),
      http_(evhttp_new(base_.get()), evhttp_free),
      stop_event_(event_new(
                      base_.get(), stop_descriptor_.get(), EV_READ,
                      [](int, int16_t, void* base) {
                        event_base_loopbreak(static_cast<event_base*>(base));
                      },
                      base_.get()),
                  event_free),
      resume_event_(event_new(
                        base_.get(), -1, 0,
                        [](int, int16_t, void* server) {
                          static_cast<HttpServer*>(server)->limit_connections();
                        },
                        this),
                    event_free) {
  CHECK(base_ && http_ && event_add(stop_event_.get(), nullptr) == 0);
  evhttp_set_allowed_methods(http_.get(), EVHTTP_REQ_GET | EVHTTP_REQ_HEAD);
  evhttp_set_max_headers_size(http_.get(), kMaxHeaderSize);
  evhttp_set_max_body_size(http_.get(), 0);
  evhttp_set_timeout(http_.get(), kIdleTimeoutSeconds);
  evhttp_set_gencb(
      http_.get(),
      [](evhttp_request* request, void* server) {
        static_cast<HttpServer*>(server)->serve_request(request);
      },
      this);
  evhttp_set_bevcb(
      http_.get(),
      [](event_base* base, void* server) {
        static_cast<HttpServer*>(server)->limit_connections();
        bufferevent* connection =
            bufferevent_socket_new(base, -1, BEV_OPT_CLOSE_ON_FREE);
        evbuffer_add_cb(bufferevent_get_input(connection), limit_input,
                        connection);
        return connection;
      },
      this);
}

HttpServer::~HttpServer() {
  if (!thread_.joinable()) return;
  eventfd_write(stop_descriptor_.get(), 1);
  thread_.join();
}

Result<uint16_t> HttpServer::listen(const Endpoint& endpoint) {
  ASSIGN_OR_RETURN(listener_, open_listener(base_.get(), endpoint));
  CHECK(evhttp_bind_listener(http_.get(), listener_) != nullptr);
  // EMFILE, for example. The connection stays in the backlog.
  evconnlistener_set_error_cb(listener_, [](evconnlistener*, void*) {
    std::this_thread::sleep_for(
        std::chrono::microseconds(kAcceptDelay.tv_usec));
  });
  const uint16_t port = get_local_port(listener_);
  thread_ = std::thread(event_base_dispatch, base_.get());
  return port;
}

void HttpServer::serve_request(evhttp_request* request) {
  const char* path =
      evhttp_uri_get_path(evhttp_request_get_evhttp_uri(request));
  const char* host = evhttp_request_get_host(request);
  const HttpResponse response =
      handler_({path == nullptr ? "" : path, host == nullptr ? "" : host});
  evkeyvalq* headers = evhttp_request_get_output_headers(request);
  for (const auto& [name, value] : kHeaders) {
    evhttp_add_header(headers, name, value);
  }
  evhttp_add_header(headers, "Content-Type", response.content_type.c_str());
  if (evhttp_request_get_command(request) == EVHTTP_REQ_GET) {
    evbuffer_add(evhttp_request_get_output_buffer(request),
                 response.body.data(), response.body.size());
  }
  evhttp_send_reply(request, response.status, nullptr, nullptr);
}

void HttpServer::limit_connections() {
  if (event_base_get_num_events(base_.get(), EVENT_BASE_COUNT_ADDED) <
      kMaxEventCount) {
    evconnlistener_enable(listener_);
    return;
  }
  evconnlistener_disable(listener_);
  event_add(resume_event_.get(), &kAcceptDelay);
}

}  // namespace arenafs
