#pragma once

#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <string>
#include <system_error>
#include <utility>

namespace arenafs {

// Owns a file descriptor, unless it is negative.
class Descriptor {
 public:
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept
      : number_(std::exchange(other.number_, -1)) {}
  ~Descriptor() {
    if (number_ >= 0) ::close(number_);
  }

  int get() const { return number_; }

 private:
  int number_;
};

// Repeats `system_call` after EINTR. Returns its result, or the negated errno.
template <typename Function>
int64_t retry_system_call(const Function& system_call) {
  while (true) {
    const int64_t result = system_call();
    if (result >= 0) return result;
    if (errno != EINTR) return -errno;
  }
}

inline std::string describe_errno(int error_number) {
  return std::generic_category().message(error_number);
}

}  // namespace arenafs
