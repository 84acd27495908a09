// The consistency checks behind StateMachine::check_invariants(). They accept
// any contents of the tables, and each scans its tables completely.
#pragma once

#include <fmt/core.h>

#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "metadata/state.h"

namespace arenafs::metadata {

class Violations {
 public:
  explicit Violations(bool ignores_harmless = false)
      : ignores_harmless_(ignores_harmless) {}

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

  // The same for a leak or a wrong total, on which no command fails.
  template <typename... Arguments>
  void expect_harmless(bool condition, fmt::format_string<Arguments...> format,
                       Arguments&&... arguments) {
    expect_true(condition || ignores_harmless_, format,
                std::forward<Arguments>(arguments)...);
  }

  bool ignores_harmless() const { return ignores_harmless_; }
  std::vector<std::string> take_messages() { return std::move(messages_); }

 private:
  bool ignores_harmless_;
  std::vector<std::string> messages_;
};

// One of `count` disjoint parts of each table, of about equal size.
struct TablePart {
  template <typename Table>
  auto get_rows(const Table& table) const {
    const auto& rows = table.get_rows();
    const size_t page_count = rows.get_page_count();
    return IteratorRange<decltype(rows.begin())>{
        rows.find_page_start(page_count * index / count),
        rows.find_page_start(page_count * (index + 1) / count)};
  }

  size_t index = 0;
  size_t count = 1;
};

// Entries against inodes, links and lookups.
void check_entries(TablePart part, const State& state, Violations& violations);
// Link counts and per-inode side tables.
void check_namespace(TablePart part, const State& state,
                     Violations& violations);
// A path from the root to each directory with a link.
void check_reachability(const State& state, Violations& violations);
// The totals of directories against their contents, and quotas.
void check_directory_totals(const State& state, Violations& violations);
// Slices against inodes and extents, reference counts and findings.
void check_file_data(TablePart part, const State& state,
                     Violations& violations);
// Saved rows against their snapshots, their change rows and extents.
void check_directory_snapshots(const State& state, Violations& violations);
// The entries of the trash against their inodes and parents.
void check_trash(const State& state, Violations& violations);
// Extents against the free map, grants and each other, and the usage totals.
void check_space(const State& state, Violations& violations);
// Grants, write leases, locks and retry records against their members.
void check_members(const State& state, Violations& violations);

using InvariantCheck = std::function<void(const State&, Violations&)>;
// Returns all checks, which may run in parallel. A larger state has more.
std::vector<InvariantCheck> list_invariant_checks(const State& state);

// Returns kChecksumMismatch if `check` finds a violation that could make a
// command abort or free referenced space. Only reads `state`.
Result<void> check_state_usable(const State& state,
                                const InvariantCheck& check);

}  // namespace arenafs::metadata
