#include "tests/simulation/path_faults.h"

namespace arenafs {

std::function<void()> start_path_fault(
    Simulation& simulation, PathFault fault, const std::string& server_name,
    const std::vector<std::string>& mount_names) {
  SimulatedDisk& disk = simulation.get_disk(server_name);
  if (fault == PathFault::kStalledStorage) {
    disk.stall();
    return [&disk] { disk.resume(); };
  }
  if (fault == PathFault::kFailedStorage || fault == PathFault::kFailedWrites) {
    const auto set_probability = [&options = disk.get_options(),
                                  fault](double probability) {
      options.write_error_probability = probability;
      options.sync_error_probability = probability;
      if (fault == PathFault::kFailedStorage)
        options.read_error_probability = probability;
    };
    set_probability(1);
    return [set_probability] { set_probability(0); };
  }
  const auto change_links =
      [=, &network = simulation.get_network()](auto change_link) {
        for (const std::string& name : mount_names) {
          (network.*change_link)(server_name, name);
          if (fault == PathFault::kCutOffFromMounts)
            (network.*change_link)(name, server_name);
        }
      };
  change_links(&SimulatedNetwork::block_link);
  return [change_links] { change_links(&SimulatedNetwork::unblock_link); };
}

}  // namespace arenafs
