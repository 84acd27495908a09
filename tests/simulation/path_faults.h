// The faults of a block server that leave its heartbeats intact.
#pragma once

#include <array>
#include <functional>
#include <string>
#include <vector>

#include "simulation/simulation.h"

namespace arenafs {

enum class PathFault {
  kFailedStorage,
  // Reads still succeed.
  kFailedWrites,
  kStalledStorage,
  // The server still reaches the store.
  kCutOffFromMounts,
  // The requests of the mounts still arrive.
  kLostReplies
};

inline constexpr std::array kPathFaults = {
    PathFault::kFailedStorage, PathFault::kFailedWrites,
    PathFault::kStalledStorage, PathFault::kCutOffFromMounts,
    PathFault::kLostReplies};

// Returns the function that ends the fault.
std::function<void()> start_path_fault(
    Simulation& simulation, PathFault fault, const std::string& server_name,
    const std::vector<std::string>& mount_names);

}  // namespace arenafs
