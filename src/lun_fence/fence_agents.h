#pragma once

#include <map>
#include <mutex>
#include <set>

#include "base/result.h"
#include "config/config.h"

namespace arenafs::fence {

// Runs the block servers' fence agents, for all LUNs of this process.
// Thread-safe.
class FenceAgents {
 public:
  explicit FenceAgents(const std::vector<BlockServerConfig>& servers);

  // Blocks until the agent of `server_name` has reported that its host is off.
  // After one success, further calls for `boot_id` run no agent.
  Result<void> power_off_host(const std::string& server_name, uint64_t boot_id);

 private:
  struct Host {
    FenceAgentConfig agent;
    std::mutex mutex;
    std::set<uint64_t> ended_boot_ids;
  };

  std::map<std::string, Host> hosts_;
};

}  // namespace arenafs::fence
