#pragma once

#include <cstdint>

#include "base/identifiers.h"
#include "metadata/effects.h"
#include "metadata/state.h"

namespace arenafs::metadata {

// The application of one command.
struct Context {
  State& state;
  Effects& effects;
  uint64_t log_index = 0;
  Time time;
  // Command.rules_version. A log replays with the rules that it was written
  // under, so each changed effect or validation depends on this.
  uint32_t rules_version = 0;
  // Command.state_size_limit.
  uint64_t state_size_limit = 0;
  // The live sender of a mutation.
  Generation sender{};
  // MutationResult.sparse_range, as [start, end).
  uint64_t sparse_start = UINT64_MAX;
  uint64_t sparse_end = 0;
};

// Removes the duplicates in and between the two lists of keys.
void deduplicate_keys(Effects& effects);

}  // namespace arenafs::metadata
