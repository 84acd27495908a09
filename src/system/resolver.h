#pragma once

#include <sys/socket.h>

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "system/event_loop.h"

namespace arenafs {

// Debian maps a machine's own name to this address.
inline constexpr std::string_view kOwnHostNameAddress = "127.0.1.1";

struct SocketAddress {
  const sockaddr* get_pointer() const {
    return reinterpret_cast<const sockaddr*>(&storage);
  }
  // Returns the numeric host.
  std::string format_host() const;
  bool operator==(const SocketAddress& other) const;

  sockaddr_storage storage{};
  socklen_t length = 0;
};

// Never empty.
using SocketAddresses = std::vector<SocketAddress>;

// Resolves "host:port". Can block.
Result<SocketAddresses> resolve_address(const std::string& address);
// The same, but it fails for a host name, and does not block.
Result<SocketAddresses> parse_numeric_address(const std::string& address);

struct NameLookup;

// Resolves addresses within a deadline. getaddrinfo() has none, so it runs in
// the LookupPool of the process.
class Resolver {
 public:
  explicit Resolver(EventLoop& loop) : loop_(loop) {}

  // Returns the previous result for `address` if its lookup fails or is slow.
  Task<Result<SocketAddresses>> resolve(std::string address,
                                        TimePoint deadline);

 private:
  struct Name {
    std::shared_ptr<NameLookup> lookup;
    TimePoint lookup_time{};
    // Becomes readable when `lookup` completes.
    std::shared_ptr<WatchedDescriptor> completion;
    Result<SocketAddresses> result =
        Error{ErrorCode::kUnavailable, "no lookup has completed"};
  };

  Result<void> start_lookup(const std::string& address, Name& name);
  // Moves the outcome of a completed lookup into `name.result`.
  static void collect_lookup(Name& name);

  EventLoop& loop_;
  std::map<std::string, Name> names_;
};

}  // namespace arenafs
