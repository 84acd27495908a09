#include "system/host_name_watcher.h"

#include <ifaddrs.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstring>
#include <set>

#include "system/resolver.h"

namespace arenafs {
namespace {

constexpr Duration kLookupInterval = 1s;
constexpr int kRequiredLookupCount = 3;

// Returns the numeric addresses of this machine's network interfaces.
Result<std::set<std::string>> list_interface_addresses() {
  ifaddrs* list = nullptr;
  if (getifaddrs(&list) != 0) {
    return make_error(ErrorCode::kIoError, "getifaddrs() failed: {}",
                      describe_errno(errno));
  }
  std::set<std::string> ip_addresses;
  for (const ifaddrs* entry = list; entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr) continue;
    const int family = entry->ifa_addr->sa_family;
    if (family != AF_INET && family != AF_INET6) continue;
    SocketAddress address;
    address.length =
        family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6);
    std::memcpy(&address.storage, entry->ifa_addr, address.length);
    ip_addresses.insert(address.format_host());
  }
  freeifaddrs(list);
  return ip_addresses;
}

HostLocation get_host_location(const SocketAddresses& addresses,
                               const std::string& initial_ip_address) {
  if (addresses[0].format_host() == initial_ip_address)
    return HostLocation::kLocal;

  const auto interface_addresses = list_interface_addresses();
  if (interface_addresses.has_error()) return HostLocation::kUnknown;
  const auto is_local = [&](const SocketAddress& address) {
    const std::string ip_address = address.format_host();
    return ip_address == initial_ip_address ||
           ip_address == kOwnHostNameAddress ||
           interface_addresses.get_value().contains(ip_address);
  };
  if (is_local(addresses[0])) return HostLocation::kLocal;
  return std::ranges::any_of(addresses, is_local) ? HostLocation::kUnknown
                                                  : HostLocation::kRemote;
}

}  // namespace

Task<void> wait_for_host_location(EventLoop& loop, std::string address,
                                  std::string initial_ip_address,
                                  HostLocation expected_location) {
  for (int match_count = 0; match_count < kRequiredLookupCount;) {
    co_await loop.get_scheduler().sleep_for(kLookupInterval);
    // A new resolver has no earlier result to return for a failed lookup.
    Resolver resolver(loop);
    const Result<SocketAddresses> addresses =
        co_await resolver.resolve(address, kNoDeadline);
    const bool is_match =
        !addresses.has_error() &&
        get_host_location(addresses.get_value(), initial_ip_address) ==
            expected_location;
    match_count = is_match ? match_count + 1 : 0;
  }
}

}  // namespace arenafs
