#include "config/values.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/time/time.h>

#include <cmath>
#include <regex>

namespace arenafs {
namespace {

constexpr std::string_view kUnitPrefixes = "KMGTP";
constexpr uint64_t kMaxSize = uint64_t{1} << 62;
constexpr uint64_t kMaxArenaSize = 64 * kGiB;
// std::regex recurses once per character.
constexpr size_t kMaxValueLength = 300;

bool match_pattern(const std::string& text, const char* pattern,
                   std::smatch& match) {
  return text.size() <= kMaxValueLength &&
         std::regex_match(text, match, std::regex(pattern));
}

}  // namespace

Result<uint64_t> parse_size(std::string_view text) {
  const std::string normalized =
      absl::AsciiStrToUpper(absl::StripAsciiWhitespace(std::string(text)));
  std::smatch match;
  if (!match_pattern(normalized, R"((\d+)(\.\d+)? *(?:([KMGTP])(IB|I|B)?|B)?)",
                     match) ||
      (match[2].matched && !match[3].matched)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "'{}' is not a size: expected a value such as 4096, 512MiB or 1.5T",
        text);
  }
  // A long double holds every 64-bit integer exactly.
  long double size = std::stold(match.str(1) + match.str(2));
  if (match[3].matched) {
    const long double base = match[4] == "B" ? 1000 : 1024;
    size *= std::pow(base, kUnitPrefixes.find(match.str(3)) + 1);
  }
  if (size > kMaxSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size '{}' exceeds the maximum of {}", text,
                      format_size(kMaxSize));
  }
  return static_cast<uint64_t>(std::round(size));
}

std::string format_size(uint64_t size) {
  std::string unit = "B";
  for (const char prefix : kUnitPrefixes) {
    if (size == 0 || size % kKiB != 0) break;
    size /= kKiB;
    unit = fmt::format("{}iB", prefix);
  }
  return fmt::format("{}{}", size, unit);
}

Result<Duration> parse_duration(std::string_view text) {
  absl::Duration duration;
  if (!absl::ParseDuration(absl::StrReplaceAll(std::string(text), {{" ", ""}}),
                           &duration)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "'{}' is not a duration: expected a value such as 500ms, 1.5s or 2m",
        text);
  }
  if (duration < absl::Milliseconds(1) || duration > absl::Hours(24)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "duration '{}' is not between 1ms and 24h", text);
  }
  return absl::ToChronoNanoseconds(duration);
}

Result<Endpoint> parse_address(std::string_view text, uint16_t min_port) {
  const std::string normalized = absl::AsciiStrToLower(std::string(text));
  std::smatch match;
  uint32_t port = 0;
  if (!match_pattern(normalized, R"(([\w.-]+|\[[\w:.%]+\]):(\d+))", match) ||
      !absl::SimpleAtoi(match.str(2), &port) || port < min_port ||
      port > UINT16_MAX) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not an address: expected HOST:PORT with a port "
                      "between {} and 65535",
                      text, min_port);
  }
  return Endpoint{match.str(1), static_cast<uint16_t>(port)};
}

bool is_loopback_address(const std::string& address) {
  std::smatch match;
  return match_pattern(address, R"((127(\.\d+){3}|\[::1\]):\d+)", match);
}

Result<void> validate_host(std::string_view host) {
  if (!parse_address(fmt::format("{}:1", host)).has_error()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' is not a host: expected a name, an IPv4 address or "
                    "an IPv6 address in brackets, without a port",
                    host);
}

Result<void> validate_name(std::string_view name) {
  const std::string text(name);
  std::smatch match;
  if (!match_pattern(text, R"([A-Za-z0-9][\w.-]{0,62})", match)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "'{}' is not a name: expected 1 to 63 letters, digits, "
                      "'.', '_' or '-', starting with a letter or a digit",
                      name);
  }
  if (name == "cluster") {
    return make_error(ErrorCode::kInvalidArgument,
                      "the name 'cluster' is reserved for cluster.key");
  }
  return {};
}

Result<void> validate_arena_size(uint64_t arena_size) {
  if (arena_size == 0 || arena_size > kMaxArenaSize || arena_size % kMiB != 0) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "arena size {} is not a multiple of 1MiB between 1MiB and {}",
        format_size(arena_size), format_size(kMaxArenaSize));
  }
  return {};
}

Result<void> validate_replica_count(uint64_t replica_count) {
  if (replica_count != 1 && replica_count != 3 && replica_count != 5) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected 1, 3 or 5 metadata servers, got {}",
                      replica_count);
  }
  return {};
}

}  // namespace arenafs
