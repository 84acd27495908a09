#include "system/system_network.h"

#include <absl/strings/match.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>
#include <sys/utsname.h>

#include <algorithm>

#include "base/counter.h"
#include "system/resolver.h"
#include "system/socket_set.h"
#include "system/socket_stream.h"

namespace arenafs {
namespace {

// For each address of a name that has several.
constexpr Duration kFirstAttemptTimeout = 150ms;
constexpr Duration kAcceptRetryDelay = 50ms;
constexpr int kSocketFlags = SOCK_NONBLOCK | SOCK_CLOEXEC;

Error make_socket_error(std::string_view operation, const std::string& address,
                        int error_number) {
  return make_error(ErrorCode::kUnavailable, "cannot {} {}: {}", operation,
                    address, describe_errno(error_number));
}

// Whether `address` names this machine, with or without its domain.
bool is_own_host_name(const std::string& address) {
  const auto get_first_label = [](absl::string_view name) {
    return name.substr(0, name.find_first_of(".:"));
  };
  utsname system{};
  return uname(&system) == 0 &&
         !absl::StartsWithIgnoreCase(address, "localhost") &&
         absl::EqualsIgnoreCase(get_first_label(address),
                                get_first_label(system.nodename));
}

// Debian maps a machine's own name to 127.0.1.1, and Red Hat's cloud images to
// 127.0.0.1 and ::1. The other machines, to which that name means a real
// address, would not reach the server there.
Result<SocketAddress> choose_listening_address(const std::string& address) {
  ASSIGN_OR_RETURN(const SocketAddresses addresses, resolve_address(address));
  const std::string ip_address = addresses[0].format_host();
  const bool is_loopback_alias =
      ip_address == kOwnHostNameAddress ||
      ((ip_address == "127.0.0.1" || ip_address == "::1") &&
       is_own_host_name(address));
  if (!is_loopback_alias || !parse_numeric_address(address).has_error()) {
    return addresses[0];
  }
  SocketAddress wildcard = addresses[0];
  const bool is_ipv6 = wildcard.storage.ss_family == AF_INET6;
  spdlog::warn(
      "{} resolves to {} on this machine, so the server listens on all {} "
      "addresses",
      address, ip_address, is_ipv6 ? "IPv4 and IPv6" : "IPv4");
  if (is_ipv6) {
    reinterpret_cast<sockaddr_in6&>(wildcard.storage).sin6_addr = in6addr_any;
  } else {
    reinterpret_cast<sockaddr_in&>(wildcard.storage).sin_addr = {INADDR_ANY};
  }
  return wildcard;
}

// TCP connects a socket to itself if its ephemeral port equals a local target
// port that has no listener.
bool is_self_connection(const Descriptor& socket, const SocketAddress& target) {
  SocketAddress local{.length = sizeof(sockaddr_storage)};
  getsockname(socket.get(), reinterpret_cast<sockaddr*>(&local.storage),
              &local.length);
  return local == target;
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
  explicit SystemNetwork(EventLoop& loop) : loop_(loop), resolver_(loop) {}

  // An address that drops packets gives no error, so those of one name take
  // turns, with a timeout that doubles in each round.
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address,
                                                TimePoint deadline) override {
    CO_ASSIGN_OR_RETURN(SocketAddresses targets,
                        co_await resolver_.resolve(address, deadline));
    if (const auto last = last_targets_.find(address);
        last != last_targets_.end()) {
      std::rotate(targets.begin(), std::ranges::find(targets, last->second),
                  targets.end());
    }
    const Scheduler& scheduler = loop_.get_scheduler();
    for (Duration timeout = kFirstAttemptTimeout;; timeout *= 2) {
      for (auto target = targets.begin(); target != targets.end();) {
        const TimePoint attempt_deadline =
            targets.size() == 1
                ? deadline
                : std::min(deadline, scheduler.get_time() + timeout);
        last_targets_[address] = *target;
        Result<std::unique_ptr<Stream>> stream =
            co_await connect_socket(address, *target, attempt_deadline);
        const TimePoint now = scheduler.get_time();
        if (!stream.has_error() || targets.size() == 1 || now >= deadline) {
          co_return std::move(stream);
        }
        target = now < attempt_deadline ? targets.erase(target) : target + 1;
      }
    }
  }

  Result<std::unique_ptr<Listener>> listen(
      const std::string& address) override {
    ASSIGN_OR_RETURN(const SocketAddress local,
                     choose_listening_address(address));
    Descriptor descriptor(
        socket(local.storage.ss_family, SOCK_STREAM | kSocketFlags, 0));
    avoid_paced_congestion_control(descriptor.get());
    const int enable = 1;
    const int disable = 0;
    // [::] then includes IPv4, whatever net.ipv6.bindv6only says.
    if (local.storage.ss_family == AF_INET6) {
      setsockopt(descriptor.get(), IPPROTO_IPV6, IPV6_V6ONLY, &disable,
                 sizeof(disable));
    }
    if (descriptor.get() < 0 ||
        setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enable,
                   sizeof(enable)) != 0 ||
        bind(descriptor.get(), local.get_pointer(), local.length) != 0 ||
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
  Task<Result<std::unique_ptr<Stream>>> connect_socket(
      const std::string& address, const SocketAddress& target,
      TimePoint deadline) {
    Descriptor descriptor(
        socket(target.storage.ss_family, SOCK_STREAM | kSocketFlags, 0));
    const int number = descriptor.get();
    if (number < 0) co_return make_socket_error("connect to", address, errno);
    avoid_paced_congestion_control(number);
    // A repeated call returns the state of the first.
    const auto call_connect = [&] {
      return ::connect(number, target.get_pointer(), target.length);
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
  Resolver resolver_;
  // The address of a name that was tried last, and is tried first next time.
  std::map<std::string, SocketAddress> last_targets_;
  PipePool pipes_{loop_.get_scheduler()};
};

}  // namespace

Result<std::string> resolve_ip_address(const std::string& address) {
  ASSIGN_OR_RETURN(const SocketAddresses addresses, resolve_address(address));
  return addresses[0].format_host();
}

std::unique_ptr<Network> make_system_network(EventLoop& loop) {
  return std::make_unique<SystemNetwork>(loop);
}

}  // namespace arenafs
