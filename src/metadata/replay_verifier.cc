#include "metadata/replay_verifier.h"

#include "metadata/state.h"
#include "metadata/state_machine.h"

namespace arenafs::metadata {

void ReplayVerifier::record_command(const State& state,
                                    const proto::Command& command,
                                    const CommandOutcome& outcome) {
  has_ambiguous_grants_ |= !state.undrainable_arena_addresses.empty();
  if (!has_ambiguous_grants_ || result_.has_error()) return;
  // An earlier member has the wire version of 0.2.0, and untracked grants.
  if (command.rules_version() >= 2) {
    for (const Generation generation : outcome.effects.joined_generations) {
      granted_addresses_.try_emplace(generation);
    }
  }
  for (const Generation generation : outcome.effects.fenced_generations) {
    granted_addresses_.erase(generation);
  }
  const auto sender =
      granted_addresses_.find(Generation{command.mutation().generation()});
  if (sender == granted_addresses_.end()) return;
  RangeSet& addresses = sender->second;
  for (const proto::Grant& grant : outcome.effects.opened_grants) {
    for (const proto::Range& range : grant.ranges()) {
      addresses.insert(range.address(), range.length());
    }
  }
  if (!outcome.result.has_error(ErrorCode::kStaleGrant)) return;
  for (const proto::Slice& slice : command.mutation().commit().slices()) {
    const uint64_t address = slice.extent().address();
    if (!slice.has_extent() || address == kMaxUint64 ||
        addresses.contains(address, 1)) {
      continue;
    }
    result_ = make_error(
        ErrorCode::kFailedPrecondition,
        "the commit at log_index={} needs a grant of address={} that only the "
        "replay of version 0.3.0 gives. Start the replicas with the version "
        "that last served the volume (0.3.0 or 0.3.1), unmount every node, and "
        "run `backup create`. Then stop the replicas, and with this version "
        "run `backup restore --force`, start them, and run `backup adopt "
        "--all`",
        state.globals.applied_index, address);
    return;
  }
}

}  // namespace arenafs::metadata
