#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"
#include "base/units.h"

// The syntax of the values that configuration files and flags share. Every
// error is kInvalidArgument and quotes the value.
namespace arenafs {

// Parses a byte count such as "4096", "8G", "8GiB", "8 GB" or "1.5T". As in GNU
// coreutils, G and GiB are powers of 1024, and GB is a power of 1000.
Result<uint64_t> parse_size(std::string_view text);

// Returns `size` in the largest binary unit that divides it, such as "1536MiB".
std::string format_size(uint64_t size);

// Parses a duration of 1 ms to 24 h, such as "500ms", "1.5s" or "2m".
Result<Duration> parse_duration(std::string_view text);

struct Endpoint {
  std::string host;
  uint16_t port = 0;
};

// Parses "host:port" or "[IPv6 address]:port".
Result<Endpoint> parse_address(std::string_view text, uint16_t min_port = 1);

// Whether `address` has a literal loopback host, and a port.
bool is_loopback_address(const std::string& address);

// Checks an address without its port.
Result<void> validate_host(std::string_view host);

// Checks the name of a server or a member, which is also used in file names.
Result<void> validate_name(std::string_view name);

Result<void> validate_arena_size(uint64_t arena_size);

Result<void> validate_replica_count(uint64_t replica_count);

}  // namespace arenafs
