#include "system/system_network.h"

#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cstring>

#include "base/counter.h"
#include "system/socket_set.h"
#include "system/socket_stream.h"

namespace arenafs {
namespace {

constexpr uint64_t kMaxResolverCallCount = 4;
constexpr Duration kAcceptRetryDelay = 50ms;
constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

using AddressList = std::unique_ptr<addrinfo, decltype(&freeaddrinfo)>;

Error make_socket_error(std::string_view operation, const std::string& address,
                        int error_number) {
  return make_error(ErrorCode::kUnavailable, "cannot {} {}: {}", operation,
                    address, describe_errno(error_number));
}

// Can block.
Result<AddressList> resolve_address(const std::string& address) {
  const size_t separator = address.rfind(':');
  if (separator == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address=\"{}\" is not host:port", address);
  }
  std::string host = address.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int status =
      getaddrinfo(host.c_str(), &address[separator + 1], &hints, &list);
  if (status != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", address,
                      gai_strerror(status));
  }
  return AddressList(list, freeaddrinfo);
}

// TCP connects a socket to itself if its ephemeral port equals a local target
// port that has no listener.
bool is_self_connection(const Descriptor& socket, const addrinfo& target) {
  sockaddr_storage local{};
  socklen_t length = sizeof(local);
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&local), &length);
  return length == target.ai_addrlen &&
         std::memcmp(&local, target.ai_addr, length) == 0;
}

// BBR paces bursts with a timer per segment, and a socket that has started with
// it stays paced, so this must precede connect() and listen(). Any user may
// select Reno. Other defaults, such as DCTCP, stay. See journal/data-copies.md.
void avoid_paced_congestion_control(int number) {
  constexpr std::string_view kReplacement = "reno";
  std::array<char, 16> name{};
  socklen_t length = name.size();
  getsockopt(number, IPPROTO_TCP, TCP_CONGESTION, name.data(), &length);
  if (std::string_view(name.data(), name.size()).starts_with("bbr")) {
    setsockopt(number, IPPROTO_TCP, TCP_CONGESTION, kReplacement.data(),
               kReplacement.size());
  }
}

class SocketListener final : public Listener {
 public:
  SocketListener(std::unique_ptr<WatchedDescriptor> socket, PipePool& pipes)
      : socket_(std::move(socket)), pipes_(pipes) {}

  Task<Result<std::unique_ptr<Stream>>> accept() override {
    EventLoop& loop = socket_->loop;
    if (loop.should_yield()) co_await loop.get_scheduler().yield();
    while (true) {
      while (!socket_->input.is_ready) co_await socket_->input.changed.wait();
      socket_->input.is_ready = false;
      const int64_t result = loop.call_system(CallDuration::kShort, [&] {
        return accept4(socket_->descriptor.get(), nullptr, nullptr,
                       kSocketFlags);
      });
      if (result == -EAGAIN) continue;
      socket_->input.is_ready = true;
      if (result >= 0) {
        CO_ASSIGN_OR_RETURN(std::unique_ptr<WatchedDescriptor> accepted,
                            loop.watch(Descriptor(result)));
        co_return make_socket_stream(std::move(accepted), pipes_);
      }
      // EMFILE, for example. The connection stays in the backlog.
      COUNT_EVENT("system.accept_retried");
      co_await loop.get_scheduler().sleep_for(kAcceptRetryDelay);
    }
  }

 private:
  const std::unique_ptr<WatchedDescriptor> socket_;
  PipePool& pipes_;
};

class SystemNetwork final : public Network {
 public:
  explicit SystemNetwork(EventLoop& loop)
      : loop_(loop),
        resolver_calls_(loop.get_scheduler(), kMaxResolverCallCount) {}

  Task<Result<std::unique_ptr<Stream>>> connect(std::string address,
                                                TimePoint deadline) override {
    CO_ASSIGN_OR_RETURN(const AddressList list,
                        co_await resolve_unlocked(address));
    for (const addrinfo* target = list.get();; target = target->ai_next) {
      Result<std::unique_ptr<Stream>> stream =
          co_await connect_socket(address, *target, deadline);
      if (!stream.has_error() || target->ai_next == nullptr) {
        co_return std::move(stream);
      }
    }
  }

  Result<std::unique_ptr<Listener>> listen(
      const std::string& address) override {
    ASSIGN_OR_RETURN(const AddressList list, resolve_address(address));
    Descriptor descriptor(
        socket(list->ai_family, SOCK_STREAM | kSocketFlags, 0));
    avoid_paced_congestion_control(descriptor.get());
    const int enable = 1;
    if (descriptor.get() < 0 ||
        setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enable,
                   sizeof(enable)) != 0 ||
        bind(descriptor.get(), list->ai_addr, list->ai_addrlen) != 0 ||
        ::listen(descriptor.get(), SOMAXCONN) != 0) {
      return make_socket_error("listen on", address, errno);
    }
    ASSIGN_OR_RETURN(std::unique_ptr<WatchedDescriptor> watched,
                     loop_.watch(std::move(descriptor)));
    return std::make_unique<SocketListener>(std::move(watched), pipes_);
  }

  Result<std::unique_ptr<StreamSet>> make_stream_set() override {
    return make_socket_set(loop_);
  }

 private:
  Task<Result<AddressList>> resolve_unlocked(const std::string& address) {
    const Semaphore::Permit permit = co_await resolver_calls_.acquire();
    std::optional<Result<AddressList>> list;
    loop_.call_unlocked(CallDuration::kLong,
                        [&] { list.emplace(resolve_address(address)); });
    co_return std::move(*list);
  }

  Task<Result<std::unique_ptr<Stream>>> connect_socket(
      const std::string& address, const addrinfo& target, TimePoint deadline) {
    Descriptor descriptor(
        socket(target.ai_family, SOCK_STREAM | kSocketFlags, 0));
    const int number = descriptor.get();
    if (number < 0) co_return make_socket_error("connect to", address, errno);
    avoid_paced_congestion_control(number);
    // A repeated call returns the state of the first.
    const auto call_connect = [&] {
      return ::connect(number, target.ai_addr, target.ai_addrlen);
    };
    int64_t result = loop_.call_system(CallDuration::kShort, call_connect);
    // Not earlier, because an unconnected socket reports a hang-up.
    CO_ASSIGN_OR_RETURN(std::unique_ptr<WatchedDescriptor> watched,
                        loop_.watch(std::move(descriptor)));
    while (result == -EINPROGRESS || result == -EALREADY) {
      const bool has_event = co_await watched->output.changed.wait(deadline);
      result = has_event ? retry_system_call(call_connect) : -ETIMEDOUT;
    }
    if (result == 0 && is_self_connection(watched->descriptor, target)) {
      result = -ECONNREFUSED;
    }
    if (result < 0) co_return make_socket_error("connect to", address, -result);
    co_return make_socket_stream(std::move(watched), pipes_);
  }

  EventLoop& loop_;
  Semaphore resolver_calls_;
  PipePool pipes_{loop_.get_scheduler()};
};

}  // namespace

Result<std::string> resolve_ip_address(const std::string& address) {
  ASSIGN_OR_RETURN(const AddressList list, resolve_address(address));
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(list->ai_addr, list->ai_addrlen, host.data(), host.size(),
              nullptr, 0, NI_NUMERICHOST);
  return std::string(host.data());
}

std::unique_ptr<Network> make_system_network(EventLoop& loop) {
  return std::make_unique<SystemNetwork>(loop);
}

}  // namespace arenafs
