#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "base/result.h"
#include "config/config.h"
#include "lun_fence/identity.pb.h"

namespace arenafs::fence {

// Runs the block servers' fence agents, for all LUNs of this process.
// Thread-safe.
class FenceAgents {
 public:
  explicit FenceAgents(const std::vector<BlockServerConfig>& servers);

  // Succeeds once the agent has switched the host of `target` from on to off.
  // A host that is already off can be suspended, with a write that lands after
  // its resumption. Runs no agent for a boot that is known to have ended.
  Result<void> power_off_host(const proto::WriterIdentity& target);

  // As the methods of LunFence.
  std::set<uint64_t> list_ended_boots() const;
  void add_ended_boot(uint64_t boot);

 private:
  struct Host {
    FenceAgentConfig agent;
    std::mutex mutex;
    // The boot for which action=off has succeeded, and only the confirmation by
    // action=status is missing.
    std::optional<uint64_t> stopping_boot;
    // The boots for which the host was already off. If it is on later, someone
    // has started it, and its server will drain or fence its predecessor.
    std::set<uint64_t> unproven_boots;
  };

  std::map<std::string, Host> hosts_;
  // Guards `ended_boots_`. Never held while an agent runs.
  mutable std::mutex mutex_;
  std::set<uint64_t> ended_boots_;
};

}  // namespace arenafs::fence
