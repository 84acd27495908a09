#include "tests/simulation/simulated_fences.h"

#include "base/counter.h"

namespace arenafs {

class SimulatedFences::Fence final : public LunFence {
 public:
  Fence(SimulatedFences& fences, SimulatedProcess& process, LunConfig lun)
      : fences_(fences), process_(process), lun_(std::move(lun)) {}

  Task<Result<std::string>> register_writer() override {
    SimulatedDisk& disk =
        fences_.simulation_.get_disk(process_.get_machine_name());
    // The lock of a killed process outlasts its disk calls.
    do {
      co_await process_.sleep_for(kLatency);
    } while (disk.has_call_of_crashed_process());
    identity_ = std::to_string(fences_.writers_.size());
    fences_.writers_.push_back(&process_);
    get_registered_identity(process_) = identity_;
    disk.set_write_protected(lun_.path, false);
    co_return identity_;
  }

  Task<Result<void>> fence_writer(std::string identity) override {
    CO_RETURN_IF_ERROR(co_await check_registration());
    SimulatedProcess& writer = *fences_.writers_.at(std::stoull(identity));
    if (get_registered_identity(writer) != identity) co_return {};
    const std::string& name = writer.get_machine_name();
    fences_.drop_registration(name, lun_.path);
    COUNT_EVENT("simulation.writer_fenced");
    if (lun_.fence == FenceMethod::kAgent) {
      fences_.simulation_.schedule_after(0s, [&fences = fences_, name] {
        fences.simulation_.lose_power(name);
        fences.on_power_off_(name);
      });
    }
    co_return {};
  }

  Task<Result<void>> check_registration() override {
    co_await process_.sleep_for(kLatency);
    if (get_registered_identity(process_) == identity_) co_return {};
    COUNT_EVENT("simulation.registration_lost");
    co_return Error{ErrorCode::kFenced, "the registration is gone"};
  }

 private:
  static constexpr Duration kLatency = 1ms;

  std::string& get_registered_identity(const SimulatedProcess& writer) {
    return fences_
        .registered_identities_[{writer.get_machine_name(), lun_.path}];
  }

  SimulatedFences& fences_;
  SimulatedProcess& process_;
  const LunConfig lun_;
  std::string identity_;
};

LunFenceFactory SimulatedFences::make_factory(SimulatedProcess& process) {
  return [this, &process](const LunConfig& lun) {
    return std::make_unique<Fence>(*this, process, lun);
  };
}

void SimulatedFences::drop_registration(const std::string& machine_name,
                                        const std::string& path) {
  registered_identities_.erase({machine_name, path});
  simulation_.get_disk(machine_name).set_write_protected(path, true);
}

}  // namespace arenafs
