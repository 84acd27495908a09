#include "system/resolver.h"

#include <fcntl.h>
#include <netdb.h>

#include <cstring>

#include "base/counter.h"
#include "system/lookup_pool.h"

namespace arenafs {
namespace {

// An earlier result applies once a lookup is this old. A probe has less than a
// second to connect.
constexpr Duration kMaxRefreshWait = 100ms;
// For the whole process. It exceeds the server count of any supported cluster,
// so that no lookup waits for one that hangs.
constexpr size_t kMaxLookupThreadCount = 512;

Error make_lookup_error(const std::string& address, std::string_view cause) {
  return make_error(ErrorCode::kUnavailable, "cannot resolve {}: {}", address,
                    cause);
}

Result<SocketAddresses> list_addresses(const std::string& address, int flags) {
  const size_t separator = address.rfind(':');
  if (separator == std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "address=\"{}\" is not host:port", address);
  }
  std::string host = address.substr(0, separator);
  if (host.starts_with('[') && host.ends_with(']')) {
    host = host.substr(1, host.size() - 2);
  }
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | flags,
                       .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int status =
      getaddrinfo(host.c_str(), &address[separator + 1], &hints, &list);
  if (status != 0) return make_lookup_error(address, gai_strerror(status));
  SocketAddresses addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    SocketAddress& added = addresses.emplace_back();
    added.length = entry->ai_addrlen;
    std::memcpy(&added.storage, entry->ai_addr, entry->ai_addrlen);
  }
  freeaddrinfo(list);
  return addresses;
}

}  // namespace

std::string SocketAddress::format_host() const {
  std::array<char, NI_MAXHOST> host{};
  getnameinfo(get_pointer(), length, host.data(), host.size(), nullptr, 0,
              NI_NUMERICHOST);
  return host.data();
}

bool SocketAddress::operator==(const SocketAddress& other) const {
  return length == other.length &&
         std::memcmp(get_pointer(), other.get_pointer(), length) == 0;
}

Result<SocketAddresses> resolve_address(const std::string& address) {
  return list_addresses(address, 0);
}

Result<SocketAddresses> parse_numeric_address(const std::string& address) {
  return list_addresses(address, AI_NUMERICHOST);
}

Task<Result<SocketAddresses>> Resolver::resolve(std::string address,
                                                TimePoint deadline) {
  Result<SocketAddresses> numeric = parse_numeric_address(address);
  if (!numeric.has_error(ErrorCode::kUnavailable)) co_return std::move(numeric);

  Name& name = names_[address];
  collect_lookup(name);
  if (name.lookup == nullptr) {
    const Result<void> started = start_lookup(address, name);
    if (started.has_error()) {
      if (name.result.has_error()) co_return started.get_error();
      co_return name.result;
    }
  }
  if (!name.result.has_error()) {
    deadline = std::min(deadline, name.lookup_time + kMaxRefreshWait);
  }
  const std::shared_ptr<NameLookup> lookup = name.lookup;
  const std::shared_ptr<WatchedDescriptor> completion = name.completion;
  while (!lookup->is_complete) {
    const bool has_event = co_await completion->input.changed.wait(deadline);
    if (has_event) continue;
    COUNT_EVENT("system.lookup_timed_out");
    if (!name.result.has_error()) co_return name.result;
    co_return make_lookup_error(address, "the name service does not answer");
  }
  collect_lookup(name);
  co_return name.result;
}

Result<void> Resolver::start_lookup(const std::string& address, Name& name) {
  static LookupPool pool(kMaxLookupThreadCount, resolve_address);
  const Result<std::shared_ptr<NameLookup>> started =
      pool.start_lookup(address);
  if (started.has_error())
    return make_lookup_error(address, started.get_error().message);
  const std::shared_ptr<NameLookup>& lookup = started.get_value();
  Descriptor copy(fcntl(lookup->event.get(), F_DUPFD_CLOEXEC, 0));
  if (copy.get() < 0) return make_lookup_error(address, describe_errno(errno));
  ASSIGN_OR_RETURN(std::shared_ptr<WatchedDescriptor> completion,
                   loop_.watch(std::move(copy)));
  name.lookup = lookup;
  name.lookup_time = loop_.get_scheduler().get_time();
  name.completion = std::move(completion);
  return {};
}

void Resolver::collect_lookup(Name& name) {
  if (name.lookup == nullptr || !name.lookup->is_complete) return;
  if (name.result.has_error() || !name.lookup->result.has_error()) {
    name.result = name.lookup->result;
  }
  name.lookup.reset();
  name.completion.reset();
}

}  // namespace arenafs
