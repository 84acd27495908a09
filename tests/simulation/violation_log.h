#pragma once

#include <spdlog/spdlog.h>

#include <string>
#include <vector>

namespace arenafs {

// Collects what the checkers of one run report. Each message starts with the
// promise or invariant that was violated.
class ViolationLog {
 public:
  template <typename... Arguments>
  void report(fmt::format_string<Arguments...> format,
              Arguments&&... arguments) {
    messages_.push_back(
        fmt::format(format, std::forward<Arguments>(arguments)...));
    spdlog::error("violation: {}", messages_.back());
  }

  bool empty() const { return messages_.empty(); }
  // Later messages are usually consequences. Empty if there is no violation.
  std::string get_first_message() const {
    return empty() ? "" : messages_.front();
  }

 private:
  std::vector<std::string> messages_;
};

}  // namespace arenafs
