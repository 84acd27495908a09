#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <variant>

#include "base/check.h"

namespace arenafs {

// The values are part of the wire and disk formats: never renumber them.
enum class ErrorCode : uint32_t {
  // Transport and storage.
  kUnavailable = 1,  // No connection or not serving. The outcome is unknown.
  kTimeout = 2,      // The outcome is unknown.
  kNotLeader = 3,    // The outcome is unknown. Retry on the leader.
  kIoError = 4,
  kChecksumMismatch = 5,
  kUnauthenticated = 6,
  kFailedPrecondition = 7,

  // Membership and fencing.
  kFenced = 20,      // The generation is fenced, permanently.
  kSuspended = 21,   // The membership lease has lapsed.
  kStaleGrant = 22,  // The range is outside the sender's open grant.
  kStaleWriteLease = 23,
  kAborted = 24,    // A barrier refused the sequence. It was never applied.
  kRestarted = 25,  // The block server restarted after the covered writes.

  // File system results, each with one errno.
  kNotFound = 40,
  kAlreadyExists = 41,
  kNotDirectory = 42,
  kIsDirectory = 43,
  kNotEmpty = 44,
  kInvalidArgument = 45,
  kNameTooLong = 46,
  kNoSpace = 47,
  kStaleInode = 48,
  kNotPermitted = 49,
  kAccessDenied = 50,
  kTooManyLinks = 51,
  kFileTooLarge = 52,
  kNoAttribute = 53,
  kValueTooLarge = 54,
  kNotSupported = 55,
  kWouldBlock = 56,
  kTooManyLocks = 57,
  kInterrupted = 58,
  kPastEndOfFile = 59,
  kBusy = 60,
  kDeadlock = 61,
  kTooManyOpenFiles = 62,
  kQuotaExceeded = 80,
  kReadOnly = 81,
  kCrossDevice = 82,
};

struct Error {
  ErrorCode code;
  std::string message;
};

template <typename... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

// A value or an operational error. `return {}` is success for Result<void>.
template <typename T>
class [[nodiscard]] Result {
 public:
  using Value = std::conditional_t<std::is_void_v<T>, std::monostate, T>;

  Result() requires std::is_void_v<T>
  = default;
  Result(Error error) : state_(std::in_place_index<1>, std::move(error)) {}
  template <typename U = Value>
  requires std::is_convertible_v<U&&, Value> Result(U&& value)
      : state_(std::in_place_index<0>, std::forward<U>(value)) {}

  bool has_error() const { return state_.index() == 1; }
  bool has_error(ErrorCode code) const {
    return has_error() && get_error().code == code;
  }
  const Error& get_error() const { return std::get<1>(state_); }

  // Requires !has_error().
  const Value& get_value() const& {
    CHECK(!has_error(), "{}", get_error().message);
    return std::get<0>(state_);
  }
  Value& get_value() & {
    CHECK(!has_error(), "{}", get_error().message);
    return std::get<0>(state_);
  }
  Value get_value() && { return std::move(get_value()); }

 private:
  std::variant<Value, Error> state_;
};

}  // namespace arenafs

#define ARENAFS_JOIN_TOKENS(left, right) left##right
#define ARENAFS_JOIN(left, right) ARENAFS_JOIN_TOKENS(left, right)
#define ARENAFS_PROPAGATE(keyword, name, ...) \
  auto name = (__VA_ARGS__);                  \
  if (name.has_error()) keyword name.get_error()
#define ARENAFS_ASSIGN(keyword, name, target, ...) \
  ARENAFS_PROPAGATE(keyword, name, __VA_ARGS__);   \
  target = std::move(name.get_value())

// Error propagation. The CO_ variants are for coroutines, and their expression
// may be a co_await.
#define RETURN_IF_ERROR(...)                              \
  do {                                                    \
    ARENAFS_PROPAGATE(return, macro_result, __VA_ARGS__); \
  } while (false)
#define CO_RETURN_IF_ERROR(...)                              \
  do {                                                       \
    ARENAFS_PROPAGATE(co_return, macro_result, __VA_ARGS__); \
  } while (false)
#define ASSIGN_OR_RETURN(target, ...) \
  ARENAFS_ASSIGN(return, ARENAFS_JOIN(result_, __LINE__), target, __VA_ARGS__)
#define CO_ASSIGN_OR_RETURN(target, ...)                             \
  ARENAFS_ASSIGN(co_return, ARENAFS_JOIN(result_, __LINE__), target, \
                 __VA_ARGS__)
