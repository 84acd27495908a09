// The consistency checks behind StateMachine::check_invariants(). They accept
// any contents of the tables, and each scans its tables completely.
#pragma once

#include <fmt/core.h>

#include <string>
#include <utility>
#include <vector>

#include "metadata/state.h"

namespace arenafs::metadata {

class Violations {
 public:
  // Records the message if `condition` is false. Returns `condition`.
  template <typename... Arguments>
  bool expect_true(bool condition, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) {
    if (!condition) {
      messages_.push_back(
          fmt::format(format, std::forward<Arguments>(arguments)...));
    }
    return condition;
  }

  std::vector<std::string> take_messages() { return std::move(messages_); }

 private:
  std::vector<std::string> messages_;
};

// Entries against inodes, link counts, reachability and per-inode side tables.
void check_namespace(const State& state, Violations& violations);
// The totals of directories against their contents, and quotas.
void check_directory_totals(const State& state, Violations& violations);
// Slices against inodes and extents, reference counts and findings.
void check_file_data(const State& state, Violations& violations);
// Extents against the free map, grants and each other, and the usage totals.
void check_space(const State& state, Violations& violations);
// Grants, write leases, locks and retry records against their members.
void check_members(const State& state, Violations& violations);

}  // namespace arenafs::metadata
