#pragma once

#include "raft/application.h"
#include "raft/core/configuration.h"
#include "raft/log_position.h"
#include "raft/raft.pb.h"
#include "raft/storage/record.h"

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

// Whether terms and indexes can count on from `position` without an overflow.
inline bool is_in_range(const wire::Position& position) {
  return position.term() < UINT64_MAX / 2 && position.index() < UINT64_MAX / 2;
}

// Whether the terms of `batch` never decrease and never exceed `max_term`, and
// a log record can hold each of its commands.
inline bool is_well_formed(const wire::EntryBatch& batch, uint64_t max_term) {
  uint64_t term = batch.previous().term();
  for (const wire::Entry& entry : batch.entries()) {
    if (entry.term() < term || entry.command().size() > kMaxRecordSize) {
      return false;
    }
    if (entry.has_configuration() &&
        (!entry.command().empty() || !is_well_formed(entry.configuration()))) {
      return false;
    }
    term = entry.term();
  }
  return term <= max_term && max_term < UINT64_MAX / 2 &&
         is_in_range(batch.previous());
}

// The size includes unknown fields, which are stored with the chunk.
inline bool is_well_formed(const wire::SnapshotChunk& chunk) {
  return is_in_range(chunk.position()) &&
         (!chunk.has_configuration() ||
          is_well_formed(chunk.configuration())) &&
         chunk.ByteSizeLong() <= kMaxRecordPayloadSize;
}

// Whether the core may assume the invariants of a correct sender.
inline bool is_well_formed(const wire::Request& request) {
  return request.kind_case() != wire::Request::KIND_NOT_SET &&
         request.term() > 0 &&
         is_well_formed(request.append(), request.term()) &&
         is_well_formed(request.snapshot()) &&
         request.snapshot().position().term() <= request.term();
}

}  // namespace arenafs::raft
