#pragma once

#include "raft/term_map.h"

namespace arenafs::raft {

// What a replica found in its directory.
struct StoredState {
  uint64_t term = 0;
  // Contains the position of the snapshot.
  TermMap terms{};
  LogPosition snapshot_position;
  bool is_incomplete = false;
};

}  // namespace arenafs::raft
