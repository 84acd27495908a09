#include "raft/core/term_map.h"

#include <algorithm>

#include "base/check.h"

namespace arenafs::raft {

LogPosition TermMap::get_position(uint64_t index) const {
  CHECK(index >= get_base().index && index <= last_index_,
        "index={} is outside [{}, {}]", index, get_base().index, last_index_);
  const auto next =
      std::ranges::upper_bound(term_starts_, index, {}, &LogPosition::index);
  return {std::prev(next)->term, index};
}

bool TermMap::contains(LogPosition position) const {
  return position.index >= get_base().index && position.index <= last_index_ &&
         get_position(position.index) == position;
}

uint64_t TermMap::find_last_index(LogPosition limit) const {
  const auto next = std::ranges::upper_bound(term_starts_, limit.term, {},
                                             &LogPosition::term);
  return std::min(limit.index, next == term_starts_.end()
                                   ? last_index_
                                   : std::max<uint64_t>(next->index, 1) - 1);
}

void TermMap::append_term(uint64_t term) {
  CHECK(term >= get_last().term);
  ++last_index_;
  if (term > get_last().term) term_starts_.push_back({term, last_index_});
}

void TermMap::truncate_after(uint64_t index) {
  CHECK(index >= get_base().index && index <= last_index_);
  while (term_starts_.back().index > index) term_starts_.pop_back();
  last_index_ = index;
}

void TermMap::compact_through(uint64_t index) {
  const LogPosition base = get_position(index);
  std::erase_if(term_starts_,
                [index](LogPosition start) { return start.index <= index; });
  term_starts_.insert(term_starts_.begin(), base);
}

}  // namespace arenafs::raft
