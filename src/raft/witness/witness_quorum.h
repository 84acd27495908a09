// Decides what the answers of the witnesses prove.
//
// A raise needs at least half of a set of witnesses, and a read more than half,
// so the two intersect. During a change, each needs that of both sets.
#pragma once

#include <optional>
#include <span>

#include "raft/core/configuration.h"
#include "raft/witness/watermark.h"

namespace arenafs::raft {

// Several block servers can answer for one LUN.
struct WitnessAnswer {
  WitnessId witness;
  // After a raise, only the durable part.
  Watermark value;
};

struct WatermarkResponse {
  // The merged answers to a read, or what a quorum holds durably after a raise.
  // On a slow array that is below the raised value. Empty without a quorum.
  std::optional<Watermark> quorum_value;
  // The same if half of the witnesses suffice, and their copies count. It is
  // valid only together with every voter.
  std::optional<Watermark> fallback_value;
  // Merges all answers so far, including those that came after a call returned.
  Watermark highest_value;
};

WatermarkResponse evaluate_answers(const Configuration& configuration,
                                   std::span<const WitnessAnswer> answers,
                                   bool is_raise);

}  // namespace arenafs::raft
