#pragma once

#include <map>
#include <vector>

#include "lun_fence/lun_fence.h"
#include "simulation/simulation.h"

namespace arenafs {

// The fence methods of LUNs that several simulated machines share. kAgent cuts
// the power of the writer's machine. Any other method is a reservation: the
// machine's writes fail, the pending ones too, until it registers again.
class SimulatedFences {
 public:
  // `on_power_off` receives the name of each machine that an agent has fenced.
  SimulatedFences(Simulation& simulation,
                  std::function<void(const std::string&)> on_power_off)
      : simulation_(simulation), on_power_off_(std::move(on_power_off)) {}

  LunFenceFactory make_factory(SimulatedProcess& process);
  // Removes the registration of a machine, as a restart of the array can.
  void drop_registration(const std::string& machine_name,
                         const std::string& path);

 private:
  class Fence;

  Simulation& simulation_;
  std::function<void(const std::string&)> on_power_off_;
  // An identity is a decimal index of this vector.
  std::vector<SimulatedProcess*> writers_;
  // By machine name and path.
  std::map<std::pair<std::string, std::string>, std::string>
      registered_identities_;
};

}  // namespace arenafs
