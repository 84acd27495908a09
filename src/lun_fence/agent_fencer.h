#pragma once

#include <memory>

#include "lun_fence/fence_agents.h"
#include "lun_fence/process_fencer.h"

namespace arenafs::fence {

// Fences a block server by powering off its host. A writer on this server's own
// host is fenced as a process.
class AgentFencer final : public ProcessFencer {
 public:
  AgentFencer(std::string path, std::shared_ptr<FenceAgents> agents)
      : ProcessFencer(std::move(path), /*is_direct=*/true),
        agents_(std::move(agents)) {}

  // Unlike `process`, it is of use on every storage.
  Result<void> register_writer(proto::WriterIdentity& own,
                               uint64_t random_value) override {
    return lock_identity(own, random_value);
  }

  Result<void> fence_writer(const proto::WriterIdentity& own,
                            const proto::WriterIdentity& target) override {
    // The agent's plug defines a server's machine, and this one has restarted.
    if (target.boot_id() != own.boot_id() &&
        target.machine_id() == own.machine_id() &&
        target.server_name() == own.server_name()) {
      return {};
    }
    if (target.boot_id() == own.boot_id() || target.server_name().empty() ||
        target.server_name() == own.server_name() ||
        target.machine_id() == own.machine_id()) {
      return ProcessFencer::fence_writer(own, target);
    }
    return agents_->power_off_host(target);
  }

 private:
  const std::shared_ptr<FenceAgents> agents_;
};

}  // namespace arenafs::fence
