#pragma once

#include <cstdint>
#include <vector>

#include "raft/log_position.h"

namespace arenafs::raft {

// The term of each entry of a log. The log starts after a base position, up to
// which it is compacted.
class TermMap {
 public:
  explicit TermMap(LogPosition base = {})
      : term_starts_{base}, last_index_(base.index) {}

  LogPosition get_base() const { return term_starts_.front(); }
  LogPosition get_last() const {
    return {term_starts_.back().term, last_index_};
  }
  // Requires get_base().index <= index <= get_last().index.
  LogPosition get_position(uint64_t index) const;
  // True for the base, and false for the positions before it.
  bool contains(LogPosition position) const;
  // Returns the greatest index at or below `limit.index` whose term is at most
  // `limit.term`, or an index below the base (or zero) if there is none.
  uint64_t find_last_index(LogPosition limit) const;

  // Requires term >= get_last().term.
  void append_term(uint64_t term);
  // Removes the entries after `index`, which must not be below the base.
  void truncate_after(uint64_t index);
  // Moves the base forward to `index`.
  void compact_through(uint64_t index);

 private:
  // The base, then the first entry of each later term.
  std::vector<LogPosition> term_starts_;
  uint64_t last_index_;
};

}  // namespace arenafs::raft
