// Chooses the LUNs that store the watermark. See docs/consensus.md.
#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "raft/core/membership_change.h"
#include "runtime/task.h"

namespace arenafs::metadata {
struct State;
}  // namespace arenafs::metadata

namespace arenafs::metadata_server {

class BlockServerDirectory;
class LeaderTerm;

struct WitnessCandidate {
  // In the order of preference.
  enum class Status { kWorkingWitness, kWorkingLun, kFailedWitness };

  raft::WitnessId id;
  Status status = Status::kWorkingLun;
  // The block servers with a path to it. Not empty.
  std::set<std::string> server_names;
};

// Returns up to three LUNs, such that no server is the only path to two, unless
// it is the only path to all.
std::vector<raft::WitnessId> choose_witnesses(
    std::vector<WitnessCandidate> candidates);

// Also records the former addresses that `state` has for that block server, so
// that a follower leaves them before it must campaign.
void record_announcement(const metadata::State& state, const std::string& name,
                         const std::string& address,
                         BlockServerDirectory& directory);

// Whether the leader plans no change of the witnesses or of `may_lag`.
bool are_witnesses_current(const LeaderTerm& term);

// Appends the configuration that `step` holds, if any.
Task<Result<void>> perform_change_step(LeaderTerm& term, raft::ChangeStep step);

// Adds and replaces witnesses until the term ends.
Task<void> run_witness_updates(std::shared_ptr<LeaderTerm> term);

}  // namespace arenafs::metadata_server
