#pragma once

#include "raft/log_position.h"
#include "raft/raft.pb.h"

namespace arenafs::raft {

inline LogPosition decode_position(const wire::Position& position) {
  return {position.term(), position.index()};
}

inline void encode_position(LogPosition position, wire::Position& destination) {
  destination.set_term(position.term);
  destination.set_index(position.index);
}

// Returns the index of the last entry, or of `previous` if there is none.
inline uint64_t get_last_index(const wire::EntryBatch& batch) {
  return batch.previous().index() + batch.entries_size();
}

// Whether the terms of `batch` never decrease and never exceed `max_term`.
inline bool has_ordered_terms(const wire::EntryBatch& batch,
                              uint64_t max_term) {
  uint64_t term = batch.previous().term();
  for (const wire::Entry& entry : batch.entries()) {
    if (entry.term() < term) return false;
    term = entry.term();
  }
  return term <= max_term;
}

// Whether the core may assume the invariants of a correct sender.
inline bool is_well_formed(const wire::Request& request) {
  return request.kind_case() != wire::Request::KIND_NOT_SET &&
         request.term() > 0 && request.term() < UINT64_MAX / 2 &&
         has_ordered_terms(request.append(), request.term()) &&
         request.snapshot().position().term() <= request.term();
}

}  // namespace arenafs::raft
