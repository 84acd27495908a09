#pragma once

#include "raft/core/configuration.h"
#include "raft/core/term_map.h"

namespace arenafs::raft {

// What a replica found in its directory.
struct StoredState {
  uint64_t term = 0;
  // Contains the position of the snapshot.
  TermMap terms{};
  LogPosition snapshot_position;
  bool is_incomplete = false;
  // Of the entries after the snapshot.
  ConfigurationHistory configurations;
  // Empty without a snapshot, and for one that a restore has written.
  std::optional<Configuration> snapshot_configuration;
};

}  // namespace arenafs::raft
