// The steps by which a configuration changes. Each function returns the next
// successor of `configuration` on the way to its goal, for
// Replica::change_configuration(), or nothing if the goal is reached.
#pragma once

#include "base/result.h"
#include "raft/core/configuration.h"

namespace arenafs::raft {

using ChangeStep = Result<std::optional<Configuration>>;

// Adds `member` as a learner, then promotes it. kFailedPrecondition if its name
// or address belongs to another member, or the group is full.
ChangeStep plan_replica_addition(Configuration configuration,
                                 const GroupMember& member);

// Requires that the member `name` is not the leader.
ChangeStep plan_replica_removal(Configuration configuration,
                                const std::string& name);

// Replaces the witnesses with `witnesses`, unless that is empty.
ChangeStep plan_witness_change(Configuration configuration,
                               std::vector<WitnessId> witnesses);

}  // namespace arenafs::raft
