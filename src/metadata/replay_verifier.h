#pragma once

#include <map>

#include "base/identifiers.h"
#include "base/range_set.h"
#include "base/result.h"
#include "metadata/command.pb.h"

namespace arenafs::metadata {

struct CommandOutcome;
struct State;

// Version 0.3.0 replays some logs of 0.2.0 with other grants, and no state can
// hold the commits of both. A member commits only addresses of its grants, so a
// commit of another address proves that such a replay has continued the log.
// See journal/bug-move-before-adoption.md.
class ReplayVerifier {
 public:
  // `state` includes `command`.
  void record_command(const State& state, const proto::Command& command,
                      const CommandOutcome& outcome);
  // kFailedPrecondition from the first such commit on.
  const Result<void>& get_result() const { return result_; }

 private:
  // Other logs are not checked.
  bool has_ambiguous_grants_ = false;
  // Of each live member. Includes the ranges that it has used or released.
  std::map<Generation, RangeSet> granted_addresses_;
  Result<void> result_;
};

}  // namespace arenafs::metadata
